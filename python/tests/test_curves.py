"""Splines, interactions, logarithms and isotonic calibration are proved, on a challenge's default scales."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from lightgbm import LGBMClassifier
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingClassifier, RandomForestClassifier
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import (
    FunctionTransformer,
    OneHotEncoder,
    PolynomialFeatures,
    SplineTransformer,
    StandardScaler,
)
from sklearn.svm import LinearSVC

import tallyboard

from consortium import Consortium, patients, running

NUMBERS = ["age", "creatinine", "heart rate"]


def linear(*steps: Any) -> Any:
    return make_pipeline(*steps, LogisticRegression(max_iter=2000))


def isotonic(model: Any, **settings: Any) -> Any:
    return CalibratedClassifierCV(model, method="isotonic", **settings)


def log1p() -> Any:
    return FunctionTransformer(np.log1p)


MODELS: dict[str, Callable[[], Any]] = {
    "splines": lambda: linear(SplineTransformer()),
    "splines at quantiles, with straight ends": lambda: linear(
        make_column_transformer(
            (SplineTransformer(4, 2, knots="quantile", extrapolation="linear", include_bias=False), NUMBERS)
        )
    ),
    "interactions of scaled features": lambda: linear(StandardScaler(), PolynomialFeatures(interaction_only=True)),
    "squares and interactions, then scaled": lambda: linear(PolynomialFeatures(), StandardScaler()),
    "interactions of splines": lambda: linear(SplineTransformer(3), PolynomialFeatures(interaction_only=True)),
    "log1p": lambda: linear(log1p(), StandardScaler()),
    "a root": lambda: linear(FunctionTransformer(np.sqrt), StandardScaler()),
    "trees on log1p": lambda: make_pipeline(log1p(), RandomForestClassifier(10, max_depth=4, random_state=0)),
    "isotonic": lambda: make_pipeline(StandardScaler(), isotonic(LogisticRegression())),
    "one isotonic curve": lambda: make_pipeline(StandardScaler(), isotonic(LinearSVC(), ensemble=False)),
    "an isotonic forest": lambda: isotonic(RandomForestClassifier(10, max_depth=4, random_state=0), cv=3),
    "isotonic boosting": lambda: isotonic(HistGradientBoostingClassifier(max_iter=10), cv=2),
    "isotonic LightGBM": lambda: isotonic(LGBMClassifier(n_estimators=10, n_jobs=1, verbose=-1), cv=2),
    "an isotonic pipeline": lambda: isotonic(make_pipeline(StandardScaler(), LinearSVC()), cv=2),
    "a temperature": lambda: CalibratedClassifierCV(linear(StandardScaler()), method="temperature", cv=2),
    "all together": lambda: make_pipeline(
        make_column_transformer(
            (SplineTransformer(3), ["age"]),
            (log1p(), ["creatinine"]),
            (OneHotEncoder(handle_unknown="ignore"), ["ward"]),
        ),
        PolynomialFeatures(interaction_only=True),
        isotonic(LogisticRegression(max_iter=2000), cv=2),
    ),
}


@pytest.fixture(scope="module")
def ward(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    with running(tmp_path_factory.mktemp("curves"), patients(4000, 2, seed=5).abs(), ["no", "yes"], "") as up:
        yield up


def require_proved(up: Consortium, model: Any) -> None:
    features = up.records.drop(columns="label")
    model.fit(features[:1500], up.records.label[:1500])
    score = up.teams[0].submit(model)
    assert score.inference_proved and score.inference_checked
    moved = np.abs(score.matrix.to_numpy() - up.matrix(model.predict(features))).sum() / 2
    assert moved <= len(features) / 1000


@pytest.mark.parametrize("name", MODELS)
def test_a_clinical_model_is_proved_as_it_predicts(ward: Consortium, name: str) -> None:
    require_proved(ward, MODELS[name]())


def test_a_logarithm_may_come_before_or_after_an_imputer(tmp_path: Path) -> None:
    records = patients(3000, 2, seed=6).abs()
    records.loc[::7, "creatinine"] = np.nan
    with running(tmp_path, records, ["no", "yes"], "columns.creatinine = { missing = true }") as up:
        require_proved(up, linear(log1p(), SimpleImputer(), StandardScaler()))
        require_proved(up, linear(SimpleImputer(), log1p(), StandardScaler(), PolynomialFeatures()))


@pytest.mark.parametrize(
    ("step", "advice"),
    [(FunctionTransformer(np.sin), "only np.log1p"), (SplineTransformer(extrapolation="periodic"), "extrapolation")],
)
def test_other_curves_are_refused_by_name(ward: Consortium, step: Any, advice: str) -> None:
    model = linear(step).fit(ward.records.drop(columns="label"), ward.records.label)
    with pytest.raises(tallyboard.ConversionError, match=advice):
        ward.teams[0].submit(model)
