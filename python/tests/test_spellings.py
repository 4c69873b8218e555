"""Files and fitted models that spell the challenge's names in their own way give the clean file's values."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from lightgbm import LGBMClassifier
from sklearn.compose import make_column_transformer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler

import tallyboard

from consortium import Consortium, patients, running

WARDS = ["surgical", "medical", "réanimation", "day care"]


def shouted(records: pd.DataFrame) -> pd.DataFrame:
    return records.assign(ward=records.ward.str.upper() + " ", label=records.label.str.title()).rename(
        columns=str.upper
    )


@pytest.fixture(scope="module")
def up(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    folder, records = tmp_path_factory.mktemp("spellings"), patients(1500, 2, 1)
    records["ward"] = np.array(WARDS)[records.ward.astype(int)]
    sample = shouted(records.assign(label=np.array(["well", "ill"])[records.label]))
    sample.to_csv(folder / "sample.csv", sep=";", decimal=",", encoding="utf-16", index=False)
    with running(folder, records, ["well", "ill"], f'sample = "sample.csv"\ncolumns.ward.categories = {WARDS}\n') as up:
        yield up


def linear(records: pd.DataFrame) -> Any:
    steps = make_column_transformer((OneHotEncoder(handle_unknown="ignore"), ["WARD"]), remainder=StandardScaler())
    return make_pipeline(steps, LogisticRegression()).fit(records.drop(columns="LABEL"), records.LABEL)


def test_the_sample_has_the_values_that_the_program_reads(up: Consortium) -> None:
    pd.testing.assert_frame_equal(up.teams[0].sample(), up.sample, check_exact=True)


@pytest.mark.parametrize("kind", ["linear", "trees"])
def test_a_model_keeps_its_predictions_under_the_challenges_spelling(up: Consortium, kind: str) -> None:
    team, own = up.teams[0], shouted(up.sample).astype({"WARD": "category"})
    features = own.drop(columns="LABEL")
    model = (
        linear(own)
        if kind == "linear"
        else LGBMClassifier(n_estimators=9, n_jobs=1, verbose=-1).fit(features, own.LABEL)
    )
    own.to_csv("own.csv", sep="\t")
    for sample in own, Path("own.csv"):
        team.check(model, sample=sample)
    scored = team._predict(tallyboard.to_onnx(model, team.challenge()), team.challenge(), up.sample)
    np.testing.assert_allclose(scored["label"], model.predict_proba(features)[:, 0], atol=1e-5)


def test_a_model_that_tells_two_spellings_apart_is_refused(up: Consortium) -> None:
    own = shouted(up.sample)
    own.loc[:200, "WARD"] = up.sample.ward
    with pytest.raises(tallyboard.ConversionError, match="give them one spelling"):
        up.teams[0].check(linear(own))
