"""Prints records, and what scikit-survival and scikit-learn make of them, with a case on each line.

With no argument, the cases are outcome_cases.jsonl: made-up records with so few different values that a table loses nothing.
With the argument "real", they are models fitted to the tables that SurvSet and scikit-learn ship, for make test-outcomes.
"""

import json
import sys
import warnings

import numpy as np
import pandas as pd
from sklearn import datasets, metrics
from sklearn.ensemble import HistGradientBoostingRegressor
from sklearn.linear_model import Ridge
from sksurv.metrics import concordance_index_censored
from sksurv.nonparametric import kaplan_meier_estimator

warnings.simplefilter("ignore")
rng = np.random.default_rng(1)


def case(name, figures, truths, predictions, sample=0, **more):
    """The first `sample` records are for choosing the grid and the bins, and the figures are of the rest."""
    columns = {"truths": truths, "predictions": predictions} | more
    lists = {key: np.asarray(values).tolist() for key, values in columns.items()}
    print(json.dumps({"name": name, "sample": sample, "figures": figures} | lists, separators=(",", ":")))


def survival(name, time, event, risk, sample=0, **more):
    c_index = concordance_index_censored(event[sample:], time[sample:], risk[sample:])[0]
    case(name, {"c_index": c_index}, time, risk, sample, events=event.astype(int), **more)


def number(name, truth, predicted, sample=0):
    y, p = truth[sample:], predicted[sample:]
    if sample:  # to the range that the test gives the target
        p = p.clip(np.floor(truth.min()), np.ceil(1.1 * truth.max()))
    else:  # to the grid of a challenge from version 1
        p = np.floor(p).clip(truth.min(), truth.max())
    figures = {"mae": metrics.mean_absolute_error(y, p), "rmse": metrics.root_mean_squared_error(y, p)}
    if not sample:
        figures |= {"r2": metrics.r2_score(y, p), "mean_error": np.mean(p - y)}
    case(name, figures, truth, predicted, sample)


def made_up():
    for records, censoring in [(12, 0.3), (200, 0), (200, 0.5), (300, 0.9)]:
        risk = rng.integers(0, 6, records)
        time = np.minimum(rng.geometric(0.1 + 0.08 * risk), 9)
        event = rng.random(records) >= censoring
        survival(f"{records} times, {censoring} censored", time, event, risk)
    time, event = rng.integers(1, 10, 150), rng.random(150) < 0.6
    survival("one risk", time, event, np.zeros(150), curve=kaplan_meier_estimator(event, time)[1])
    for records in [5, 200]:
        truth = rng.integers(-3, 9, records)
        number(f"{records} numbers", truth, np.clip(truth + rng.integers(-2, 5, records), -3, 9) + 0.5)
    risks = rng.integers(0, 8, (150, 3)) / 8 + 1 / 16
    labels = (rng.random(risks.shape) < risks ** np.array([1, 2, 4])).astype(int)
    figures = {
        "auroc": metrics.roc_auc_score(labels, risks),
        "average_precision": metrics.average_precision_score(labels, risks),
        "f1": metrics.f1_score(labels, risks > 0.5, average="macro"),
    }
    case("three labels", figures, labels.ravel(), risks.ravel(), labels=3)
    risks = rng.multinomial(5, [0.5, 0.3, 0.2], 150) / 8 + 1 / 8
    classes = np.array([rng.choice(3, p=p) for p in risks])
    figures = {
        "auroc": metrics.roc_auc_score(classes, risks, multi_class="ovr"),
        "accuracy": metrics.accuracy_score(classes, risks.argmax(axis=1)),
    }
    case("three classes", figures, classes, risks.ravel(), classes=3)


def features(table, *without):
    x = pd.get_dummies(table.drop(columns=["pid", "fac_sfdm2", "fac_chapter", *without], errors="ignore")).astype(float)
    x = x.fillna(x.median())
    return ((x - x.mean()) / (x.std() + 1e-9)).to_numpy()


def real():
    from SurvSet.data import SurvLoader
    from xgboost import XGBRegressor

    def load(name):
        return SurvLoader().load_dataset(name)["df"].sample(frac=1, random_state=0)

    studies = "support2 GBSG2 flchain rhc rott2 nwtco Framingham Dialysis UnempDur prostateSurvival smarto dataDIVAT1"
    for name in f"{studies} TRACE Aids2 colon grace acath".split():
        table = load(name)
        x, time, event = features(table, "time", "event"), table.time.to_numpy(float), table.event.to_numpy(bool)
        n = min(len(table) // 3, 2000)
        for kind, settings in {"linear": {"booster": "gblinear", "reg_lambda": 0.01}, "trees": {"max_depth": 3}}.items():
            model = XGBRegressor(objective="survival:cox", learning_rate=0.05, n_jobs=1, **settings)
            model.fit(x[:n], np.where(event, 1, -1)[:n] * (time[:n] + 1e-3))
            survival(f"{name}, {kind}", time, event, model.predict(x), n)
    x, y = datasets.load_diabetes(return_X_y=True)
    tasks = {"diabetes": (20 * x, y)}
    columns = {"support2": "hday crea bili meanbp sps", "flchain": "kappa age", "rhc": "aps1 wtkilo1", "rott2": "nodes"}
    for name, listed in (columns | {"Framingham": "sbp"}).items():
        for column in listed.split():
            table = load(name).dropna(subset=f"num_{column}")
            tasks[f"{name} {column}"] = features(table, f"num_{column}"), table[f"num_{column}"].to_numpy().round(2)
    for name, (x, y) in tasks.items():
        n = min(len(y) // 3, 2000)
        for kind, model in {"linear": Ridge(10), "trees": HistGradientBoostingRegressor(max_iter=60, max_depth=3)}.items():
            number(f"{name}, {kind}", y, model.fit(x[:n], y[:n]).predict(x), n)


real() if sys.argv[1:] == ["real"] else made_up()
