"""A time to an event, a number and several labels are scored as the reference libraries score them."""

import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import lightgbm
import numpy as np
import pandas as pd
import pytest
import xgboost
from sklearn import ensemble, linear_model, metrics
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.multiclass import OneVsRestClassifier
from sklearn.multioutput import MultiOutputClassifier
from sklearn.neural_network import MLPClassifier, MLPRegressor
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler
from sksurv.ensemble import GradientBoostingSurvivalAnalysis, RandomSurvivalForest
from sksurv.linear_model import CoxnetSurvivalAnalysis, CoxPHSurvivalAnalysis
from sksurv.metrics import concordance_index_censored
from sksurv.util import Surv

import tallyboard
from tallyboard import _program

from consortium import Consortium, running

FEATURES, LABELS, GRADES = ["age", "ward", "lactate"], ["sepsis", "bleed", "fall"], ["low", "medium", "high"]
COLUMNS = 'sample = "sample.csv"\nmissing = true\ncolumns.ward.categories = ["surgical", "medical", "cardiac"]\n'
COLUMNS += "columns.age.missing = false\n"  # lifelines has no imputer, and could not be proved otherwise
TIME = '{ label = "days", event = "died" }'
NUMBER = '{ label = "stay", min = 0, max = 90, unit = "days" }'


def patients(count: int, seed: int) -> pd.DataFrame:
    random = np.random.default_rng(seed)
    age, lactate = random.integers(18, 95, count).astype(float), random.gamma(2, 1, count).round(1)
    ward = random.choice(["surgical", "medical", "cardiac"], count)
    illness = (age - 60) / 25 + (lactate - 2) / 3 + (ward == "cardiac") * 0.7
    death, end = random.exponential(400 * np.exp(-illness)), random.uniform(0, 900, count)
    truths = {
        "days": np.ceil(np.minimum(death, end)),
        "died": death <= end,
        "stay": np.ceil(random.lognormal(1.2 + illness / 3, 0.6)).clip(0, 90),
        "grade": pd.cut(illness + random.normal(0, 1, count), [-99, -0.5, 1, 99], labels=GRADES).astype(str),
        "sepsis": (illness + random.logistic(size=count) > 1).astype(int),
        "bleed": ((ward == "surgical") - age / 40 + random.logistic(size=count) > 0).astype(int),
        "fall": (age / 20 + random.logistic(size=count) > 5).astype(int),
    }
    return pd.DataFrame(
        {"age": age, "ward": ward, "lactate": np.where(random.random(count) < 0.1, np.nan, lactate)} | truths
    )


TRAINING, TEST = patients(1000, 1), patients(2000, 2)
X, SIGNED_DAYS = TRAINING[FEATURES], TRAINING.days.where(TRAINING.died, -TRAINING.days)


def consortium(factory: pytest.TempPathFactory, targets: str) -> Iterator[Consortium]:
    folder = factory.mktemp("outcomes")
    TRAINING.to_csv(folder / "sample.csv", index=False)
    with running(folder, TEST, None, COLUMNS + targets, features=FEATURES) as up:
        yield up


@pytest.fixture(scope="module")
def time(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    yield from consortium(tmp_path_factory, f"targets = [{TIME}]")


@pytest.fixture(scope="module")
def number(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    yield from consortium(tmp_path_factory, f"targets = [{NUMBER}]")


@pytest.fixture(scope="module")
def labels(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    yield from consortium(tmp_path_factory, f'labels = {LABELS}\nclasses = ["0", "1"]')


@pytest.fixture(scope="module")
def mixed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    grade = f'{{ label = "grade", classes = {GRADES}, bins = 32 }}'
    yield from consortium(tmp_path_factory, f"targets = [{grade}, {TIME}, {NUMBER}]")


def encoded(model: Any) -> Any:
    """Trees get no scaler, which would leave records within rounding of their thresholds."""
    is_smooth = any(kind in repr(model) for kind in ("Cox", "MLP", "Ridge", "Poisson", "Logistic"))
    numbers = make_pipeline(SimpleImputer(), StandardScaler()) if is_smooth else SimpleImputer(strategy="median")
    return make_pipeline(
        make_column_transformer((OneHotEncoder(handle_unknown="ignore"), ["ward"]), remainder=numbers), model
    )


def xgb(objective: str) -> Any:
    return xgboost.XGBRegressor(objective=objective, n_estimators=20, max_depth=3, n_jobs=1)


def lgb(objective: str) -> Any:
    return lightgbm.LGBMRegressor(objective=objective, n_estimators=20, n_jobs=1, verbose=-1)


SURVIVAL: dict[str, Callable[[], Any]] = {
    "Cox": lambda: CoxPHSurvivalAnalysis(alpha=0.1),
    "Cox with a lasso": CoxnetSurvivalAnalysis,
    "forest": lambda: RandomSurvivalForest(10, max_depth=4, random_state=0),
    "boosting": lambda: GradientBoostingSurvivalAnalysis(n_estimators=20),
    "xgboost": lambda: xgb("survival:cox"),
}
REGRESSORS: dict[str, Callable[[], Any]] = {
    "ridge": linear_model.Ridge,
    "poisson": linear_model.PoissonRegressor,
    "network": lambda: MLPRegressor(hidden_layer_sizes=[8], random_state=0),
    "forest": lambda: ensemble.RandomForestRegressor(10, max_depth=5, random_state=0),
    "histogram boosting": lambda: ensemble.HistGradientBoostingRegressor(loss="poisson", max_iter=20),
    "xgboost": lambda: xgb("reg:squarederror"),
    "xgboost with a link": lambda: xgb("reg:gamma"),
    "lightgbm": lambda: lgb("l1"),
    "lightgbm with a link": lambda: lgb("poisson"),
}
MULTI_LABEL: dict[str, Callable[[], Any]] = {
    "one for each": lambda: MultiOutputClassifier(lightgbm.LGBMClassifier(n_estimators=10, n_jobs=1, verbose=-1)),
    "one against the rest": lambda: OneVsRestClassifier(linear_model.LogisticRegression()),
    "forest": lambda: ensemble.RandomForestClassifier(10, max_depth=5, random_state=0),
    "network": lambda: MLPClassifier([8], random_state=0),
    "xgboost": lambda: xgboost.XGBClassifier(n_estimators=10, max_depth=3, n_jobs=1),
}


def expect_c_index(figures: Any, risks: Any) -> None:
    exact = concordance_index_censored(TEST.died, TEST.days, risks)[0]
    assert figures.metrics["c_index"] == pytest.approx(exact, abs=0.005)
    assert figures.intervals["c_index"][0] < exact < figures.intervals["c_index"][1]


def expect_errors(figures: Any, predicted: Any) -> None:
    assert figures.metrics["mae"] == pytest.approx(metrics.mean_absolute_error(TEST.stay, predicted), rel=0.02)
    assert figures.metrics["rmse"] == pytest.approx(metrics.root_mean_squared_error(TEST.stay, predicted), rel=0.02)


@pytest.mark.parametrize("kind", SURVIVAL)
def test_survival(time: Consortium, kind: str) -> None:
    truth = SIGNED_DAYS if kind == "xgboost" else Surv.from_dataframe("died", "days", TRAINING)
    model = encoded(SURVIVAL[kind]()).fit(X, truth)
    score = time.teams[0].submit(model, progress=None)
    expect_c_index(score, model.predict(TEST[FEATURES]))
    assert score.inference_checked
    curve = score.tables["days"].curve
    assert curve is not None
    assert curve.groupby("risk", sort=False).survival.mean().is_monotonic_decreasing
    assert score.tables["days"].counts.xs(True, level="event").to_numpy().sum() == TEST.died.sum()


def test_an_accelerated_failure_time_is_turned_into_a_risk(time: Consortium) -> None:
    records = xgboost.DMatrix(X[["age", "lactate"]], label_lower_bound=TRAINING.days)
    records.set_float_info("label_upper_bound", TRAINING.days.where(TRAINING.died, np.inf))
    booster = xgboost.train({"objective": "survival:aft", "max_depth": 2, "nthread": 1}, records, 20)
    score = time.teams[0].submit(booster, progress=None)
    expect_c_index(score, -booster.predict(xgboost.DMatrix(TEST[["age", "lactate"]])))


def test_lifelines(time: Consortium) -> None:
    lifelines = pytest.importorskip("lifelines", reason="it needs an older pandas than the other tests have")
    cox = lifelines.CoxPHFitter().fit(TRAINING[["age", "days", "died"]], "days", "died")
    expect_c_index(time.teams[0].submit(cox, progress=None), cox.predict_partial_hazard(TEST))


@pytest.mark.parametrize("kind", REGRESSORS)
def test_number(number: Consortium, kind: str) -> None:
    model = encoded(REGRESSORS[kind]()).fit(X, TRAINING.stay)
    score = number.teams[0].submit(model, progress=None)
    expect_errors(score, model.predict(TEST[FEATURES]))
    assert score.inference_checked


@pytest.mark.parametrize("kind", MULTI_LABEL)
def test_several_labels(labels: Consortium, kind: str) -> None:
    model = encoded(MULTI_LABEL[kind]()).fit(X, TRAINING[LABELS])
    score, risks = labels.teams[0].submit(model, outputs=LABELS, progress=None), model.predict_proba(TEST[FEATURES])
    risks = np.column_stack([each[:, 1] for each in risks]) if isinstance(risks, list) else risks
    each = metrics.roc_auc_score(TEST[LABELS], risks, average=None)
    assert [score.tables[label].metrics["auroc"] for label in LABELS] == pytest.approx(each, abs=0.002)
    assert score.metrics["auroc"] == pytest.approx(each.mean(), abs=0.002)
    assert score.inference_checked
    roc = score.tables["fall"].curve
    assert roc is not None
    assert metrics.auc(*roc.to_numpy().T) == pytest.approx(score.tables["fall"].metrics["auroc"])


def test_targets_of_every_kind_together(mixed: Consortium) -> None:
    models = {
        "stay": encoded(linear_model.Ridge()).fit(X, TRAINING.stay),
        "days": xgb("survival:cox").fit(X[["lactate", "age"]], SIGNED_DAYS),
        "grade": encoded(linear_model.LogisticRegression()).fit(X, TRAINING.grade),
    }
    team, records = mixed.teams[0], TEST[FEATURES]
    score = team.submit(models, progress=None)
    expect_errors(score, models["stay"].predict(records))
    expect_c_index(score, models["days"].predict(records[["lactate", "age"]]))
    auroc = metrics.roc_auc_score(TEST.grade, models["grade"].predict_proba(records), multi_class="ovr")
    assert score.metrics["auroc"] == pytest.approx(auroc, abs=0.003)
    assert list(score.tables) == ["grade", "grade=low", "grade=medium", "grade=high", "days", "stay"]
    assert team.leaderboard().iloc[0]["auroc of grade=high"] == score.tables["grade=high"].metrics["auroc"]

    check = team.check(models, sample=TEST, bins=score.bins)
    assert check.metrics == score.metrics
    assert check.exact["c_index"] == pytest.approx(
        concordance_index_censored(TEST.died, TEST.days, models["days"].predict(records[["lactate", "age"]]))[0],
        abs=1e-4,
    )
    assert check.exact["mae"] == pytest.approx(
        metrics.mean_absolute_error(TEST.stay, models["stay"].predict(records)), rel=1e-4
    )
    assert check.exact["auroc"] == pytest.approx(auroc, abs=1e-4)


def test_a_model_of_the_wrong_kind_is_refused(number: Consortium, labels: Consortium, mixed: Consortium) -> None:
    classifier = encoded(linear_model.LogisticRegression()).fit(X, TRAINING.sepsis)
    for up, model, advice in [
        (number, classifier, "give a regressor"),
        (labels, classifier, "give a dict with a model for each label"),
        (labels, encoded(MULTI_LABEL["one for each"]()).fit(X, TRAINING[LABELS[:2]]), "the model has 2 targets"),
        (mixed, {"grade": classifier}, "give a model for each of grade, days, stay"),
    ]:
        with pytest.raises(tallyboard.ConversionError, match=advice):
            up.teams[0].submit(model)


def test_a_risk_that_runs_the_wrong_way_is_not_sent(time: Consortium) -> None:
    with pytest.raises(tallyboard.BadModel, match="higher for an earlier event"):
        time.teams[0].submit(encoded(linear_model.Ridge()).fit(X, TRAINING.days))


def test_the_order_of_outputs_must_be_stated(tmp_path: Path) -> None:
    sample = TRAINING[:60]
    terms = COLUMNS.replace('sample = "sample.csv"', "") + f'labels = {LABELS}\nclasses = ["0", "1"]'
    with running(tmp_path, TEST, None, terms, features=FEATURES) as up:
        team = up.teams[0]
        swapped = encoded(MultiOutputClassifier(linear_model.LogisticRegression())).fit(X, TRAINING[LABELS[::-1]])
        for model in swapped, tallyboard.to_onnx(swapped, team.challenge()):
            for records in sample, sample[FEATURES]:
                with pytest.raises((tallyboard.ConversionError, tallyboard.BadModel), match="say so with"):
                    team.submit(model, sample=records)
            with pytest.raises(tallyboard.BadModel, match="would be scored as"):
                team.submit(model, sample=sample, outputs=LABELS[::-1])
        ordered = encoded(MultiOutputClassifier(linear_model.LogisticRegression())).fit(X, TRAINING[LABELS])
        file = tallyboard.to_onnx(ordered, team.challenge())
        team.check(ordered, sample=sample, outputs=LABELS)
        with pytest.raises(tallyboard.BadModel, match="say so with"):
            team.check(file, sample=TRAINING)
        team.submit(file, sample=sample, outputs=LABELS, wait=False)
        each = {label: encoded(linear_model.LogisticRegression()).fit(X, TRAINING[label]) for label in LABELS[::-1]}
        team.check(tallyboard.to_onnx(each, team.challenge()), sample=sample[FEATURES])


def test_the_challenges_sample_shows_a_falsely_stated_order_though_the_team_has_its_own(labels: Consortium) -> None:
    team = labels.teams[0]
    swapped, ordered = (
        tallyboard.to_onnx(
            encoded(MultiOutputClassifier(linear_model.LogisticRegression())).fit(X, TRAINING[order]), team.challenge()
        )
        for order in (["bleed", "sepsis", "fall"], LABELS)
    )
    for sample in X, TRAINING[:12]:
        with pytest.raises(tallyboard.BadModel, match="worse than chance"):
            team.check(swapped, sample=sample, outputs=LABELS)
        with pytest.raises(tallyboard.BadModel, match="worse than chance"):
            team.submit(swapped, sample=sample, outputs=LABELS, wait=False)
    team.check(ordered, sample=X, outputs=LABELS)


def test_the_sample_beside_a_challenges_file_shows_a_falsely_stated_order(labels: Consortium) -> None:
    swapped = TRAINING[["bleed", "sepsis", "fall"]]
    model = encoded(MultiOutputClassifier(linear_model.LogisticRegression())).fit(X, swapped)
    Path("model.onnx").write_bytes(tallyboard.to_onnx(model, labels.teams[0].challenge()))
    TRAINING.to_csv("sample.csv", index=False)
    X.to_csv("own.csv", index=False)
    terms = f'name = "trial"\norganiser_key = "{"00" * 32}"\nnoise = "off"\nfeatures = {FEATURES}\n'
    Path("challenge.toml").write_text(terms + f'labels = {LABELS}\nclasses = ["0", "1"]\n' + COLUMNS)
    flags = ["--challenge=challenge.toml", "--sample=own.csv", "--outputs=" + ",".join(LABELS)]
    check = subprocess.run([_program.find(), "model", "check", "model.onnx", *flags], capture_output=True, check=False)
    assert b"worse than chance" in check.stderr


def test_a_dict_is_taken_though_its_labels_are_too_long_to_name_an_output(tmp_path: Path) -> None:
    labels = [f"finding {i} ".ljust(60, "x") for i in range(18)]
    records = pd.DataFrame({"age": TEST.age} | dict.fromkeys(labels, TEST.sepsis))
    terms = f'labels = {labels}\nclasses = ["0", "1"]\ninference = "off"'
    with running(tmp_path, records, None, terms, features=["age"]) as up:
        model = linear_model.LogisticRegression().fit(records[["age"]], TEST.sepsis)
        up.teams[0].check(dict.fromkeys(labels, model), sample=records)
