"""Turns a fitted scikit-learn, XGBoost, LightGBM or CatBoost classifier into ONNX for one challenge."""

import sys
import tempfile
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import onnx
import pandas as pd

from tallyboard import _graph, _splits, _tables, _trees
from tallyboard.errors import ConversionError
from tallyboard.results import Challenge

_OPSET = 15  # the newest that onnxmltools writes
_BY_HAND = "or export it to ONNX yourself, as docs/models.md shows, and submit that file"


def to_onnx(model: Any, challenge: Challenge) -> bytes:
    """Returns the ONNX file that submit would send for a fitted model.

    A model that was fitted on a DataFrame gets its features by name, and may use only some. Any other
    must take them all, in the challenge's order. Its classes are the challenge's, by name or by number.
    """
    return Fitted(model, challenge).export()


class Fitted:
    """A classifier, and how its features and classes map to a challenge's."""

    def __init__(self, model: Any, challenge: Challenge) -> None:
        self._model = _as_estimator(model)
        self._width = len(challenge.features)
        self._shape = challenge.raw.get("shape", [])
        self._names = _feature_names(self._model)
        self._columns = _find_columns(self._model, self._names, challenge)
        self._features = [challenge.features[column] for column in self._columns]
        self._classes = np.asarray(self._model.classes_).tolist()
        self._places = _find_classes(self._classes, challenge)
        self._table = _tables.Table(self._features, challenge, named=bool(self._names))
        self._is_plain = not challenge.categories and not challenge.may_be_missing
        self._numeric, self._inputs = self._as_numeric()

    def _as_numeric(self) -> tuple[Any, dict[str, list[_graph.Source]]]:
        """Returns the model to convert, and where each of its inputs comes from."""
        if not self._is_plain:
            numeric, sources = self._table.without_text(self._model)
            return numeric, {"x": sources}
        # Only a step that picks columns by name needs an input for each.
        if self._names and _has_step(self._model, "ColumnTransformer"):
            return self._model, {name: [column] for name, column in zip(self._names, self._columns, strict=True)}
        return self._model, {"x": list(self._columns)}

    def predict(self, records: pd.DataFrame) -> npt.NDArray[np.int64]:
        """Returns the library's own predictions, as numbers of the challenge's classes."""
        given = self._table.as_fitted(records)
        predicted = self._model.predict(given if self._names else given.to_numpy())
        place_of = dict(zip(self._classes, self._places, strict=True))
        return np.array([place_of[label] for label in np.ravel(predicted).tolist()], np.int64)

    def export(self) -> bytes:
        try:
            model = _convert(self._numeric, {name: len(sources) for name, sources in self._inputs.items()})
        except Exception as error:  # converters raise whatever they run into
            why = f"{type(error).__name__}: {str(error).strip().partition(chr(10))[0][:300]}"
            raise ConversionError(f"cannot convert the model ({why}). Use standard steps, {_BY_HAND}") from error
        if not self._is_plain:
            _splits.keep_missing(_last_step(self._numeric), model)
        _graph.drop_final_one(model)
        _trees.keep_ties(model)
        _graph.feed(model, list(self._inputs.values()), self._width)
        if len(self._shape) > 1:
            _graph.flatten(model, self._shape)
        if not self._classes == self._places == sorted(self._places):
            _graph.relabel(model, self._places)
        return _graph.serialise(model, _OPSET)


def _library(thing: Any) -> str:
    return type(thing).__module__.partition(".")[0]


def _last_step(model: Any) -> Any:
    return _last_step(model.steps[-1][1]) if hasattr(model, "steps") else model


def _as_estimator(model: Any) -> Any:
    model = getattr(model, "best_estimator_", model)  # of a search
    if type(model).__name__ == "Booster" and _library(model) == "xgboost":
        booster = model.copy()
        booster.set_attr(best_iteration=None)  # a booster predicts with all its trees
        model = sys.modules["xgboost"].XGBClassifier()
        model.load_model(booster.save_raw())
    elif type(model).__name__ == "Booster" and _library(model) == "lightgbm":
        model = _LightGBMBooster(model)
    if any(kind.__module__.startswith("torch.") for kind in type(model).__mro__):
        raise ConversionError(
            "export a PyTorch network with torch.onnx.export, as docs/models.md shows, and submit that"
        )
    if not hasattr(model, "predict"):
        raise ConversionError(f"a {type(model).__name__} is no model; give a fitted classifier, or an ONNX file's path")
    if getattr(model, "classes_", None) is None:
        raise ConversionError(
            f"this {type(model).__name__} has no classes; give a classifier, and call fit on it first"
        )
    return model


class _LightGBMBooster:
    """What lightgbm.train returns, with the attributes of an estimator."""

    def __init__(self, booster: Any) -> None:
        about = booster.dump_model(num_iteration=1)
        if not about.get("objective", "").startswith(("binary", "multiclass")):
            raise ConversionError('train the booster with the objective "binary" or "multiclass"')
        self.booster = booster
        self.classes_ = np.arange(max(about["num_class"], 2))
        self.feature_names_in_ = booster.feature_name()
        self.n_features_in_ = booster.num_feature()

    def predict(self, records: Any) -> Any:
        risks = self.booster.predict(records)
        return risks.argmax(axis=1) if risks.ndim == 2 else (risks > 0.5).astype(int)


def _feature_names(model: Any) -> list[str]:
    names = [str(name) for name in getattr(model, "feature_names_in_", getattr(model, "feature_names_", []))]
    # LightGBM and CatBoost make up names for the columns of an array.
    made_up = any(names == [f"{prefix}{i}" for i in range(len(names))] for prefix in ("Column_", ""))
    return [] if made_up else names


def _find_columns(model: Any, names: list[str], challenge: Challenge) -> list[int]:
    listed = f"{challenge.name} has the {len(challenge.features)} features {_few(challenge.features)}"
    columns = {name: column for column, name in enumerate(challenge.features)}
    columns = {name.replace(" ", "_"): column for name, column in columns.items()} | columns  # as LightGBM has them
    if unknown := [name for name in names if name not in columns]:
        raise ConversionError(f"the model takes {_few(unknown)}, but {listed}; fit it on those columns")
    if not names and (width := getattr(model, "n_features_in_", None)) not in (None, len(challenge.features)):
        raise ConversionError(f"the model takes {width} features, but {listed}; fit it on all, or on a DataFrame")
    return [columns[name] for name in names or challenge.features]


def _find_classes(classes: list[Any], challenge: Challenge) -> list[int]:
    # Names come first, as in hospitals' files: among classes named 1 and 2, the label 1 is the first.
    spelt = [str(int(c)) if isinstance(c, int | float) and float(c).is_integer() else str(c) for c in classes]
    for names in (challenge.classes, [str(number) for number in range(len(challenge.classes))]):
        if sorted(spelt) == sorted(names):
            return [names.index(label) for label in spelt]
    raise ConversionError(
        f"the model has the classes {_few(spelt)}, but {challenge.name} has {_few(challenge.classes)}; "
        "fit it on records of each, labelled with those names or with their numbers from 0"
    )


def _few(names: Any) -> str:
    return ", ".join(names[:8]) + (f" and {len(names) - 8} more" if len(names) > 8 else "")


def _has_step(model: Any, kind: str) -> bool:
    return hasattr(model, "get_params") and any(type(v).__name__ == kind for v in model.get_params().values())


def _convert(model: Any, widths: dict[str, int]) -> onnx.ModelProto:
    """Returns a graph whose outputs are a label and the scores. The converters are slow to import."""
    import skl2onnx
    from skl2onnx.common.data_types import FloatTensorType

    model = _trees.with_narrow_thresholds(model)
    converted: onnx.ModelProto
    if isinstance(model, _LightGBMBooster):
        import onnxmltools

        types = [(name, onnxmltools.convert.common.data_types.FloatTensorType([None, n])) for name, n in widths.items()]
        converted = onnxmltools.convert_lightgbm(model.booster, initial_types=types, zipmap=False, target_opset=_OPSET)
        return converted
    for library in ("xgboost", "lightgbm", "catboost"):
        if library in sys.modules:
            _register(library)
    types = [(name, FloatTensorType([None, n])) for name, n in widths.items()]
    opsets = {"": _OPSET, "ai.onnx.ml": 3}
    sets = _splits.Sets(_last_step(model))
    converted = skl2onnx.convert_sklearn(model, initial_types=types, options={"zipmap": False}, target_opset=opsets)
    sets.restore(converted)
    return converted


@cache
def _register(library: str) -> None:
    """Teaches skl2onnx a library's classifiers, so that they can also be steps of a pipeline."""
    from skl2onnx import update_registered_converter
    from skl2onnx.common.shape_calculator import calculate_linear_classifier_output_shapes as shapes

    if library == "xgboost":
        from onnxmltools.convert.xgboost.operator_converters.XGBoost import convert_xgboost

        def convert(scope: Any, operator: Any, container: Any) -> None:
            operator.raw_operator.get_booster().feature_names = None  # it reads only f0, f1 and so on
            convert_xgboost(scope, operator, container)

        kinds = ["XGBClassifier", "XGBRFClassifier"]
    elif library == "catboost":
        convert, kinds = _convert_catboost, ["CatBoostClassifier"]
    else:
        from onnxmltools.convert.lightgbm.operator_converters.LightGbm import convert_lightgbm

        convert, kinds = convert_lightgbm, ["LGBMClassifier"]
    for kind in kinds:
        options = {"nocl": [True, False], "zipmap": [True, False, "columns"]}
        parser = _parse_catboost if library == "catboost" else None
        estimator = getattr(sys.modules[library], kind)
        update_registered_converter(estimator, kind, shapes, convert, options=options, parser=parser)


def _parse_catboost(scope: Any, model: Any, inputs: Any, custom_parsers: Any = None) -> Any:
    """Declares a classifier's outputs. skl2onnx does that only for one that descends from scikit-learn's."""
    from skl2onnx import get_model_alias
    from skl2onnx.common.data_types import FloatTensorType, Int64TensorType

    operator = scope.declare_local_operator(get_model_alias(type(model)), model)
    operator.inputs = inputs
    operator.outputs.append(scope.declare_local_variable("label", Int64TensorType()))
    operator.outputs.append(scope.declare_local_variable("probabilities", FloatTensorType()))
    return operator.outputs


def _convert_catboost(scope: Any, operator: Any, container: Any) -> None:
    """Copies the trees from CatBoost's own export."""
    with tempfile.TemporaryDirectory() as folder:
        path = str(Path(folder, "model.onnx"))
        operator.raw_operator.save_model(path, format="onnx")
        trees = next(node for node in onnx.load(path).graph.node if node.op_type == "TreeEnsembleClassifier")
    attributes = {a.name: onnx.helper.get_attribute_value(a) for a in trees.attribute if "classlabels" not in a.name}
    attributes["classlabels_int64s"] = list(range(len(operator.raw_operator.classes_)))
    name = scope.get_unique_operator_name("CatBoost")
    inputs, outputs = operator.input_full_names, operator.output_full_names
    container.add_node(trees.op_type, inputs, outputs, op_domain=trees.domain, name=name, **attributes)
