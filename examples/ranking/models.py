"""Sixty teams' models for a table, each fitted to 40% to 100% of its public sample, and their exact figures."""

from collections.abc import Iterator
from itertools import count, islice
from typing import Any

import numpy as np
import pandas as pd
from catboost import CatBoostClassifier
from lightgbm import LGBMClassifier, LGBMRegressor
from sklearn import ensemble
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.metrics import roc_auc_score
from sklearn.neural_network import MLPClassifier, MLPRegressor
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, OrdinalEncoder, SplineTransformer, StandardScaler
from sklearn.tree import DecisionTreeClassifier
from sksurv.linear_model import CoxPHSurvivalAnalysis
from sksurv.metrics import concordance_index_censored
from sksurv.util import Surv
from xgboost import XGBClassifier, XGBRegressor

from tables import Table

TEAMS, SHARES = 60, [1, 0.85, 0.7, 0.6, 0.5]


def prepared(table: Table, model: Any, splines: bool = False, ordinal: bool = False) -> Any:
    text = list(table.categories)
    smooth = [name for name in table.features if splines and name not in text and table.public[name].nunique() > 12]
    others = [name for name in table.features if name not in text + smooth]
    coded = OneHotEncoder(handle_unknown="ignore", sparse_output=False)
    steps = [
        (make_pipeline(OrdinalEncoder(categories=[*table.categories.values()]), StandardScaler()), text)
        if ordinal
        else (coded, text),
        (make_pipeline(SimpleImputer(strategy="median"), StandardScaler()), others),
        (make_pipeline(SimpleImputer(strategy="median"), SplineTransformer(n_knots=4)), smooth),
    ]
    return make_pipeline(make_column_transformer(*(step for step in steps if step[1])), model)


def boosting(seed: int) -> dict[str, Any]:
    return {"n_estimators": 250, "learning_rate": 0.02, "random_state": seed, "n_jobs": 1}


def network(seed: int) -> dict[str, Any]:
    return {"batch_size": 64, "learning_rate_init": 3e-3, "max_iter": 15, "alpha": 0.1, "random_state": seed}


def classifiers(table: Table, seed: int) -> dict[str, Any]:
    def logistic() -> Any:
        return LogisticRegression(max_iter=2000)

    def light() -> Any:
        return LGBMClassifier(num_leaves=8, colsample_bytree=0.7, verbose=-1, **boosting(seed))

    def forest() -> Any:
        return ensemble.RandomForestClassifier(200, min_samples_leaf=10, random_state=seed)

    histograms = ensemble.HistGradientBoostingClassifier(max_depth=3, learning_rate=0.05, random_state=seed)
    usual = {
        "logistic": prepared(table, logistic()),
        "splines": prepared(table, logistic(), splines=True),
        "splines, isotonic": prepared(table, CalibratedClassifierCV(logistic(), method="isotonic"), splines=True),
        "forest": prepared(table, forest()),
        "histogram boosting": prepared(table, histograms),
        "LightGBM": light(),
        "LightGBM, sigmoid": prepared(table, CalibratedClassifierCV(light(), method="sigmoid", cv=3)),
        "XGBoost": XGBClassifier(
            max_depth=3, subsample=0.8, enable_categorical=True, **boosting(seed) | {"n_estimators": 300}
        ),
        "CatBoost": CatBoostClassifier(
            iterations=400,
            depth=5,
            learning_rate=0.03,
            cat_features=list(table.categories),
            verbose=0,
            allow_writing_files=False,
            thread_count=1,
            random_seed=seed,
        ),
        "soft vote": prepared(
            table, ensemble.VotingClassifier([("a", logistic()), ("b", light()), ("c", forest())], voting="soft")
        ),
        "stack": prepared(table, ensemble.StackingClassifier([("a", logistic()), ("b", light())], cv=3)),
        "network": prepared(table, MLPClassifier([48, 16], **network(seed)), ordinal=True),
    }
    # With several classes or labels a model has an output for each, and the larger ones cost too much to prove.
    small = ["logistic", "splines", "histogram boosting", "network"]
    return usual if table.kind == "class" else {name: usual[name] for name in small}


def regressors(table: Table, seed: int) -> dict[str, Any]:
    forest = ensemble.RandomForestRegressor(100, min_samples_leaf=20, max_features=0.5, random_state=seed)
    return {
        "ridge": prepared(table, Ridge()),
        "splines": prepared(table, Ridge(), splines=True),
        "forest": prepared(table, forest),
        "LightGBM": prepared(table, LGBMRegressor(num_leaves=8, verbose=-1, **boosting(seed))),
        "XGBoost": prepared(table, XGBRegressor(max_depth=3, subsample=0.8, **boosting(seed))),
        "network": prepared(table, MLPRegressor(hidden_layer_sizes=[48, 16], **network(seed)), ordinal=True),
    }


def hazards(table: Table, seed: int) -> dict[str, Any]:
    return {
        "Cox": prepared(table, CoxPHSurvivalAnalysis(alpha=1)),
        "splines": prepared(table, CoxPHSurvivalAnalysis(alpha=1), splines=True),
        "stumps": prepared(table, XGBRegressor(objective="survival:cox", max_depth=1, **boosting(seed))),
        "XGBoost": prepared(table, XGBRegressor(objective="survival:cox", max_depth=3, **boosting(seed))),
    }


def given(table: Table, rows: pd.DataFrame) -> pd.DataFrame:
    return rows[table.features].astype({name: pd.CategoricalDtype(all_) for name, all_ in table.categories.items()})


def fitted(table: Table) -> Iterator[tuple[str, Any]]:
    """Yields each team's kind of model, and the model. For several labels that is a dict of them."""
    kinds, teams = {"number": regressors, "time": hazards}.get(table.kind, classifiers), count()
    for seed in count():
        for name, model in kinds(table, seed).items():
            rows = table.public.sample(frac=SHARES[seed % len(SHARES)] - seed // 5 / 20, random_state=next(teams))
            x, y = given(table, rows), rows.y
            if table.kind == "labels":
                yield name, {label: kinds(table, seed)[name].fit(x, rows[label]) for label in table.truths}
            elif table.kind == "time" and isinstance(model[-1], XGBRegressor):  # it takes a censored time as negative
                yield name, model.fit(x, y * (2 * rows.y_event - 1))
            else:
                yield name, model.fit(x, Surv.from_arrays(rows.y_event, y) if table.kind == "time" else y)


def field(table: Table) -> list[tuple[str, Any]]:
    return list(islice(fitted(table), TEAMS))


def wild(table: Table, tame: Any, seed: int) -> Any:
    """Returns a model that gives the public sample a tame one's risks, and each other patient 0 or 1 at random.

    Its team knows those patients' features, which is the worst case. It must not lower their weights.
    """
    risks, patients = tame.predict_proba(given(table, table.public))[:, 1].round(1), len(table.private)
    x = given(table, pd.concat([table.public, table.public, table.private]))
    y = np.r_[np.zeros(len(risks)), np.ones(len(risks)), np.random.default_rng(seed).integers(2, size=patients)]
    weights = np.r_[1 - risks, risks, np.ones(patients)]
    tree = DecisionTreeClassifier(min_impurity_decrease=1e-7, random_state=seed)
    return prepared(table, tree).fit(x, y.astype(int), decisiontreeclassifier__sample_weight=weights)


def exact(table: Table, model: Any, rows: pd.DataFrame, figure: str, label: str = "y") -> float:
    """Returns the figure of the team's own model, with no bins, rounding, clipping or noise."""
    if isinstance(model, dict):
        return float(np.mean([exact(table, own, rows, figure, label) for label, own in model.items()]))
    x, y = given(table, rows), rows[label].to_numpy()
    match figure.removeprefix("clipped_"), table.kind:
        case "brier", "classes":
            return float(((model.predict_proba(x) - np.eye(y.max() + 1)[y]) ** 2).sum(axis=1).mean())
        case "brier", _:
            return float(np.mean((model.predict_proba(x)[:, 1] - y) ** 2))
        case "auroc", _:
            return float(roc_auc_score(y, model.predict_proba(x)[:, 1]))
        case "c_index", _:
            return float(concordance_index_censored(rows.y_event == 1, y, model.predict(x))[0])
        case "mae", _:
            return float(np.mean(abs(model.predict(x) - y)))
        case "rmse", _:
            return float(np.mean((model.predict(x) - y) ** 2) ** 0.5)
    raise ValueError(f"this cannot compute {figure}")
