"""Converts a CatBoost model that has cat_features, which CatBoost itself cannot export.

Such a model splits on statistics of a few categories together, and of the side of a border that a number is on. Each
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
import pandas as pd

from tallyboard import _program
from tallyboard._graph import Axis, Grid, Source
from tallyboard._samples import as_read, spelling
from tallyboard.errors import ConversionError
from tallyboard.results import Challenge

# CatBoost takes no NaN for a category, so its users write some word in each gap.
SURE_GAP_WORDS = ["nan", "missing", "Missing", "MISSING", "NaN", "<NA>", "", "#N/A", "null", "NULL"]
# These can also be a category, or a word for one.
GAP_WORDS = [*SURE_GAP_WORDS, "unknown", "Unknown", "None", "NA", "?", "-1", "N/A", "n/a", "na", "."]
GAP_WORDS += [
    case(word.replace(" ", space))
    for word in ("unknown", "unk", "not recorded", "not known", "not available", "not reported", "missing value")
    for space in " _"
    for case in (str.lower, str.upper, str.title, str.capitalize)
]
GAP_WORDS = list(dict.fromkeys(GAP_WORDS))
_UNSEEN = "a word that no model has seen"
_MOST_CASES = 50_000
_MIXER = 0x4906BA494954CB65  # a statistic's key is a word's hash times the square of this


def _spellings(category: str, categories: list[str]) -> list[str]:
    """Returns the usual ways in which a frame holds a category: in another case, or as pandas has read it."""
    value = as_read(categories)[categories.index(category)]
    words = [category, category.lower(), category.upper(), category.title(), category.capitalize()]
    words += [spelling(value), str(value), *([f"{category}.0"] if category.lstrip("-").isdigit() else [])]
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
        names = [self._name(text) for text in self._texts]
        if numeric := [name for name in names if name not in challenge.categories]:
            raise ConversionError(f"the model takes {numeric[0]} as categories, but in this challenge it is a number")
        self.words = {name: [_UNSEEN, *challenge.categories[name]] for name in names}
        """By feature, the word for a gap and then that for each category."""
        self._gapless: list[str] = []
        self.lacks: dict[str, list[str | None]] = {}
        """By feature, each category, or None for a gap, that the model may know by some word of its own."""
        self.words = {name: self._spelt(name) for name in names}
        if self._gapless:
            listed = ", ".join(self._gapless)
            _program.warn(
                f'the model knows no word for a gap in {listed}. If it was fitted on any, write "missing" there'
            )

    def _name(self, feature: dict[str, Any]) -> str:
        return self._features[int(feature["flat_feature_index"])]

    def _frame(self, columns: dict[str, Any]) -> pd.DataFrame:
        return pd.DataFrame(
            {name: columns.get(name, _UNSEEN if name in self.words else 0.0) for name in self._features}
        )

    def _spelt(self, name: str) -> list[str]:
        """A model knows a word if that ever takes a record to other leaves than an unseen one does."""
        random = np.random.default_rng(0)
        others = {n: random.choice(words, 64) for n, words in self.words.items()}
        others |= {self._name(n): random.choice(n["borders"] or [0.0], 64) for n in self._numbers}
        unseen = self._model.calc_leaf_indexes(self._frame(others | {name: np.full(64, _UNSEEN)}))

        def known(words: list[str]) -> Iterator[str]:
            for word in words:
                if (self._model.calc_leaf_indexes(self._frame(others | {name: np.full(64, word)})) != unseen).any():
                    yield word

        categories = self._challenge.categories[name]
        hashes = self._hashes(name, [*GAP_WORDS, *(word for c in categories for word in _spellings(c, categories))])
        held, spelt, lost = self._held(name), list[str](), list[str]()
        for category in categories:
            words = [w for w in _spellings(category, categories) if hashes[w] in held or list(known([w]))]
            if category in words and name in self._challenge.may_be_missing:
                words = [word for word in words if word == category or word not in GAP_WORDS]
            if len(words) > 1:
                raise ConversionError(
                    f"the model takes {words[0]!r} and {words[1]!r} for different categories of {name}, and "
                    "hospitals take them for one; give them one spelling, and fit it again"
                )
            spelt.append(words[0] if words else category)
            lost += [] if words else [category]
        strangers = held - {hashes[word] for word in [*spelt, *SURE_GAP_WORDS]}
        self.lacks[name] = [*lost] if strangers else []
        if name not in self._challenge.may_be_missing:
            return [_UNSEEN, *spelt]
        gap = next(known([word for word in GAP_WORDS if word not in spelt]), _UNSEEN)
        if gap not in SURE_GAP_WORDS and strangers - {hashes.get(gap)}:
            self.lacks[name].append(None)
        if gap == _UNSEEN and next(known(spelt), None):
            self._gapless.append(name)
        return [gap, *spelt]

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
