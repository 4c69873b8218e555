"""Writes steps such as splines, logarithms, calibration and imputers with operators that a proof can follow.

skl2onnx cannot convert some of them, and writes the others in forms that are not proved and change between releases.
Each curve rests on one form: a continuous function is its first value, plus what it gains over each of its intervals.
"""

from math import factorial
from typing import Any

import numpy as np
import onnx
import pandas as pd
from onnx import helper, numpy_helper

# scikit-learn gives a risk of exactly one half to the first class, and a whole plateau of a curve can be there.
# So the odds are lowered by this share.
_TIES_GO_FIRST = 4e-5


class _Writer:
    """Adds nodes for one of skl2onnx's operators."""

    def __init__(self, scope: Any, container: Any) -> None:
        self._scope, self._container = scope, container

    def op(self, kind: str, *inputs: Any, output: str | None = None, **attributes: Any) -> str:
        output = output or str(self._scope.get_unique_variable_name(kind))
        names = [each if isinstance(each, str) else self._constant(each) for each in inputs]
        if kind in ("Imputer", "Normalizer"):
            attributes["op_domain"] = "ai.onnx.ml"
        self._container.add_node(kind, names, [output], name=self._scope.get_unique_operator_name(kind), **attributes)
        return output

    def scores(self, model: Any, inputs: Any) -> str:
        """Adds a classifier, and returns its margins for each class, or its probabilities if it has none."""
        from skl2onnx import get_model_alias
        from skl2onnx.common.data_types import FloatTensorType, Int64TensorType

        while hasattr(model, "steps"):  # the converter of a whole pipeline gives its last step options that it may lack
            if len(model) > 1:
                front = self._scope.declare_local_operator(get_model_alias(type(model)), model[:-1])
                front.inputs, inputs = inputs, [self._scope.declare_local_variable("prepared", FloatTensorType())]
                front.outputs.extend(inputs)
            model = model[-1]
        within = self._scope.declare_local_operator(get_model_alias(type(model)), model)
        if hasattr(model, "decision_function") and self._container.has_options(model, "raw_scores"):
            for holder in self._scope, self._container:
                holder.add_options(id(model), {"raw_scores": True})
        within.inputs = inputs
        within.outputs.append(self._scope.declare_local_variable("label", Int64TensorType()))
        within.outputs.append(self._scope.declare_local_variable("scores", FloatTensorType()))
        return str(within.outputs[1].full_name)

    def _constant(self, values: Any) -> str:
        array, name = np.asarray(values), str(self._scope.get_unique_variable_name("constant"))
        kind = onnx.TensorProto.INT64 if array.dtype.kind == "i" else onnx.TensorProto.FLOAT
        self._container.add_initializer(name, kind, list(array.shape), array.ravel().tolist())
        return name


def converters() -> dict[str, dict[Any, Any]]:
    """Returns the arguments that teach skl2onnx these steps, for one conversion."""
    from sklearn.calibration import CalibratedClassifierCV
    from sklearn.feature_selection import SequentialFeatureSelector
    from sklearn.impute import MissingIndicator, SimpleImputer
    from sklearn.preprocessing import Binarizer, FunctionTransformer, KBinsDiscretizer, SplineTransformer

    steps: dict[Any, Any] = {SplineTransformer: _convert_splines, FunctionTransformer: _convert_function}
    steps |= {SimpleImputer: _convert_imputer, MissingIndicator: _convert_indicator}
    steps |= {
        KBinsDiscretizer: _convert_bands,
        Binarizer: _convert_binarizer,
        SequentialFeatureSelector: _convert_choice,
    }
    return {
        "custom_conversion_functions": steps | {CalibratedClassifierCV: _convert_calibrated},
        "custom_shape_calculators": dict.fromkeys(steps, _set_width),
    }


def _set_width(operator: Any) -> None:
    from skl2onnx.common.data_types import FloatTensorType

    step, width = operator.raw_operator, sum(each.type.shape[1] for each in operator.inputs)
    width = width if hasattr(step, "func") else len(step.get_feature_names_out())
    operator.outputs[0].type = FloatTensorType([None, width])


def _joined(w: _Writer, operator: Any) -> str:
    names: list[str] = operator.input_full_names
    return names[0] if len(names) == 1 else w.op("Concat", *names, axis=1)


def _convert_function(scope: Any, operator: Any, container: Any) -> None:
    w, step, (output,) = _Writer(scope, container), operator.raw_operator, operator.output_full_names
    known = {None: "Identity", np.log1p: "Log", np.log: "Log", np.sqrt: "Sqrt", np.square: "Mul"}
    if step.func not in known or step.kw_args:
        raise ValueError("a FunctionTransformer may apply only np.log1p, np.log, np.sqrt or np.square")
    x = w.op("Add", _joined(w, operator), 1.0) if step.func is np.log1p else _joined(w, operator)
    w.op(known[step.func], *[x] * (2 if step.func is np.square else 1), output=output)


def _convert_imputer(scope: Any, operator: Any, container: Any) -> None:
    w, step = _Writer(scope, container), operator.raw_operator
    x, fills = _joined(w, operator), step.statistics_.astype(float)
    kept = np.flatnonzero(~np.isnan(fills))  # it drops a column that had only gaps
    values = x if len(kept) == len(fills) else w.op("Gather", x, kept, axis=1)
    parts = [w.op("Imputer", values, imputed_value_floats=fills[kept].tolist(), replaced_value_float=_gap_of(step))]
    if step.add_indicator and len(step.indicator_.features_):
        parts.append(_indicators(w, x, step.indicator_))
    if len(parts) == 1:
        w.op("Identity", *parts, output=operator.output_full_names[0])
    else:
        w.op("Concat", *parts, output=operator.output_full_names[0], axis=1)


def _convert_indicator(scope: Any, operator: Any, container: Any) -> None:
    w = _Writer(scope, container)
    w.op("Identity", _indicators(w, _joined(w, operator), operator.raw_operator), output=operator.output_full_names[0])


def _indicators(w: _Writer, x: str, step: Any) -> str:
    columns = w.op("Gather", x, step.features_, axis=1)
    are_gaps = w.op("IsNaN", columns) if np.isnan(_gap_of(step)) else w.op("Equal", columns, _gap_of(step))
    return w.op("Cast", are_gaps, to=onnx.TensorProto.FLOAT)


def _gap_of(step: Any) -> float:
    return np.nan if pd.isna(step.missing_values) else float(step.missing_values)


def _convert_choice(scope: Any, operator: Any, container: Any) -> None:
    w, columns = _Writer(scope, container), operator.raw_operator.get_support(indices=True)
    w.op("Gather", _joined(w, operator), columns, output=operator.output_full_names[0], axis=1)


def _convert_binarizer(scope: Any, operator: Any, container: Any) -> None:
    w = _Writer(scope, container)
    are_above = w.op("Greater", _joined(w, operator), float(operator.raw_operator.threshold))
    w.op("Cast", are_above, output=operator.output_full_names[0], to=onnx.TensorProto.FLOAT)


def _convert_bands(scope: Any, operator: Any, container: Any) -> None:
    """Each edge that a value reaches moves it on by one band."""
    w, step, parts = _Writer(scope, container), operator.raw_operator, []
    x = _joined(w, operator)
    for column, edges in enumerate(step.bin_edges_):
        count = len(edges) - 1
        bands = np.arange(count, dtype=float)[:, None] if step.encode == "ordinal" else np.eye(count)
        # The last edge is out of reach. It is there for a feature that has only one band.
        reached = w.op("GreaterOrEqual", w.op("Gather", x, [column], axis=1), [*edges[1:-1], 3e38])
        moves = np.diff(bands, axis=0, append=bands[-1:])
        parts.append(w.op("Add", w.op("MatMul", w.op("Cast", reached, to=onnx.TensorProto.FLOAT), moves), bands[0]))
    w.op("Concat", *parts, output=operator.output_full_names[0], axis=1)


def _convert_splines(scope: Any, operator: Any, container: Any) -> None:
    """Each interval's gain is a polynomial in how far through it a value is, from 0 to 1."""
    w, step = _Writer(scope, container), operator.raw_operator
    if step.degree == 0 or step.extrapolation not in ("constant", "error", "linear"):
        raise ValueError('a SplineTransformer needs a degree of 1 or more, and extrapolation "constant" or "linear"')
    x, degree, parts = _joined(w, operator), step.degree, []
    for column, basis in enumerate(step.bsplines_):
        knots, kept = np.unique(basis.t[degree:-degree]), slice(None if step.include_bias else -1)
        starts, lengths, feature = knots[:-1], np.diff(knots), w.op("Gather", x, [column], axis=1)
        if len(knots) < len(basis.t) - 2 * degree:
            raise ValueError(f'the knots of feature {column} of a SplineTransformer repeat; give knots="uniform"')
        powers = [w.op("Clip", w.op("Div", w.op("Sub", feature, starts), lengths), 0.0, 1.0)]
        while len(powers) < degree:
            powers.append(w.op("Mul", powers[-1], powers[0]))
        gains = [basis(starts, nu=n) * lengths[:, None] ** n / factorial(n) for n in range(1, degree + 1)]
        if step.extrapolation == "linear":
            powers.append(w.op("Relu", w.op("Mul", w.op("Sub", feature, knots[[0, -1]]), [-1.0, 1.0])))
            gains.append(basis(knots[[0, -1]], nu=1) * [[-1], [1]])
        first = basis(knots[0])[kept]
        matrix = np.vstack(gains)[:, kept]
        if degree == 1 and step.extrapolation == "linear":
            # scikit-learn 1.9 extrapolates from the second knot, in all features but the first. So it is asked.
            values = _transformed(step, column, [knots[0] - lengths[0], *knots, knots[-1] + lengths[-1]])
            slopes = (values[[0, -1]] - values[[1, -2]]) / lengths[[0, -1], None]
            first, matrix = values[1], np.vstack([np.diff(values[1:-1], axis=0), slopes])
        gained = w.op("MatMul", w.op("Concat", *powers, axis=1), matrix)
        parts.append(w.op("Add", gained, first))
    w.op("Concat", *parts, output=operator.output_full_names[0], axis=1)


def _transformed(step: Any, column: int, values: list[float]) -> Any:
    """Returns one feature's splines at some values."""
    records, names = np.tile(np.c_[values], step.n_features_in_), getattr(step, "feature_names_in_", None)
    splines = step.transform(records if names is None else pd.DataFrame(records, columns=names))
    dense = np.asarray(splines.toarray() if hasattr(splines, "toarray") else splines)
    return np.split(dense, step.n_features_in_, axis=1)[column]


def temper_margin(model: onnx.ModelProto) -> None:
    """Has a linear classifier of two classes take a logarithm of its margin before the logistic function.

    In 32 bits, that function gives one risk to all margins beyond about 16. This keeps the order up to about 10¹².
    An integer model needs none of it, since its bins cut the margin itself.
    """
    graph = model.graph
    at, node = [(i, node) for i, node in enumerate(graph.node) if node.op_type == "LinearClassifier"][-1]
    next(a for a in node.attribute if a.name == "post_transform").s = b"NONE"
    risks = node.output[1]
    margins, signs, one, quarter = (f"{risks}_{name}" for name in ("margins", "signs", "one", "quarter"))
    graph.initializer.extend(
        numpy_helper.from_array(np.array(v, np.float32), n) for n, v in [(one, 1), (quarter, 0.25)]
    )
    node.output[1] = last = margins
    steps = [("Abs", []), ("Add", [one]), ("Log", []), ("Mul", [quarter]), ("Mul", [signs]), ("Sigmoid", [])]
    graph.node.insert(at + 1, helper.make_node("Sign", [margins], [signs]))
    for i, (kind, others) in enumerate(steps):
        output = risks if kind == "Sigmoid" else f"{risks}_step_{i}"
        graph.node.insert(at + 2 + i, helper.make_node(kind, [last, *others], [output]))
        last = output


def _convert_calibrated(scope: Any, operator: Any, container: Any) -> None:
    w, model, (label, risks) = _Writer(scope, container), operator.raw_operator, operator.output_full_names
    folds = [_calibrated(w, each, w.scores(each.estimator, operator.inputs)) for each in model.calibrated_classifiers_]
    w.op("Div", w.op("Sum", *folds), float(len(folds)), output=risks)
    w.op("ArgMax", risks, output=label, op_version=13, axis=1, keepdims=0)


def _calibrated(w: _Writer, fold: Any, scores: str) -> str:
    """Returns the probabilities of one fold. Of two classes, only the second has a curve."""
    is_pair = len(fold.classes) == 2
    if fold.method == "temperature":
        beta, are_margins = float(fold.calibrators[0].beta_), hasattr(fold.estimator, "decision_function")
        logits = scores if are_margins else w.op("Log", w.op("Add", scores, 1e-12))
        logits = w.op("Mul", w.op("Gather", logits, [1], axis=1), [-1.0, 1.0]) if are_margins and is_pair else logits
        return w.op("Softmax", w.op("Mul", logits, beta), op_version=13, axis=1)
    curve = _isotonic if fold.method == "isotonic" else _sigmoid
    each = [curve(w, c, w.op("Gather", scores, [i + is_pair], axis=1)) for i, c in enumerate(fold.calibrators)]
    if is_pair:
        return w.op("Concat", w.op("Sub", 1.0, each[0]), each[0], axis=1)
    # Where every curve gives 0, the classes get equal shares.
    return w.op("Normalizer", w.op("Add", w.op("Concat", *each, axis=1), 1e-30), norm="L1")


def _sigmoid(w: _Writer, calibrator: Any, score: str) -> str:
    return w.op("Sigmoid", w.op("Add", w.op("Mul", score, -float(calibrator.a_)), -float(calibrator.b_)))


def _isotonic(w: _Writer, calibrator: Any, score: str) -> str:
    xs, ys = calibrator.X_thresholds_.astype(float), calibrator.y_thresholds_.astype(float)
    xs, ys = np.append(xs, xs[-1] + 1), np.append(ys, ys[-1])
    ys -= _TIES_GO_FIRST * ys * (1 - ys)
    rising = np.flatnonzero(np.diff(ys)) if ys[0] != ys[-1] else np.array([0])
    ramps = w.op("Div", w.op("Sub", score, xs[rising]), np.maximum(np.diff(xs)[rising], 1e-7))
    return w.op("Add", w.op("MatMul", w.op("Clip", ramps, 0.0, 1.0), np.diff(ys)[rising, None]), ys[:1])
