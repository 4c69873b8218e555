"""Validates a model that seven sites run themselves, and holds its report against the figures in the clear.

Usage: study.py FOLDER, which is emptied, and keeps the study's files and its report.
"""

import json
import shutil
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from scipy.optimize import brentq, fsolve
from scipy.special import expit, logit
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import brier_score_loss, recall_score, roc_auc_score

from rehearsal import rehearsal
from tables import vietnam

THRESHOLD = 0.2
# How far bins alone may move a figure. That is the same in every run.
BINS_MAY_MOVE = 0.005
# How far noise may move a count, in the deviations that the score states. One run in a million passes that, at most.
DEVIATIONS = 6.5


def vendors_model(development: pd.DataFrame, features: list[str]) -> Callable[[pd.DataFrame], pd.Series]:
    """Stands for a product whose weights nobody is shown. Tallyboard never gets more of it than its risks."""

    def inputs(people: pd.DataFrame) -> pd.DataFrame:
        return people[features].assign(sex=people.sex == "male")

    trees = HistGradientBoostingClassifier(learning_rate=0.06, max_leaf_nodes=12, random_state=0)
    trees.fit(inputs(development), development.y)
    return lambda people: pd.Series(trees.predict_proba(inputs(people))[:, 1], people.index).round(6)


def write_files(folder: Path) -> pd.DataFrame:
    """Writes the sample, and each site's predictions. Returns those pooled, as nobody in a real study could."""
    survey = vietnam()
    model = vendors_model(survey.public, survey.features)
    model(survey.public[:1000]).to_frame("risk").to_csv(folder / "sample.csv", index=False)
    people = survey.private.assign(risk=model(survey.private), visited=survey.private.y.map({0: "no", 1: "yes"}))
    (folder / "records").mkdir()
    for site, own in people.groupby("site"):
        own[["id", "risk", "visited", "sex"]].to_csv(folder / f"records/{site}.csv", index=False)
    return people


def in_the_clear(people: pd.DataFrame) -> dict[str, float]:
    y, risk, log_odds = people.y, people.risk, logit(people.risk)
    return {
        "auroc": roc_auc_score(y, risk),
        "calibration_slope": LogisticRegression(C=np.inf).fit(log_odds.to_frame(), y).coef_.item(),
        "calibration_intercept": brentq(lambda shift: expit(log_odds + shift).sum() - y.sum(), -5, 5),
        "observed_to_expected": y.sum() / risk.sum(),
        "prevalence": y.mean(),
        "mean_risk": risk.mean(),
        "brier": brier_score_loss(y, risk),
        "sensitivity": recall_score(y, risk > THRESHOLD),
        "specificity": recall_score(y, risk > THRESHOLD, pos_label=0),
    }


def of_counts(counts: np.ndarray, risks: np.ndarray) -> pd.Series:
    """The same figures from a count for each outcome and bin, which noise may have made negative."""
    (negative, positive), both, log_odds = counts, counts.sum(0), logit(risks)

    def misses(line: np.ndarray) -> Any:
        return np.vander(log_odds, 2).T @ (positive - both * expit(np.polyval(line, log_odds)))

    return pd.Series(
        {
            "auroc": positive @ (negative.cumsum() - negative / 2) / positive.sum() / negative.sum(),
            "calibration_slope": fsolve(misses, [1, 0])[0],
            "calibration_intercept": brentq(lambda shift: misses(np.array([1, shift]))[1], -5, 5),
            "observed_to_expected": positive.sum() / (both @ risks),
            "prevalence": positive.sum() / both.sum(),
            "mean_risk": both @ risks / both.sum(),
            "brier": (negative @ risks**2 + positive @ (1 - risks) ** 2) / both.sum(),
            "sensitivity": positive[risks > THRESHOLD].sum() / positive.sum(),
            "specificity": negative[risks <= THRESHOLD].sum() / negative.sum(),
        }
    )


def account_for(shown: pd.Series, group: pd.DataFrame, bins: dict[str, Any], signed: dict[str, Any]) -> None:
    """Splits each figure's error into what bins do and what noise does, and wants nothing left."""
    risks, bin_of = np.array(bins["risks"]), np.searchsorted(bins["edges"], group.risk)
    counts = np.array([np.bincount(bin_of[group.y == y], minlength=len(risks)) for y in (0, 1)])
    by_bins = of_counts(counts, risks) - pd.Series(in_the_clear(group))
    assert (by_bins.abs() < BINS_MAY_MOVE).all(), by_bins

    noisy = np.array(signed["histogram"], float)
    noise = (noisy - counts) / signed["sigma"]
    assert abs(noise).max() < DEVIATIONS and abs(noise.sum()) < DEVIATIONS * noise.size**0.5, noise
    if "records" in signed:  # the known total takes the noise's mean off
        noisy -= (noisy.sum() - signed["records"]) / noisy.size
    left = shown - of_counts(noisy, risks)
    assert (left.abs() < 1e-6).all(), left


def judge(figures: pd.DataFrame, score: dict[str, Any], people: pd.DataFrame) -> None:
    tables = {"": score} | {table["value"]: table for table in score["subgroups"]}
    for subgroup, group in [("", people), *people.groupby("sex")]:
        exact = pd.Series(in_the_clear(group), name="in the clear")
        own = figures[figures.subgroup == subgroup].set_index("figure").loc[exact.index]
        compared = pd.concat([own[["value", "low", "high"]], exact], axis=1)
        print(f"\n{subgroup or 'everyone'}\n{compared.to_string(float_format='{:.4f}'.format)}")
        assert exact.between(own.low, own.high).all()
        account_for(own.value, group, score["bins"], tables[subgroup]["signed"])

    curve = figures[figures.figure == "net_benefit"]
    exact = curve.risk.map(lambda at: (people.y - (1 - people.y) * at / (1 - at))[people.risk > at].sum() / len(people))
    print(f"\nNet benefit is within {(curve.value - exact).abs().max():.4f} at each of {len(curve)} thresholds.")
    assert THRESHOLD in curve.risk.to_numpy() and exact.between(curve.low, curve.high).all()


def main(folder: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    people = write_files(folder)
    with rehearsal(folder, Path(__file__).with_name("challenge.toml")) as team:
        score = team.submit(None, "visits", receipt=folder / "visits.receipt")
    print(score.proof.words)
    report = team.report(score.receipt, folder / "report")  # which needs no node
    figures = pd.read_csv(report["csv"]).fillna({"subgroup": ""})
    judge(figures, json.loads(Path(report["json"]).read_text())["score"], people)
    print(f"\nThe report is {report['html']}")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
