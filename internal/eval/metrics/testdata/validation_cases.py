"""Prints validation_cases.jsonl: tables of risk, with the figures and intervals of statsmodels 0.15 and dcurves 1.1."""

import json

import numpy as np
import pandas as pd
import statsmodels.api as sm
from dcurves import dca
from scipy.special import expit, logit
from statsmodels.stats.weightstats import DescrStatsW


def fitted(y: np.ndarray, x: np.ndarray, family: sm.families.Family, offset: np.ndarray | None = None) -> np.ndarray:
    fit = sm.GLM(y, x, family=family, offset=offset).fit(cov_type="HC0", tol=1e-12)
    return np.r_[fit.params[-1], fit.conf_int()[-1]]


def mean(values: np.ndarray) -> np.ndarray:
    return np.r_[values.mean(), DescrStatsW(values).zconfint_mean()]


random = np.random.default_rng(0)
for records, centre, spread, shift, slope in [(20000, -2, 1.5, 0, 1), (8000, 0, 1, 0.7, 0.6), (60000, -5, 1.2, -0.5, 1.2), (5000, 1.5, 0.8, -1.5, 0.9)]:
    exact = centre + spread * random.normal(size=records)
    y = (random.random(records) < expit(shift + slope * exact)).astype(int)
    edges = np.quantile(expit(exact), np.arange(1, 16) / 16).astype(np.float32)
    bin_of = np.searchsorted(edges, expit(exact))
    risks = np.array([expit(exact)[bin_of == b].mean() for b in range(16)], np.float32)
    risk, ones = risks[bin_of].astype(float), np.ones((records, 1))
    figures = {
        "calibration_slope": fitted(y, sm.add_constant(logit(risk)), sm.families.Binomial()),
        "calibration_intercept": fitted(y, ones, sm.families.Binomial(), logit(risk)),
        "observed_to_expected": np.exp(fitted(y, ones, sm.families.Poisson(), np.log(risk))),
        "prevalence": mean(y),
        "mean_risk": mean(risk),
    }
    at = edges.astype(float)
    curves = dca(pd.DataFrame({"y": y, "risk": risk}), "y", ["risk"], thresholds=at).groupby("model").net_benefit
    model, everyone = curves.get_group("risk").to_numpy(), curves.get_group("all").to_numpy()
    worth = [np.where(y == 1, 1, -t / (1 - t)) for t in at]
    unbinned = {
        "calibration_intercept": fitted(y, ones, sm.families.Binomial(), exact)[0],
        "observed_to_expected": y.sum() / expit(exact).sum(),
        "mean_risk": expit(exact).mean(),
    }
    case = {
        "edges": at, "risks": risks, "histogram": [np.bincount(bin_of[y == label], minlength=16) for label in (0, 1)], "figures": figures, "unbinned": unbinned,
        "benefit": [np.r_[value, mean(w * (risk > t))[1:]] for value, w, t in zip(model, worth, at, strict=True)],
        "gain": [np.r_[value, mean(-w * (risk <= t))[1:]] for value, w, t in zip(model - everyone, worth, at, strict=True)],
    }
    print(json.dumps(case, default=np.ndarray.tolist))
