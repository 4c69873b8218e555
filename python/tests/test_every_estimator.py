"""Each model of scikit-learn, XGBoost and LightGBM is published as its library predicts, or is not sent.

The suite runs a part. For the rest: make test-estimators
"""

import warnings
from collections.abc import Callable, Iterator
from itertools import cycle
from typing import Any

import numpy as np
import pandas as pd
import pytest
from lightgbm import LGBMClassifier, LGBMRegressor
from sklearn.base import clone, is_classifier
from sklearn.linear_model import LogisticRegression, Ridge, RidgeClassifier, SGDClassifier
from sklearn.metrics import roc_auc_score
from sklearn.multiclass import OneVsOneClassifier, OneVsRestClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import SplineTransformer
from sklearn.svm import SVC, LinearSVC
from sklearn.tree import DecisionTreeClassifier, DecisionTreeRegressor
from sklearn.utils import all_estimators
from xgboost import XGBClassifier, XGBRegressor, XGBRFClassifier, XGBRFRegressor

import tallyboard

from consortium import running

FEATURES = ["age", "platelets", "lactate", "admissions"]
TARGETS = {
    "rare": 'classes = ["0", "1"]',
    "unscaled": 'classes = ["0", "1"]',
    "three": 'classes = ["0", "1", "2"], bins = 64',
    "classes": 'classes = ["0", "1", "2"]',
    "number": "min = 0, max = 40",
    "unscaled number": "min = 0, max = 40",
}


def records(kind: str, count: int, seed: int) -> pd.DataFrame:
    random = np.random.default_rng(seed)
    columns = [random.normal(60, 12, count).round(), random.normal(250_000, 50_000, count).round(-3)]
    columns += [random.lognormal(0.5, 0.5, count).round(1), random.poisson(1, count).astype(float)]
    table, spreads = pd.DataFrame(dict(zip(FEATURES, columns, strict=True))), [12, 50_000, 1, 1]
    illness = (table - [60, 250_000, 2, 1]).to_numpy() / spreads @ [0.6, -0.9, 0.5, 0.3] + random.logistic(size=count)
    cuts = {"rare": [3.8], "unscaled": [1.5]}.get(kind, [-1, 1])
    label = (15 + illness).round(1) if "number" in kind else np.digitize(illness, cuts)
    return (table if "unscaled" in kind else (table / spreads).round(2)).assign(label=label)


def listed(kind: type[Any], first: Any, second: Any) -> Any:
    """Returns one of scikit-learn's estimators, around these if it needs others."""
    needs: list[dict[str, Any]] = [{}, {"estimator": first}, {"estimators": [("a", first), ("b", second)]}]
    for arguments in needs[kind.__name__ == "SelfTrainingClassifier" :]:
        try:
            return kind(**arguments)
        except TypeError:
            continue
    raise TypeError(f"cannot make a {kind}")


def models() -> dict[str, Any]:
    within = {
        "classifier": (LogisticRegression(), DecisionTreeClassifier(max_depth=3, random_state=0)),
        "regressor": (Ridge(), DecisionTreeRegressor(max_depth=3, random_state=0)),
    }
    every = {name: listed(kind, *pair) for sort, pair in within.items() for name, kind in all_estimators(sort)}
    for kind in XGBClassifier, XGBRegressor:
        every[kind.__name__] = kind(n_estimators=20, n_jobs=1)
        every[f"{kind.__name__} dart"] = kind(n_estimators=20, n_jobs=1, booster="dart", rate_drop=0.3)
        every[f"{kind.__name__} forests"] = kind(n_estimators=6, n_jobs=1, num_parallel_tree=3, subsample=0.6)
        every[f"{kind.__name__} gblinear"] = kind(n_estimators=20, n_jobs=1, booster="gblinear")
    for kind in XGBRFClassifier, XGBRFRegressor:
        every[kind.__name__] = kind(n_estimators=10, n_jobs=1)
    for kind in LGBMClassifier, LGBMRegressor:
        for boosting in "gbdt", "dart", "rf":
            bags = {"subsample": 0.7, "subsample_freq": 1}
            every[f"{kind.__name__} {boosting}"] = kind(boosting_type=boosting, n_jobs=1, verbose=-1, **bags)
    return every | {
        "XGBClassifier softmax": XGBClassifier(n_estimators=20, n_jobs=1, objective="multi:softmax"),
        "SVM against the rest": OneVsRestClassifier(LinearSVC()),
        "SVM against each": OneVsOneClassifier(LinearSVC()),
        "SVC linear": SVC(kernel="linear", max_iter=10_000),
        "SGD log": SGDClassifier(loss="log_loss"),
        "linear splines": make_pipeline(SplineTransformer(degree=1, extrapolation="linear"), RidgeClassifier()),
    }


MODELS = models()
# These run in the suite. Each says whether it must be scored.
QUICK = {
    ("rare", "SVM against the rest"): True,
    ("rare", "OneVsOneClassifier"): True,
    ("rare", "linear splines"): True,
    ("rare", "XGBClassifier dart"): True,
    ("rare", "LGBMClassifier rf"): True,
    ("rare", "XGBClassifier gblinear"): True,
    ("rare", "VotingClassifier"): True,
    ("unscaled", "SGDClassifier"): True,
    ("unscaled", "Perceptron"): True,
    ("three", "LinearSVC"): False,
    ("three", "RidgeClassifier"): False,
    ("three", "LogisticRegression"): True,
    ("three", "XGBClassifier dart"): True,
    ("three", "LGBMClassifier rf"): True,
    ("three", "XGBRFClassifier"): True,  # F652
    ("rare", "XGBClassifier forests"): True,  # F652
    ("number", "XGBRegressor dart"): True,
    ("number", "LGBMRegressor rf"): True,
}
CASES = [
    pytest.param(terms, name, id=f"{'-'.join(terms)}-{name}", marks=() if (kind, name) in QUICK else pytest.mark.sweep)
    for kind in TARGETS
    for terms in [(kind, "off"), (kind, "provable")]
    for name, model in MODELS.items()
    if is_classifier(model) != ("number" in kind)
]

World = tuple[str, pd.DataFrame, Callable[[Any], tallyboard.Score]]


@pytest.fixture(scope="module")
def world(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[World]:
    (kind, inference), folder = request.param, tmp_path_factory.mktemp("estimators")
    records(kind, 1000, 2).to_csv(folder / "sample.csv", index=False)
    terms = f'sample = "sample.csv"\ninference = "{inference}"\ntargets = [{{ label = "label", {TARGETS[kind]} }}]\n'
    with running(folder, records(kind, 2000, 1), None, terms, features=FEATURES, teams=4) as up:
        teams = cycle(up.teams)
        yield kind, up.records, lambda model: next(teams).submit(model, progress=None)


@pytest.mark.parametrize(("world", "name"), CASES, indirect=["world"], scope="module")
def test_a_model_is_published_as_it_predicts_or_not_sent(world: World, name: str) -> None:
    (kind, test, submit), model = world, clone(MODELS[name])
    training, x = records(kind, 1500, 3), test[FEATURES]
    model.set_params(**{key: 0 for key in model.get_params() if key.endswith("random_state")})
    warnings.simplefilter("ignore")  # a warning is no refusal
    try:
        predicted = np.ravel(model.fit(training[FEATURES], training.label).predict(x))
    except Exception as error:
        assert (kind, name) not in QUICK
        pytest.skip(f"the library cannot fit it: {error}")
    try:
        score = submit(model)
    except (tallyboard.ConversionError, tallyboard.BadModel) as error:
        assert not QUICK.get((kind, name))
        print("not sent:", error)
        return
    if "number" in kind:
        assert score.metrics["mae"] == pytest.approx(abs(predicted.clip(0, 40) - test.label).mean(), rel=0.005)
        return
    assert score.metrics["accuracy"] == pytest.approx(np.mean(predicted == test.label), abs=0.003)
    if kind == "classes":
        return
    # A risk that has rounded to 0 or 1 may be ranked by its margin.
    methods = [getattr(model, each) for each in ("predict_proba", "decision_function") if hasattr(model, each)]
    outputs = [np.reshape(method(x), (len(x), -1)) for method in methods] or [np.eye(test.label.max() + 1)[predicted]]
    for place in range(3) if kind == "three" else [1]:
        low, high = (score.tables[f"label={place}"] if kind == "three" else score).enclosures["auroc"]
        own = [roc_auc_score(test.label == place, each[:, min(place, each.shape[1] - 1)]) for each in outputs]
        assert any(low - 0.002 <= each <= high + 0.002 for each in own), (own, low, high)
        figure = (score.tables[f"label={place}"] if kind == "three" else score).metrics["auroc"]
        assert any(abs(figure - each) < 0.005 for each in own), (own, figure)
