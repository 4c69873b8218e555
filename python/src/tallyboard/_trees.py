"""Keeps trees' decisions the same when their numbers go from 64 bits to ONNX's 32."""

import copy
import math
import re
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import onnx

# Sums of multiples of this are exact in 32 bits, up to 1.
_GRID = 2.0**-24

_ORDERS = (b"BRANCH_LT", b"BRANCH_LEQ", b"BRANCH_GT")
_NODE_LISTS = ["treeids", "nodeids", "modes", "featureids", "values", "truenodeids", "falsenodeids"]
_TARGET_LISTS = ["treeids", "nodeids", "ids", "weights"]


def with_narrow_thresholds(model: Any, wide: dict[float, set[float]]) -> Any:
    """Returns a copy in which the trees of LightGBM and of histogram boosting, at any depth, have 32-bit thresholds.

    It notes in wide what each of those was.
    """

    def narrow(threshold: float) -> float:
        wide.setdefault(narrowed := _narrow(threshold), set()).add(threshold)
        return narrowed

    def narrow_line(line: re.Match[str]) -> str:
        return " ".join(f"{narrow(float(word)):.17g}" for word in line[0].split())

    parts: dict[int, Any] = {}
    changed = copy.deepcopy(model, parts)
    for part in list(parts.values()):
        library, kind = type(part).__module__.partition(".")[0], type(part).__name__
        if (library, kind) == ("lightgbm", "Booster"):
            text = re.sub(r"(?m)^tree_sizes=.*\n", "", part.model_to_string())  # they are about to be wrong
            part.model_from_string(re.sub(r"(?m)(?<=^threshold=).+", narrow_line, text))
        elif (library, kind) == ("sklearn", "TreePredictor"):
            part.nodes["num_threshold"] = [narrow(float(t)) for t in part.nodes["num_threshold"]]
    return changed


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


def as_one_sum(model: onnx.ModelProto) -> None:
    """Writes a softmax of two classes' trees as the logistic function of one sum. Admission takes no other form."""
    for node in (node for node in model.graph.node if node.op_type == "TreeEnsembleClassifier"):
        lists = {attribute.name: attribute for attribute in node.attribute}
        if lists["post_transform"].s != b"SOFTMAX" or set(lists["class_ids"].ints) != {0, 1}:
            continue
        lists["class_weights"].floats[:] = (2 * np.array(lists["class_ids"].ints) - 1) * lists["class_weights"].floats
        lists["class_ids"].ints[:], lists["post_transform"].s = [0] * len(lists["class_ids"].ints), b"LOGISTIC"
        if "base_values" in lists:
            lists["base_values"].floats[:] = [np.diff(np.resize(lists["base_values"].floats, 2)).item()]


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


def keep_ties_of_labels(model: onnx.ModelProto) -> None:
    """Does the same for a forest of several labels, which is converted as a regressor."""
    for attribute in (a for node in model.graph.node for a in node.attribute if a.name == "target_weights"):
        weights = np.array(attribute.floats)
        if weights.any() and np.mean(weights[weights != 0] == weights.max()) > 0.5:
            attribute.floats[:] = np.floor(weights / _GRID) * _GRID


class _Column(NamedTuple):
    """A tensor's column that holds a feature times a slope, plus an offset."""

    feature: int
    slope: float = 1.0
    offset: float = 0.0
    fill: float | None = None
    """What an imputer takes the feature to be where it is missing."""


_Prepare = Callable[[Mapping[int, Sequence[float]]], Any]


def onto_scales(
    model: onnx.ModelProto, decimals: dict[int, int], prepare: _Prepare, wide: Mapping[float, set[float]]
) -> set[int]:
    """Moves tests to where rounding cannot change them, and returns the features for which that moved any x < t.

    XGBoost's thresholds are training values themselves, such as a pH of 7.4102, and hospitals round every value to its
    scale. Rounded to 7.410, the many records with that very value would fall below the threshold, on the wrong side.
    So it becomes 7.4095, the least value that is rounded as the threshold is.

    Other libraries split midway, as at 1.3 between 1.2 and 1.4. After a scaler, the last bit decides where a record
    with 1.3 goes, and the file scales in 32 bits. So prepare is asked what the library's own scaler makes of 1.3.
    It is also asked about a gap that is filled with the mean. That is scaled to about 0, where LightGBM always splits.
    """
    moved, ensembles = set(), [node for node in model.graph.node if node.op_type.startswith("TreeEnsemble")]
    tensors = _features_of_columns(model) if ensembles else {}
    doubtful: dict[_Column, list[tuple[Any, int, float, float]]] = defaultdict(list)
    for node in ensembles:
        lists = {attribute.name: attribute for attribute in node.attribute}
        columns, thresholds = tensors.get(node.input[0]), lists["nodes_values"].floats
        for i, (mode, place) in enumerate(
            zip(lists["nodes_modes"].strings, lists["nodes_featureids"].ints, strict=True)
        ):
            if mode not in _ORDERS or not columns or not (column := columns[place]) or abs(thresholds[i]) > 1e30:
                continue
            feature, slope, offset, fill = column
            is_plain = (slope, offset) == (1, 0)
            if is_plain and (mode != b"BRANCH_LT" or feature not in decimals):
                continue
            value = (thresholds[i] - offset) / slope
            noise = 5e-7 * (abs(value) + abs(offset / slope)) + 1e-30
            digits = decimals.get(feature, -math.ceil(math.log10(20 * noise)))
            rounded, half = round(value, digits), 10.0**-digits / 2
            if mode != b"BRANCH_LT" and fill is not None and abs(value - fill) <= 2 * noise:
                doubtful[column].append((thresholds, i, fill, noise))
            elif mode != b"BRANCH_LT" and abs(value - rounded) <= 2 * noise:
                doubtful[column].append((thresholds, i, rounded, half))
            elif mode != b"BRANCH_LT" or feature not in decimals:
                # A value that lies on the threshold keeps its side.
                thresholds[i] = (value + (-noise if mode == b"BRANCH_LT" else noise)) * slope + offset
            elif not (is_plain and np.float32(rounded) == thresholds[i]):
                thresholds[i] = _below_rounded(value, rounded, half, fill, noise) * slope + offset
                moved.add(feature)
    for column, tests in doubtful.items():
        own = _as_prepared(column, sorted({value for _, _, value, _ in tests}), prepare)
        for thresholds, i, value, half in tests:
            if thresholds[i] in wide:
                is_below = own[value] <= min(wide[thresholds[i]], key=lambda each: abs(each - own[value]))
            else:
                is_below = float(np.float32(own[value])) <= thresholds[i]
            side = 1 if is_below else -1
            thresholds[i] = (value + side * half) * column.slope + column.offset
    return moved


def _below_rounded(threshold: float, rounded: float, half: float, fill: float | None, noise: float) -> float:
    """Returns where x < threshold goes on a scale. An imputer's fill need not be on that, and must keep its side."""
    if fill is None or not rounded - 2 * half < fill < rounded + 2 * half or abs(fill - rounded) <= 2 * noise:
        return rounded - half
    if fill >= threshold - 2 * noise:
        return min(rounded - half, (rounded - 2 * half + fill) / 2)
    return (fill + (rounded if fill < rounded else threshold)) / 2


def _as_prepared(column: _Column, values: list[float], prepare: _Prepare) -> dict[float, float]:
    """Returns what the library's trees get in a column, for each of some values of its feature."""
    probes = np.array([*values, values[-1] + 1])  # the last tells the column from one that is constant
    own = probes * column.slope + column.offset
    prepared = prepare({column.feature: [math.nan if probe == column.fill else probe for probe in probes.tolist()]})
    if prepared is not None:
        slack = 1e-6 * (abs(own) + abs(column.offset))
        own = next((each for each in prepared.T if (abs(each - own) <= slack).all()), own)
    return dict(zip(values, own.tolist(), strict=False))


def _features_of_columns(model: onnx.ModelProto) -> dict[str, list[_Column | None]]:
    """Returns, by tensor, the feature that each column holds, as it is or after a scaler."""
    graph = onnx.shape_inference.infer_shapes(model).graph
    constants = {constant.name: onnx.numpy_helper.to_array(constant) for constant in graph.initializer}
    shapes = {value.name: value.type.tensor_type.shape.dim for value in (*graph.input, *graph.value_info)}
    tensors: dict[str, list[_Column | None]] = {
        name: [None] * dims[1].dim_value for name, dims in shapes.items() if len(dims) == 2
    }
    tensors[graph.input[0].name] = [_Column(i) for i in range(len(tensors[graph.input[0].name]))]
    for node in graph.node:
        if not node.input or not (columns := tensors.get(node.input[0])):
            continue
        other = constants.get(node.input[-1])
        given = {attribute.name: np.array(attribute.floats) for attribute in node.attribute}
        if node.op_type in ("Cast", "Identity"):
            tensors[node.output[0]] = columns
        elif node.op_type in ("Equal", "IsNaN", "LabelEncoder", "Sum"):  # no shape is inferred behind an Imputer
            tensors.setdefault(node.output[0], [None] * len(columns))
        elif node.op_type == "Imputer":
            fills = np.resize(given["imputed_value_floats"], len(columns)).tolist()
            tensors[node.output[0]] = [
                c._replace(fill=(fill - c.offset) / c.slope) if c and c.fill is None else c
                for c, fill in zip(columns, fills, strict=True)
            ]
        elif node.op_type in ("Gather", "ArrayFeatureExtractor") and other is not None:
            tensors[node.output[0]] = [columns[i] for i in other.flat]
        elif node.op_type == "Concat" and all(map(tensors.get, node.input)):
            tensors[node.output[0]] = [column for name in node.input for column in tensors[name]]
        elif node.op_type == "Scaler":
            tensors[node.output[0]] = _rescaled(columns, given["scale"], -given["offset"] * given["scale"])
        elif node.op_type in ("Add", "Mul") and other is not None and other.size in (1, len(columns)):
            tensors[node.output[0]] = _rescaled(columns, *((1, other) if node.op_type == "Add" else (other, 0)))
    return tensors


def _rescaled(columns: list[_Column | None], slopes: Any, offsets: Any) -> list[_Column | None]:
    steps = (np.resize(numbers, len(columns)).tolist() for numbers in (slopes, offsets))
    return [
        _Column(c.feature, c.slope * slope, c.offset * slope + offset, c.fill) if c and slope > 0 else None
        for c, slope, offset in zip(columns, *steps, strict=True)
    ]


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
