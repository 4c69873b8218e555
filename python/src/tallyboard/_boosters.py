"""Rewrites boosters that weigh or average their trees as plain sums, which are all that the converters follow."""

import copy
import json
import re
from typing import Any

from tallyboard._standins import library


def as_plain_sum(model: Any) -> Any:
    """Returns a copy in which each such booster, at any depth, has its trees' weights in their leaves."""
    parts: dict[int, Any] = {}
    changed = copy.deepcopy(model, parts)
    for part in list(parts.values()):
        if (library(part), type(part).__name__) == ("xgboost", "Booster"):
            _fold_dropout(part)
            _split_rounds(part)
        elif (library(part), type(part).__name__) == ("lightgbm", "Booster"):
            _fold_average(part)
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


def _fold_average(booster: Any) -> None:
    text = booster.model_to_string()
    if "\naverage_output\n" not in text:
        return
    rounds = text.count("\nleaf_value=") / booster.num_model_per_iteration()

    def divided(line: re.Match[str]) -> str:
        return " ".join(f"{float(word) / rounds:.17g}" for word in line[0].split())

    text = re.sub(r"(?m)^(average_output|tree_sizes=.*)\n", "", text)
    booster.model_from_string(re.sub(r"(?m)(?<=^leaf_value=).+", divided, text))
