"""A category that only a team's model knows must not lower its score in silence, nor have a sound model refused."""

from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest
from sklearn.impute import SimpleImputer
from test_published_figures import catboost, challenge, encoding_habits

import tallyboard
from tallyboard import _agreement
from tallyboard.convert import Fitted

pytestmark = pytest.mark.filterwarnings("ignore::tallyboard.TallyboardWarning")

CODES = [f"C{100 + i}.{i % 9 + 1}" for i in range(100)]
EFFECTS = np.random.default_rng(0).choice([-1, 1], len(CODES))


def drawn(records: int, seed: int) -> pd.DataFrame:
    """The last 20 codes are rare, the first is the commonest value, and a gap raises the risk."""
    random, shares = np.random.default_rng(seed), np.repeat([20, 1, 0.1], [1, 79, 20])
    codes, x = random.choice(len(CODES), records, p=shares / shares.sum()), random.normal(size=records).round(2)
    is_gap = random.random(records) < 0.12
    margin = x + np.where(is_gap, 2, np.where(codes == 0, -3, EFFECTS[codes]))
    label = (random.random(records) < 1 / (1 + np.exp(-margin))).astype(int)
    return pd.DataFrame({"x0": x, "habit": pd.Series(np.array(CODES)[codes]).mask(is_gap), "label": label})


@pytest.fixture(scope="module")
def team(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Any]:
    folder: Path = tmp_path_factory.mktemp("codes")
    with challenge(folder, drawn(4000, 1), f"columns.habit = {{ categories = {CODES}, missing = true }}\n") as up:
        yield up.teams[0]


def fitted_on(words: dict[str, str], gap: Any = np.nan, others: tuple[str, ...] = (), imputer: Any = None) -> Any:
    own = drawn(20000, 2)
    own["habit"] = own.habit.replace(words).fillna(gap)
    own.loc[: 20 * len(others) - 1, "habit"] = np.repeat(others, 20)
    return encoding_habits(*filter(None, [imputer])).fit(own.drop(columns="label"), own.label)


@pytest.mark.parametrize(
    ("how", "refusal"),
    [
        ({"words": {}, "gap": "no data", "others": ("unknown",)}, "'no data', which may be its word for a gap"),  # F420
        ({"words": {CODES[0]: "unknown"}}, "'unknown', which may be its word for 'C100.1'"),
        ({"words": {CODES[0]: "unknown"}, "gap": "no data"}, "may be its word for"),
        ({"words": {}, "gap": "missing", "imputer": SimpleImputer(strategy="most_frequent")}, "for a gap"),  # F421
        ({"words": {code: code.replace(".", "") for code in CODES[70:]}}, "Spell them"),  # F422
        ({"words": {code: f"code {code[:4]}" for code in CODES[1:41]}}, "Spell them"),
    ],
)
def test_a_lost_word_is_refused(team: Any, how: dict[str, Any], refusal: str) -> None:
    with pytest.raises(tallyboard.ConversionError, match=refusal):
        team.check(fitted_on(**how))


@pytest.mark.parametrize(
    "how",
    [
        {"gap": "unknown", "others": ("vapes",)},
        {"gap": "missing", "others": ("unknown",)},
        {"imputer": SimpleImputer(strategy="constant", fill_value="no data"), "others": ("vapes",)},
    ],
)
def test_a_word_that_is_understood_passes(team: Any, how: dict[str, Any]) -> None:
    assert team.check(fitted_on({}, **how)) is not None


@pytest.mark.parametrize(
    ("gap", "other", "is_refused"),
    [("no data", "unknown", True), ("unknown", None, False), ("missing", "unknown", False)],
)
def test_catboost_takes_no_usual_word_for_its_gaps_if_another_may_be(
    team: Any, gap: str, other: str | None, is_refused: bool
) -> None:
    """F420"""
    own, model = drawn(20000, 2), catboost(cat_features=["habit"], thread_count=1)
    own["habit"] = own.habit.fillna(gap)
    if other:
        own.loc[:499, "habit"] = other
    model.fit(own.drop(columns="label"), own.label)
    with pytest.raises(tallyboard.ConversionError, match="word for a gap") if is_refused else nullcontext():
        team.check(model)


def test_many_other_codes_cost_one_prediction_each_and_no_refusal_by_chance(team: Any, monkeypatch: Any) -> None:
    """F423"""
    others = tuple(f"own {i}" for i in range(50))
    terms = team.challenge()
    fitted = Fitted(fitted_on(dict.fromkeys(CODES[80:], CODES[1]), others=others), terms)
    monkeypatch.setattr(fitted, "predict", predict := Mock(wraps=fitted.predict))
    for seed in range(10):
        sample = drawn(200, seed)
        sample["label"] = np.array(terms.targets[0].classes)[sample.label]
        _agreement._require_no_lost_word(fitted, terms, [sample])
        assert predict.call_count <= (seed + 1) * (len(others) + 1)
    assert predict.called


@pytest.mark.xfail(reason="F653")
def test_a_sound_model_is_not_refused_for_a_few_records_of_one_code(team: Any) -> None:
    terms, sample, others = team.challenge(), drawn(200, 16), tuple(f"own {i}" for i in range(50))
    sample["label"] = np.array(terms.targets[0].classes)[sample.label]
    fitted = Fitted(fitted_on(dict.fromkeys(CODES[80:], CODES[1]), others=others), terms)
    _agreement._require_no_lost_word(fitted, terms, [sample])


@pytest.mark.xfail(reason="F580")
def test_many_misspelt_codes_are_refused_beside_a_small_sample(team: Any) -> None:
    terms, sample = team.challenge(), drawn(100, 0)
    sample["label"] = np.array(terms.targets[0].classes)[sample.label]
    fitted = Fitted(fitted_on({code: f"code {code[:4]}" for code in CODES[1:41]}), terms)
    with pytest.raises(tallyboard.ConversionError):
        _agreement._require_no_lost_word(fitted, terms, [sample])
