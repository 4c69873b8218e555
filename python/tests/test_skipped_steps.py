"""A search over a pipeline's steps leaves "passthrough" or None in place of those that it does without."""

from collections.abc import Iterator
from typing import Any

import pandas as pd
import pytest
from lightgbm import LGBMClassifier
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import make_column_transformer
from sklearn.ensemble import VotingClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from sklearn.model_selection import GridSearchCV
from sklearn.pipeline import make_pipeline, make_union
from sklearn.preprocessing import FunctionTransformer, MinMaxScaler, OneHotEncoder, StandardScaler
from sklearn.tree import DecisionTreeClassifier

import tallyboard

from consortium import Consortium, patients, running

WARDS = 'columns.ward = { categories = ["0", "1", "2", "3"] }\n'


@pytest.fixture(scope="module", params=["", WARDS], ids=["numbers", "categories"])
def world(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Consortium]:
    records = patients(600, 2, 1).astype({"ward": int})
    with running(tmp_path_factory.mktemp("skipped"), records, ["no", "yes"], request.param) as up:
        yield up


def models(skip: Any) -> dict[str, Any]:
    scale, line, tree = StandardScaler(), LogisticRegression(), DecisionTreeClassifier(max_depth=3, random_state=0)
    encode = OneHotEncoder(handle_unknown="ignore")
    branches = (make_pipeline(skip, encode, skip), ["ward"]), (make_pipeline(scale, skip), ["age"])
    return {
        "between": make_pipeline(scale, skip, line),
        "first": make_pipeline(skip, scale, line),
        "only": make_pipeline(skip, LGBMClassifier(n_estimators=5, n_jobs=1, verbose=-1)),
        "within": make_pipeline(make_pipeline(scale, skip), make_pipeline(skip, tree)),
        "in branches": make_pipeline(make_column_transformer(*branches, (make_pipeline(skip), ["creatinine"])), line),
        "in a vote": VotingClassifier([("a", make_pipeline(scale, skip, line)), ("b", tree)], voting="soft"),
        "before calibration": make_pipeline(scale, skip, CalibratedClassifierCV(line, cv=2)),
        "found": GridSearchCV(make_pipeline(scale, StandardScaler(), line), {"standardscaler-2": [skip]}, cv=2),
    }


@pytest.mark.parametrize("name", models(None))
@pytest.mark.parametrize("skip", ["passthrough", None])
def test_a_skipped_step_changes_nothing(world: Consortium, skip: Any, name: str) -> None:
    """F613"""
    features, labels = world.records.drop(columns="label"), world.records.label
    model = models(skip)[name].fit(features, labels)
    before, exact = repr(model), roc_auc_score(labels, model.predict_proba(features)[:, 1])
    assert world.teams[0].check(model).metrics["auroc"] == pytest.approx(exact, abs=0.003)
    assert repr(model) == before


def nested(skip: Any) -> dict[str, Any]:
    scale, line, nothing = StandardScaler(), LogisticRegression(max_iter=1000), make_pipeline(skip, skip)
    encode = make_column_transformer((OneHotEncoder(handle_unknown="ignore"), ["ward"]), (scale, ["age"]))
    return {
        "empty": make_pipeline(nothing, line),
        "twice empty": make_pipeline(make_pipeline(nothing, skip), scale, line),
        "before branches": make_pipeline(nothing, encode, line),
        "in a union": make_pipeline(make_union(make_pipeline(skip, MinMaxScaler()), scale), line),
        "empty in a union": make_pipeline(make_union(nothing, scale), line),
        "in a vote": VotingClassifier([("a", make_pipeline(nothing, line))], voting="soft"),
        "found": GridSearchCV(make_pipeline(make_pipeline(scale), line), {"pipeline__standardscaler": [skip]}, cv=2),
    }


@pytest.mark.parametrize("name", nested(None))
@pytest.mark.parametrize("skip", ["passthrough", None])
def test_a_skipped_step_hides_no_names(world: Consortium, skip: Any, name: str) -> None:
    """F740"""
    features, labels = world.records.drop(columns="label").iloc[:, ::-1], world.records.label
    model = nested(skip)[name].fit(features, labels)
    exact = roc_auc_score(labels, model.predict_proba(features)[:, 1])
    assert world.teams[0].check(model).metrics["auroc"] == pytest.approx(exact, abs=0.003)


@pytest.mark.filterwarnings("ignore")
def test_a_model_that_may_have_had_names_is_not_fed_by_place(world: Consortium) -> None:
    """F740, F773"""
    features, labels = world.records.drop(columns="label").iloc[:, ::-1], world.records.label
    line = LogisticRegression().fit(features, labels)
    respelt = LogisticRegression().fit(features.rename(columns=str.upper), labels)
    for model in (
        make_pipeline(FunctionTransformer(), line),
        make_pipeline(StandardScaler().fit(features.to_numpy()), line),
        make_pipeline(StandardScaler().fit(features.to_numpy()), respelt),
        make_pipeline(FunctionTransformer(), respelt),
        make_pipeline(make_union(make_pipeline("passthrough")), LogisticRegression()).fit(features, labels),
    ):
        with pytest.raises(tallyboard.ConversionError, match="order of the features is not known"):
            world.teams[0].check(model)


@pytest.mark.filterwarnings("ignore")
def test_parts_that_keep_no_names_are_fed_in_the_stated_order(world: Consortium) -> None:
    """F773"""
    features, labels = world.records.drop(columns="label").iloc[:, ::-1], world.records.label
    for first in (FunctionTransformer(), StandardScaler().fit(features.to_numpy())):
        given = pd.DataFrame(first.transform(features.to_numpy()), columns=features.columns)
        line = LogisticRegression(max_iter=1000).fit(given, labels)
        exact = roc_auc_score(labels, line.predict_proba(given)[:, 1])
        checked = world.teams[0].check(make_pipeline(first, line), features=features.columns.tolist())
        assert checked.metrics["auroc"] == pytest.approx(exact, abs=0.003)
