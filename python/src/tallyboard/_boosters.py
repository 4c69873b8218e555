"""What XGBoost and LightGBM need before their converters follow them.

Those take plain sums of trees, so boosters that weigh, average or scale their trees are rewritten as such. What a saved
booster leaves open is asked of its team, and a setting that no file can follow is refused by its name.
"""

import copy
import json
import math
import re
import sys
from typing import Any

import numpy as np

from tallyboard._standins import first_steps, last_step, library, parts_of, with_last_step
from tallyboard.errors import ConversionError

# The attribute that marks an estimator which stands for an XGBoost Booster, until its team has said which trees count.
_IN_DOUBT = "tallyboard_iterations_in_doubt"


def as_estimator(booster: Any) -> Any:
    if library(booster) == "lightgbm":
        return LightGBMBooster(booster)
    objective = json.loads(booster.save_config())["learner"]["objective"]["name"]
    kind = "XGBClassifier" if objective.startswith(("binary:", "multi:", "reg:logistic")) else "XGBRegressor"
    model = getattr(sys.modules["xgboost"], kind)()
    model.load_model(booster.save_raw())
    setattr(model, _IN_DOUBT, True)
    return model


class LightGBMBooster:
    """What lightgbm.train returns, with the attributes of an estimator."""

    def __init__(self, booster: Any) -> None:
        about = booster.dump_model(num_iteration=1)
        is_classifier = about.get("objective", "").startswith(("binary", "multiclass", "cross_entropy"))
        self.booster = type(booster)(model_str=booster.model_to_string())  # a copy would forget its best iteration
        self.whole = booster.model_to_string(num_iteration=-1)
        self.classes_ = np.arange(max(about["num_class"], 2)) if is_classifier else None
        self.feature_names_in_ = booster.feature_name()
        self.n_features_in_ = booster.num_feature()

    def predict(self, records: Any) -> Any:
        return self.booster.predict(records) if self.classes_ is None else self.predict_proba(records).argmax(axis=1)

    def predict_proba(self, records: Any) -> Any:
        risks = self.booster.predict(records)
        return risks if risks.ndim == 2 else np.column_stack([1 - risks, risks])


def with_iterations(model: Any, iterations: str | None) -> Any:
    """Returns a model that predicts with the stated trees. Only a Booster of XGBoost's would take all by itself."""
    last = last_step(model)
    if iterations and hasattr(last, "get_booster"):
        last = copy.deepcopy(last)
        setattr(last, _IN_DOUBT, False)
        if iterations == "all":
            last.get_booster().set_attr(best_iteration=None)
    elif iterations == "all" and isinstance(last, LightGBMBooster):
        last = LightGBMBooster(type(last.booster)(model_str=last.whole))
    return with_last_step(model, last)


def questions(model: Any, is_named: bool, is_dense: bool | None) -> list[str]:
    """Returns what the team must say of the XGBoost trees in a model."""
    asked, last = [], last_step(model)
    if getattr(last, _IN_DOUBT, False) and last.booster != "gblinear":
        best, rounds = last.get_booster().attr("best_iteration"), last.get_booster().num_boosted_rounds()
        if best is not None and int(best) + 1 < rounds:
            asked.append(
                f"the booster stopped early, and its best iteration is number {int(best) + 1} of {rounds}. "
                "Give iterations='best' for the trees up to that, which XGBClassifier and R use, or iterations='all' "
                "for all, which Booster.predict uses"
            )
    # XGBoost notes its columns' types if it is fitted on a data frame. "q" is one that only a caller gives.
    given = _xgboost_trees(first_steps(model) if is_named else parts_of(model))
    if any("q" in (trees.get_booster().feature_types or ["q"]) for trees in given) and not is_dense:
        asked.append(
            "XGBoost does not record whether it was fitted on a sparse matrix, in which it takes each 0 for a gap. "
            "If it was, fit it again on a dense one, such as matrix.toarray(). If not, give dense=True"
        )
    return asked


def _xgboost_trees(parts: list[Any]) -> list[Any]:
    return [p for p in parts if library(p) == "xgboost" and hasattr(p, "_Booster") and p.booster != "gblinear"]


# By what a saved LightGBM model then holds, the settings that its converter does not follow.
_LIGHTGBM_SETTINGS = {
    r"^\[zero_as_missing: 1\]": "zero_as_missing",
    r"^is_linear=1": "linear_tree",
    r"^objective=multiclassova": 'objective="multiclassova"',
    r"^objective=.* sqrt": "reg_sqrt",
    r"^objective=cross_entropy_lambda": 'objective="cross_entropy_lambda"',
}


def require_usable_settings(model: Any, is_sparse: bool) -> None:
    """Refuses those with which the file would be wrong, if only on records that no sample has."""
    parts = parts_of(model)
    for trees in _xgboost_trees(parts):
        if is_sparse:
            raise ConversionError(
                "XGBoost takes each 0 of a sparse matrix for a missing value, so give it a dense one: set "
                "sparse_output=False in the encoder, and fit it again"
            )
        if trees.missing is not None and not math.isnan(trees.missing):
            raise ConversionError(
                f"a file cannot follow XGBoost's missing={trees.missing}; fit it with NaN in the gaps"
            )
        if trees.multi_strategy == "multi_output_tree":
            raise ConversionError('a file cannot follow XGBoost\'s multi_strategy="multi_output_tree"; fit it without')
    for text in (p.model_to_string() for p in parts if (library(p), type(p).__name__) == ("lightgbm", "Booster")):
        for pattern, setting in _LIGHTGBM_SETTINGS.items():
            if re.search(pattern, text, re.MULTILINE):
                raise ConversionError(f"a file cannot follow LightGBM's {setting}; fit it without that")


def as_plain_sum(model: Any) -> Any:
    """Returns a copy in which each such booster, at any depth, has its trees' weights in their leaves."""
    parts: dict[int, Any] = {}
    changed = copy.deepcopy(model, parts)
    for part in list(parts.values()):
        if (library(part), type(part).__name__) == ("xgboost", "Booster"):
            _fold_dropout(part)
            _split_rounds(part)
        elif (library(part), type(part).__name__) == ("lightgbm", "Booster"):
            _fold_factors(part)
        elif library(part) == "xgboost" and hasattr(part, "n_estimators"):
            part.n_estimators = None  # the converter takes any more trees than that for more classes
            part.booster = "gbtree" if part.booster == "dart" else part.booster
        elif library(part) == "lightgbm" and hasattr(part, "boosting_type"):
            part.boosting_type = "gbdt"
    return changed


def _fold_dropout(booster: Any) -> None:
    if json.loads(booster.save_config())["learner"]["gradient_booster"]["name"] != "dart":
        return
    saved = json.loads(booster.save_raw("json"))
    dart = saved["learner"]["gradient_booster"]
    for tree, weight in zip(dart["gbtree"]["model"]["trees"], dart["weight_drop"], strict=True):
        nodes = zip(tree["split_conditions"], tree["left_children"], strict=True)
        tree["split_conditions"] = [value * weight if child < 0 else value for value, child in nodes]
    saved["learner"]["gradient_booster"] = dart["gbtree"]
    booster.load_model(bytearray(json.dumps(saved), "utf-8"))


def _split_rounds(booster: Any) -> None:
    """A round of a forest has all of one class's trees first, and the converter takes it to have one for each class."""
    config = json.loads(booster.save_config())["learner"]["gradient_booster"]
    parallel = int(config.get("gbtree_model_param", {}).get("num_parallel_tree", 1))
    if parallel == 1:
        return
    saved = json.loads(booster.save_raw("json"))
    model, attributes = saved["learner"]["gradient_booster"]["model"], saved["learner"]["attributes"]
    classes = max(model["tree_info"]) + 1
    of_class = [[tree for tree in model["trees"] if model["tree_info"][tree["id"]] == c] for c in range(classes)]
    trees = [tree for a_round in zip(*of_class, strict=True) for tree in a_round]
    model["trees"] = [tree | {"id": place} for place, tree in enumerate(trees)]
    model["tree_info"] = [place % classes for place in range(len(trees))]
    model["iteration_indptr"] = list(range(0, len(trees) + 1, classes))
    model["gbtree_model_param"]["num_parallel_tree"] = "1"
    if "best_iteration" in attributes:
        attributes["best_iteration"] = str((int(attributes["best_iteration"]) + 1) * parallel - 1)
    booster.load_model(bytearray(json.dumps(saved), "utf-8"))


def _fold_factors(booster: Any) -> None:
    """Moves a forest's average and a sigmoid's steepness into the leaves, and names the objective by its link."""
    text = before = booster.model_to_string()
    steepness = re.search(r"(?m)^objective=binary sigmoid:(.+)", text)
    factor = float(steepness[1]) if steepness else 1
    if "\naverage_output\n" in text:
        factor /= text.count("\nleaf_value=") / booster.num_model_per_iteration()

    def scaled(line: re.Match[str]) -> str:
        return " ".join(f"{float(word) * factor:.17g}" for word in line[0].split())

    text = re.sub(r"(?m)^objective=(binary .*|cross_entropy)$", "objective=binary sigmoid:1", text)
    text = re.sub(r"(?m)^objective=(fair|mape)$", "objective=regression", text)
    if factor != 1 or text != before:
        text = re.sub(r"(?m)^(average_output|tree_sizes=.*)\n", "", text)
        booster.model_from_string(re.sub(r"(?m)(?<=^leaf_value=).+", scaled, text))


def convert_xgboost(scope: Any, operator: Any, container: Any) -> None:
    from onnxmltools.convert.xgboost.operator_converters import XGBoost

    booster = operator.raw_operator.get_booster()
    booster.feature_names = None  # it reads only f0, f1 and so on
    booster.feature_types = None  # and no split on a column of truth values
    XGBoost.convert_xgboost(scope, operator, container)


def convert_lightgbm(scope: Any, operator: Any, container: Any) -> None:
    """Adds skl2onnx's option raw_scores, by which a calibration asks for the margins."""
    from onnxmltools.convert.lightgbm.operator_converters import LightGbm

    LightGbm.convert_lightgbm(scope, operator, container)
    model = operator.raw_operator
    if hasattr(model, "classes_") and container.get_options(model, {"raw_scores": False})["raw_scores"]:
        trees = next(node for node in reversed(container.nodes) if node.op_type == "TreeEnsembleClassifier")
        next(attribute for attribute in trees.attribute if attribute.name == "post_transform").s = b"NONE"
