"""Carries over the splits on a set of categories, which converters lose."""

import json
from typing import Any

import numpy as np
import onnx

# A split on the i-th set is converted as one at the threshold (2^23 + i) times this, which no real split has.
_MARK = -(2.0**60)
_FIRST = 2**23


class Sets:
    """Hides a model's splits on sets from the converter, and then writes them into its graph."""

    def __init__(self, model: Any) -> None:
        """Changes the model, which must be a copy."""
        self._sets: list[tuple[list[int], bool]] = []  # with whether a record in the set takes the true branch
        if hasattr(model, "get_booster"):
            self._hide_xgboost(model.get_booster())
        elif hasattr(model, "_predictors"):
            for tree in (tree for step in model._predictors for tree in step):
                self._hide_histogram(tree)

    def _mark(self, categories: list[int], to_true: bool) -> float:
        self._sets.append((categories, to_true))
        return (_FIRST + len(self._sets) - 1) * _MARK

    def _hide_xgboost(self, booster: Any) -> None:
        saved = json.loads(booster.save_raw("json"))
        model = saved["learner"]["gradient_booster"].get("model", {})
        for tree in model.get("trees", []):
            for node, start, size in zip(
                *(tree[f"categories_{k}"] for k in ("nodes", "segments", "sizes")), strict=True
            ):
                tree["split_conditions"][node] = self._mark(tree["categories"][start : start + size], to_true=False)
            tree["split_type"] = [0] * len(tree["split_type"])
            tree.update(categories=[], categories_nodes=[], categories_segments=[], categories_sizes=[])
        if "c" in saved["learner"].get("feature_types", []):
            saved["learner"]["feature_types"] = []
            model["cats"] = {"enc": [], "feature_segments": [], "sorted_idx": []}
            booster.load_model(bytearray(json.dumps(saved), "utf-8"))

    def _hide_histogram(self, tree: Any) -> None:
        for node in np.flatnonzero(tree.nodes["is_categorical"]):
            words = tree.raw_left_cat_bitsets[tree.nodes["bitset_idx"][node]]
            categories = [i for i in range(32 * len(words)) if words[i // 32] >> i % 32 & 1]
            tree.nodes["num_threshold"][node] = self._mark(categories, to_true=True)

    def restore(self, model: onnx.ModelProto) -> None:
        """Writes each as a chain of tests for equality with one true branch, as LightGBM's converter does."""
        for ensemble in _ensembles(model) if self._sets else []:
            lists = {a.name: a for a in ensemble.attribute if a.name.startswith("nodes_")}
            columns = {name.removeprefix("nodes_"): onnx.helper.get_attribute_value(a) for name, a in lists.items()}
            nodes = [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]
            counts = np.bincount(columns["treeids"]).tolist()
            for node in [node for node in nodes if node["values"] <= _FIRST * _MARK]:
                categories, to_true = self._sets[round(node["values"] / _MARK) - _FIRST]
                inside, outside = node["truenodeids"], node["falsenodeids"]
                if not to_true:
                    inside, outside = outside, inside
                    node["missing_value_tracks_true"] ^= 1
                first, *others = categories or [-1]
                node.update(modes=b"BRANCH_EQ", values=float(first), truenodeids=inside, falsenodeids=outside)
                last = node
                for category in others:
                    nodes.append(last | {"values": float(category), "nodeids": counts[node["treeids"]]})
                    last["falsenodeids"], last = nodes[-1]["nodeids"], nodes[-1]
                    counts[node["treeids"]] += 1
            nodes.sort(key=lambda node: node["treeids"])
            for name, attribute in lists.items():
                attribute.CopyFrom(onnx.helper.make_attribute(name, [n[name.removeprefix("nodes_")] for n in nodes]))


def _ensembles(model: onnx.ModelProto) -> list[onnx.NodeProto]:
    return [node for node in model.graph.node if node.op_type.startswith("TreeEnsemble")]
