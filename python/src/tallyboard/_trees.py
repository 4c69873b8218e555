"""Keeps trees' decisions the same when their numbers go from 64 bits to ONNX's 32."""

import copy
import re
from collections import defaultdict
from typing import Any

import numpy as np
import onnx

# Sums of multiples of this are exact in 32 bits, up to 1.
_GRID = 2.0**-24

_NODE_LISTS = ["treeids", "nodeids", "modes", "featureids", "values", "truenodeids", "falsenodeids"]
_TARGET_LISTS = ["treeids", "nodeids", "ids", "weights"]


def with_narrow_thresholds(model: Any) -> Any:
    """Returns a copy in which the trees of LightGBM and of histogram boosting, at any depth, have 32-bit thresholds."""
    parts: dict[int, Any] = {}
    narrowed = copy.deepcopy(model, parts)
    for part in list(parts.values()):
        library, kind = type(part).__module__.partition(".")[0], type(part).__name__
        if (library, kind) == ("lightgbm", "Booster"):
            text = re.sub(r"(?m)^tree_sizes=.*\n", "", part.model_to_string())  # they are about to be wrong
            part.model_from_string(re.sub(r"(?m)(?<=^threshold=).+", _narrow_line, text))
        elif (library, kind) == ("sklearn", "TreePredictor"):
            part.nodes["num_threshold"] = [_narrow(float(t)) for t in part.nodes["num_threshold"]]
    return narrowed


def _narrow_line(line: re.Match[str]) -> str:
    return " ".join(f"{_narrow(float(word)):.17g}" for word in line[0].split())


def _narrow(threshold: float) -> float:
    """Returns the 32-bit number that splits records as x <= threshold does.

    Only a record with the value nearest to the threshold is in doubt, but measurements are rounded, so
    there are many: 1.3 lies midway between 1.2 and 1.4. If the threshold is such a decimal, the model
    was trained on 64-bit numbers, and the record is taken for that decimal too.
    """
    if abs(threshold) >= float(np.finfo(np.float32).max):
        return threshold
    nearest = np.float32(threshold)
    decimal = float(str(nearest))
    record = decimal if abs(decimal - threshold) <= 1e-12 * abs(threshold) else float(nearest)
    return float(nearest if record <= threshold else np.nextafter(nearest, np.float32(-np.inf)))


def keep_ties(model: onnx.ModelProto) -> None:
    """Makes a forest's votes add up exactly. In 32 bits, 10 votes of 1/20 would be over one half."""
    for node in model.graph.node:
        attributes = {attribute.name: attribute for attribute in node.attribute}
        if node.op_type != "TreeEnsembleClassifier" or attributes["post_transform"].s != b"NONE":
            continue
        weights = np.array(attributes["class_weights"].floats)
        vote = np.float32(1 / len(set(attributes["nodes_treeids"].ints)))
        if np.mean(weights[weights != 0] == vote) > 0.5:  # else leaves hold shares, and ties are rare
            attributes["class_weights"].floats[:] = np.floor(weights / _GRID) * _GRID


def onto_scales(model: onnx.ModelProto, decimals: dict[int, int]) -> set[int]:
    """Moves each test x < t to where rounding cannot change it, and returns the features for which that moved any.

    XGBoost's thresholds are training values themselves, such as a pH of 7.4102, and hospitals round every value to its
    scale. Rounded to 7.410, the many records with that very value would fall below the threshold, on the wrong side.
    So it becomes 7.4095, the least value that is rounded as the threshold is.
    """
    moved, ensembles = set(), [node for node in model.graph.node if node.op_type.startswith("TreeEnsemble")]
    features = _features_of_columns(model) if decimals and ensembles else {}
    for node in ensembles:
        lists = {attribute.name: attribute for attribute in node.attribute}
        columns, thresholds = features.get(node.input[0]), lists["nodes_values"].floats
        for i, (mode, column) in enumerate(
            zip(lists["nodes_modes"].strings, lists["nodes_featureids"].ints, strict=True)
        ):
            if columns and mode == b"BRANCH_LT" and (feature := columns[column]) in decimals:
                rounded = round(thresholds[i], decimals[feature])
                if np.float32(rounded) != thresholds[i]:
                    thresholds[i] = rounded - 10.0 ** -decimals[feature] / 2
                    moved.add(feature)
    return moved


def _features_of_columns(model: onnx.ModelProto) -> dict[str, list[int]]:
    """Returns, by tensor, the feature that each column holds as it is, or else -1."""
    graph = onnx.shape_inference.infer_shapes(model).graph
    constants = {constant.name: constant for constant in graph.initializer}
    shapes = {value.name: value.type.tensor_type.shape.dim for value in (*graph.input, *graph.value_info)}
    features = {name: [-1] * dims[1].dim_value for name, dims in shapes.items() if len(dims) == 2}
    features[graph.input[0].name] = list(range(len(features[graph.input[0].name])))
    for node in graph.node:
        if not node.input or not (columns := features.get(node.input[0])):
            continue
        if node.op_type in ("Cast", "Identity", "Imputer"):
            features[node.output[0]] = columns
        elif node.op_type in ("Gather", "ArrayFeatureExtractor") and node.input[1] in constants:
            features[node.output[0]] = [columns[i] for i in onnx.numpy_helper.to_array(constants[node.input[1]]).flat]
        elif node.op_type == "Concat" and all(map(features.get, node.input)):
            features[node.output[0]] = [feature for name in node.input for feature in features[name]]
    return features


def convert_adaboost(scope: Any, operator: Any, container: Any) -> None:
    """Writes AdaBoost's weighted votes as one ensemble. skl2onnx's own graph cannot be proved."""
    model, lists = operator.raw_operator, defaultdict(list)
    others = len(model.classes_) - 1
    for t, (tree, weight) in enumerate(zip(model.estimators_, model.estimator_weights_, strict=False)):
        vote, nodes = weight / model.estimator_weights_.sum() / others, tree.tree_
        for n, (left, right) in enumerate(zip(nodes.children_left, nodes.children_right, strict=True)):
            narrow = np.float32(nodes.threshold[n])
            threshold = float(narrow if narrow <= nodes.threshold[n] else np.nextafter(narrow, np.float32(-np.inf)))
            split = ("BRANCH_LEQ", nodes.feature[n], threshold, left, right) if left >= 0 else ("LEAF", 0, 0.0, 0, 0)
            for name, value in zip(_NODE_LISTS, (t, n, *split), strict=True):
                lists[f"nodes_{name}"].append(value)
            for c in range(others + 1) if left < 0 else ():
                share = vote if c == nodes.value[n].argmax() else -vote / others
                for name, value in zip(_TARGET_LISTS, (t, n, c, float(share)), strict=True):
                    lists[f"target_{name}"].append(value)
    votes, (label, risks) = scope.get_unique_variable_name("votes"), operator.output_full_names
    container.add_node(
        "TreeEnsembleRegressor", operator.input_full_names, votes, "ai.onnx.ml", n_targets=others + 1, **lists
    )
    container.add_node("ArgMax", votes, label, op_version=13, axis=1, keepdims=0)
    container.add_node("Softmax", votes, risks, op_version=13, axis=1)
