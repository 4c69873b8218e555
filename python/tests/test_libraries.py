"""The published counts are those of each library's own predictions."""

import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import joblib
import lightgbm
import numpy as np
import pandas as pd
import pytest
import xgboost
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import make_column_transformer
from sklearn.ensemble import (
    AdaBoostClassifier,
    HistGradientBoostingClassifier,
    RandomForestClassifier,
    VotingClassifier,
)
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LinearRegression, LogisticRegression
from sklearn.model_selection import GridSearchCV
from sklearn.neighbors import KNeighborsClassifier
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import FunctionTransformer, OneHotEncoder, StandardScaler
from sklearn.svm import LinearSVC
from sklearn.tree import DecisionTreeClassifier

import tallyboard

from consortium import Consortium, patients

FEATURES = ["age", "ward", "creatinine", "heart rate"]
SOME = ["creatinine", "ward", "age"]


def by_column() -> Any:
    return make_column_transformer(
        (StandardScaler(), ["age", "heart rate"]),
        (OneHotEncoder(handle_unknown="ignore"), ["ward"]),
        sparse_threshold=0,
    )


def xgb() -> Any:
    return xgboost.XGBClassifier(n_estimators=20, n_jobs=1)


def lgb() -> Any:
    return lightgbm.LGBMClassifier(n_estimators=30, n_jobs=1, verbose=-1)


def voting() -> Any:
    return VotingClassifier([("a", LogisticRegression()), ("b", lgb())], voting="soft", flatten_transform=False)


# How to make each, the columns that it is fitted on (None for a 32-bit array), and whether its labels are names.
ESTIMATORS: dict[str, tuple[Callable[[], Any], list[str] | None, bool]] = {
    "logistic": (LogisticRegression, FEATURES, False),
    "network": (
        lambda: make_pipeline(SimpleImputer(), StandardScaler(), MLPClassifier([8], random_state=0)),
        SOME,
        True,
    ),
    "columns by name": (lambda: make_pipeline(by_column(), LogisticRegression()), FEATURES[::-1], True),
    "forest with tied votes": (lambda: RandomForestClassifier(20, random_state=0), None, False),
    "forest with names": (lambda: RandomForestClassifier(20, random_state=0), SOME, True),
    "histogram boosting": (lambda: HistGradientBoostingClassifier(max_iter=30), None, False),
    "search": (lambda: GridSearchCV(DecisionTreeClassifier(random_state=0), {"max_depth": [2, 4]}), SOME, False),
    "calibrated": (lambda: CalibratedClassifierCV(LinearSVC(), cv=2), SOME, True),
    "AdaBoost": (lambda: AdaBoostClassifier(DecisionTreeClassifier(max_depth=2), random_state=0), SOME, True),
    "voting": (voting, SOME, True),
    "xgboost": (xgb, FEATURES, False),
    "xgboost in a pipeline": (lambda: make_pipeline(SimpleImputer(), xgb()), SOME, False),
    "lightgbm": (lgb, FEATURES, True),
    "lightgbm in a pipeline": (lambda: make_pipeline(SimpleImputer(), lgb()), None, False),
}


@pytest.fixture(params=["two", "three"])
def up(request: pytest.FixtureRequest) -> Any:
    return request.getfixturevalue(request.param)


def expect_counts(up: Consortium, model: Any, predicted: Any, risks: Any, **stated: Any) -> None:
    score = up.teams[0].submit(
        model, sample=up.sample, progress=None, classes=up.teams[0].challenge().classes, **stated
    )
    assert score.matrix.to_numpy().tolist() == up.matrix(predicted)
    if score.histogram is not None:
        # Each record is in its risk's bin, or within rounding of that bin's edge.
        for label, published in enumerate(score.histogram.to_numpy().cumsum(axis=1)):
            ordered, edges = np.sort(risks[up.records.label == label]), score.histogram.columns.to_numpy()
            assert (ordered.searchsorted(edges - 1e-5) <= published).all()
            assert (published <= ordered.searchsorted(edges + 1e-5)).all()


@pytest.mark.parametrize("kind", ESTIMATORS)
def test_estimator(up: Consortium, kind: str) -> None:
    make, columns, named = ESTIMATORS[kind]
    classes = up.teams[0].challenge().classes
    training = patients(500, len(classes), 2)
    labels = np.array(classes) if named else np.arange(len(classes))

    def given(table: pd.DataFrame) -> Any:
        return table[columns] if columns else table[FEATURES].to_numpy("float32")

    model = make().fit(given(training), labels[training.label])
    predicted = [labels.tolist().index(label) for label in model.predict(given(up.records))]
    risks = model.predict_proba(given(up.records))[:, list(model.classes_).index(labels[1])]
    expect_counts(up, model, predicted, risks, features=None if columns else FEATURES)


@pytest.mark.parametrize("library", ["xgboost", "lightgbm"])
def test_booster_that_stopped_early(up: Consortium, library: str) -> None:
    classes = up.records.label.nunique()
    training, held_out = patients(500, classes, 3), patients(200, classes, 4)
    settings: dict[str, Any] = {"nthread": 1} | ({"num_class": classes} if classes > 2 else {})
    if library == "xgboost":
        settings["objective"] = "multi:softprob" if classes > 2 else "binary:logistic"
        fit, check = (xgboost.DMatrix(table[SOME], table.label) for table in (training, held_out))
        booster = xgboost.train(settings, fit, 50, evals=[(check, "")], early_stopping_rounds=3, verbose_eval=False)
        risks = booster.predict(xgboost.DMatrix(up.records[SOME]))
    else:
        settings |= {"objective": "multiclass" if classes > 2 else "binary", "early_stopping_round": 3, "verbose": -1}
        fit, check = (lightgbm.Dataset(table[SOME].astype("float32"), table.label) for table in (training, held_out))
        booster = lightgbm.train(settings, fit, 50, valid_sets=[check])
        risks = booster.predict(up.records[SOME].astype("float32"))
    iterations = "all" if library == "xgboost" else None
    expect_counts(up, booster, risks.argmax(axis=1) if classes > 2 else risks > 0.5, risks, iterations=iterations)


def test_a_model_converts_to_the_same_bytes_in_another_process(two: Consortium, tmp_path: Path) -> None:
    training, challenge = patients(500, 2, 2), two.teams[0].challenge()
    models = [
        make().fit(training[FEATURES], training.label) for make in (xgb, voting, ESTIMATORS["columns by name"][0])
    ]
    joblib.dump((models, challenge), "models")
    script = "print([tallyboard.to_onnx(each, challenge, classes=challenge.classes) for each in models])"
    script = f"import joblib, tallyboard; models, challenge = joblib.load('models'); {script}"
    again = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert again.strip() == str([tallyboard.to_onnx(each, challenge, classes=challenge.classes) for each in models])
    assert models[0].get_booster().feature_names == FEATURES, "the caller's model was changed"


@pytest.mark.usefixtures("one_day")
def test_what_cannot_be_converted_takes_no_quota(three: Consortium, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tallyboard._boosters._split_rounds", lambda booster: None)
    training, team = patients(500, 3, 2), three.teams[1]
    x, y, classes = training[FEATURES], training.label, ["low", "medium", "high"]
    for model, words in [
        (42, "no model"),
        (LogisticRegression(), "call fit"),
        (LinearRegression().fit(x, y), "give a classifier"),
        (LogisticRegression().fit(x.to_numpy()[:, :3], y), "takes 3 features, but trial has the 4"),
        (LogisticRegression().fit(x.rename(columns={"age": "years"}), y), "takes years"),
        (LogisticRegression().fit(x, y > 0), "each of the model's 2 classes, and label has low, medium, high"),
        (make_pipeline(FunctionTransformer(np.abs), LogisticRegression()).fit(x, y), "export it to ONNX yourself"),
        # With its rounds left as they are, onnxmltools converts this one without complaint, and wrongly.
        (xgboost.XGBRFClassifier(n_estimators=10, n_jobs=1).fit(x, y), "predicts another class"),
    ]:
        with pytest.raises(tallyboard.ConversionError, match=words):
            team.submit(model, classes=classes, force=True)
    with pytest.raises(tallyboard.BadModel):
        team.submit(KNeighborsClassifier().fit(x, y), classes=classes, sample=three.sample)
    assert (
        team.submit(LogisticRegression().fit(x, y), classes=classes, sample=three.sample, wait=False).quota_left == 19
    )
