"""Keeps trees' decisions the same when their numbers go from 64 bits to ONNX's 32."""

import copy
import re
from typing import Any

import numpy as np
import onnx

# Sums of multiples of this are exact in 32 bits, up to 1.
_GRID = 2.0**-24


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
