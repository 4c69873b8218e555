"""Converts CatBoost's models, also those with cat_features, which CatBoost itself cannot export.

Those split on statistics of a few categories together, and of the side of a border that a number is on. Each
statistic so has a finite grid of cases. The model is asked which way its splits go in every case, and the answers
become a column of their own. What is left is a model with only numbers, which CatBoost does export.
"""

import itertools
import json
import math
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import pandas as pd

from tallyboard._graph import Axis, Grid, Source
from tallyboard._samples import as_read, spelling
from tallyboard._words import GAP_WORDS, Hashed, Words
from tallyboard.errors import ConversionError
from tallyboard.results import Challenge

_UNSEEN = "a word that no model has seen"
_MOST_CASES = 50_000
_MIXER = 0x4906BA494954CB65  # a statistic's key is a word's hash times the square of this


def _spellings(category: str, categories: list[str]) -> list[str]:
    """Returns the usual ways in which a frame holds a category: in another case, or as pandas has read it."""
    value = as_read([category])[0]
    words = [category, category.lower(), category.upper(), category.title(), category.capitalize()]
    words += [spelling(value), str(value)]
    return [word for word in dict.fromkeys(words) if word == category or word not in categories]


class Categorical:
    """A fitted model, and the words that it knows a challenge's categories by."""

    def __init__(self, model: Any, features: list[str], challenge: Challenge) -> None:
        self._model, self._features, self._challenge = model, features, challenge
        with tempfile.TemporaryDirectory() as folder:
            model.save_model(f"{folder}/model.json", format="json")
            self._saved = json.loads(Path(folder, "model.json").read_text())
        if "oblivious_trees" not in self._saved:
            raise ConversionError("with cat_features, leave CatBoost's grow_policy at its default")
        info = self._saved["features_info"]
        self._numbers, self._texts = info.get("float_features", []), info["categorical_features"]
        self.words = {self._name(t): [_UNSEEN, *challenge.categories[self._name(t)]] for t in self._texts}
        """By feature, the word for a gap and then that for each category."""

    def _name(self, feature: dict[str, Any]) -> str:
        return self._features[int(feature["flat_feature_index"])]

    def _frame(self, columns: dict[str, Any]) -> pd.DataFrame:
        frame = pd.DataFrame({n: columns.get(n, _UNSEEN if n in self.words else 0.0) for n in self._features})
        return frame.set_axis(self._model.feature_names_, axis=1)

    def known(self, name: str, claimed: list[Any]) -> list[Any]:
        """Returns the claimed words, and those that the model has among the categories' spellings and the gap's.

        It has a word if it keeps its hash, or if that ever takes a record to other leaves than an unseen one does.
        """
        random, categories = np.random.default_rng(0), self._challenge.categories[name]
        others = {n: random.choice(words, 64) for n, words in self.words.items()}
        others |= {self._name(n): random.choice(n["borders"] or [0.0], 64) for n in self._numbers}

        def leaves(word: str) -> Any:
            return self._model.calc_leaf_indexes(self._frame(others | {name: np.full(64, word)}))

        usual = [*GAP_WORDS, *(word for category in categories for word in _spellings(category, categories))]
        stated = [spelling(word) for word in claimed]  # CatBoost hashes a whole number as its digits
        hashes, held, unseen = self._hashes(name, [*usual, *stated]), self._held(name), leaves(_UNSEEN)
        found = [word for word in dict.fromkeys(usual) if hashes[word] in held or (leaves(word) != unseen).any()]
        hidden = [Hashed(_UNSEEN)] if held - set(hashes.values()) else []
        return [*claimed, *(word for word in found if word not in stated), *hidden]

    def take(self, name: str, words: Words) -> Words:
        """Notes a feature's words, and returns them as the text that the model is given."""
        gap, *values = (_UNSEEN if pd.isna(word) else spelling(word) for word in [words.gap, *words.values])
        self.words[name] = [gap, *values]
        return Words(values, gap)

    def _hashes(self, name: str, words: list[str]) -> dict[str, int]:
        """A model keeps no words, but only their hashes, and gives those of a pool when it is saved with one."""
        frame = self._frame({name: words})
        pool = sys.modules["catboost"].Pool(frame, cat_features=self._model.get_cat_feature_indices())
        with tempfile.TemporaryDirectory() as folder:
            self._model.save_model(f"{folder}/model.json", format="json", pool=pool)
            saved = json.loads(Path(folder, "model.json").read_text())
        return {each["value"]: each["hash"] % 2**32 for each in saved["features_info"]["cat_features_hash"]}

    def _held(self, name: str) -> set[int]:
        """Returns the hashes of the words that the model tests a feature for, or has statistics of by themselves."""
        (text,) = (text for text in self._texts if self._name(text) == name)
        held = set(text.get("values", []))
        for key, table in self._saved.get("ctr_data", {}).items():
            if [e.get("cat_feature_index") for e in json.loads(key)["identifier"]] == [text["feature_index"]]:
                keys = {int(each) for each in table["hash_map"][:: table["hash_stride"]]} - {2**64 - 1}
                held |= {each * pow(_MIXER, -2, 2**64) for each in keys}
        return {each % 2**32 for each in held}

    def as_numeric(self) -> tuple[Any, list[str], list[Source]]:
        """Returns a model with no cat_features, the features that it takes first, and its column for each statistic."""
        saved = json.loads(json.dumps(self._saved))
        splits: dict[int, list[tuple[int, int]]] = {}  # by a split's index, each tree and level at which it occurs
        for t, tree in enumerate(saved["oblivious_trees"]):
            for level, split in enumerate(tree["splits"] or []):
                splits.setdefault(split["split_index"], []).append((t, level))
        numbers = [n | {"flat_feature_index": i, "feature_id": ""} for i, n in enumerate(self._numbers)]
        first = index = sum(len(n["borders"] or []) for n in numbers)
        grids: list[Source] = []
        for count, elements in self._statistics():
            used = [splits[i] for i in range(first, first + count) if i in splits]
            first += count
            if not used:
                continue
            grids.append(self._grid(elements, [places[0] for places in used]))
            borders, place = [k + 0.5 for k in range(len(used))], len(numbers)
            column = {"feature_index": place, "flat_feature_index": place, "feature_id": "", "borders": borders}
            numbers.append(column | {"has_nans": False, "nan_value_treatment": "AsIs"})
            for border, places in zip(borders, used, strict=True):
                split = {"split_type": "FloatFeature", "float_feature_index": place, "border": border}
                for t, level in places:
                    saved["oblivious_trees"][t]["splits"][level] = split | {"split_index": index}
                index += 1
        saved["features_info"] = {"float_features": numbers}
        saved.pop("ctr_data", None)
        numeric = type(self._model)()
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "model.json").write_text(json.dumps(saved))
            numeric.load_model(f"{folder}/model.json", format="json")
        return numeric, [self._name(n) for n in self._numbers], grids

    def _statistics(self) -> Iterator[tuple[int, list[dict[str, Any]]]]:
        """Yields, in the order of the splits' indices, how many splits each statistic has, and what it depends on."""
        for text in self._texts:
            for _ in text.get("values", []):  # a test for one category
                yield 1, [{"cat_feature_index": text["feature_index"]}]
        for counter in self._saved["features_info"].get("ctrs", []):
            yield len(counter["borders"]), counter["elements"]

    def _grid(self, elements: list[dict[str, Any]], splits: list[tuple[int, int]]) -> Grid:
        """Counts, in each case, how many of a statistic's splits go right. Their borders rise, so that tells which."""
        axes: list[Axis] = []
        cases: dict[str, list[Any]] = {}
        for index in sorted({e["cat_feature_index"] for e in elements if "cat_feature_index" in e}):
            name = self._name(self._texts[index])
            cases[name] = self.words[name]
            axes.append(Axis(self._challenge.features.index(name), [i - 0.5 for i in range(len(cases[name]) - 1)]))
        for index in sorted({e["float_feature_index"] for e in elements if "float_feature_index" in e}):
            name, gap_is_high = (
                self._name(self._numbers[index]),
                self._numbers[index]["nan_value_treatment"] == "AsTrue",
            )
            borders = sorted({e["border"] for e in elements if e.get("float_feature_index") == index})
            cases[name] = [*borders, math.inf]
            axes.append(Axis(self._challenge.features.index(name), borders, gap_is_high))
        shape = [len(values) for values in cases.values()]
        if math.prod(shape) > _MOST_CASES:
            raise ConversionError(f"{', '.join(cases)} have too many cases together; lower max_ctr_complexity")
        frame = self._frame(dict(zip(cases, zip(*itertools.product(*cases.values()), strict=True), strict=True)))
        right = [self._model.calc_leaf_indexes(frame, t, t + 1).ravel() >> level & 1 for t, level in splits]
        return Grid(axes, np.sum(right, axis=0).reshape(shape))


def parse(scope: Any, model: Any, inputs: Any, custom_parsers: Any = None) -> Any:
    """Declares a classifier's outputs. skl2onnx does that only for one that descends from scikit-learn's."""
    from skl2onnx import get_model_alias
    from skl2onnx.common.data_types import FloatTensorType, Int64TensorType

    operator = scope.declare_local_operator(get_model_alias(type(model)), model)
    operator.inputs = inputs
    operator.outputs.append(scope.declare_local_variable("label", Int64TensorType()))
    operator.outputs.append(scope.declare_local_variable("probabilities", FloatTensorType()))
    return operator.outputs


def convert(scope: Any, operator: Any, container: Any) -> None:
    """Copies the trees from CatBoost's own export."""
    model = operator.raw_operator
    for setting, unusable in ("grow_policy", ["Depthwise", "Lossguide"]), ("loss_function", ["MultiClassOneVsAll"]):
        if (value := model.get_all_params().get(setting)) in unusable:
            raise ConversionError(f"a file cannot follow CatBoost's {setting}={value!r}; fit it without that")
    with tempfile.TemporaryDirectory() as folder:
        path = str(Path(folder, "model.onnx"))
        model.save_model(path, format="onnx")
        trees = next(node for node in onnx.load(path).graph.node if node.op_type.startswith("TreeEnsemble"))
    attributes = {a.name: onnx.helper.get_attribute_value(a) for a in trees.attribute if "classlabels" not in a.name}
    if trees.op_type == "TreeEnsembleClassifier":
        attributes["classlabels_int64s"] = list(range(len(model.classes_)))
        if len(model.classes_) == 2:
            _as_log_odds(attributes, model.get_scale_and_bias()[1])
    name = scope.get_unique_operator_name("CatBoost")
    inputs, outputs = operator.input_full_names, operator.output_full_names
    container.add_node(trees.op_type, inputs, outputs, op_domain=trees.domain, name=name, **attributes)


def _as_log_odds(attributes: dict[str, Any], bias: Any) -> None:
    """Has each leaf give the second class the log odds, and the first their opposite, with the bias in the first tree.

    The runtime has rules of its own for the base values of two classes, and for their label under a softmax.
    """
    weights = np.reshape(attributes["class_weights"], (-1, 2))
    are_two_sums = attributes["post_transform"] == b"SOFTMAX"
    odds = weights[:, 1] - weights[:, 0] if are_two_sums else weights[:, 1]
    odds += (np.array(attributes["class_treeids"][::2]) == 0) * (np.diff(bias).sum() if np.size(bias) == 2 else bias)
    attributes.pop("base_values", None)
    attributes.update(class_weights=np.column_stack([-odds, odds]).ravel().tolist(), post_transform="LOGISTIC")
