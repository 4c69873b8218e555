"""Validates a model that seven sites run themselves, and holds its report against the figures in the clear.

Usage: study.py FOLDER, which is emptied, and keeps the study's files and its report.
"""

import shutil
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.optimize import brentq
from scipy.special import expit, logit
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import brier_score_loss, recall_score, roc_auc_score

from rehearsal import rehearsal
from tables import vietnam

THRESHOLD = 0.2
# How far noise and bins may move a figure of half of the patients: five deviations of that noise, or more.
TOLERANCES = {"auroc": 0.012, "calibration_slope": 0.15, "calibration_intercept": 0.06, "observed_to_expected": 0.04}
OTHER_TOLERANCE = 0.02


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


def judge(figures: pd.DataFrame, people: pd.DataFrame) -> None:
    for subgroup, group in [("", people), *people.groupby("sex")]:
        exact = pd.Series(in_the_clear(group), name="in the clear")
        own = figures[figures.subgroup == subgroup].set_index("figure").loc[exact.index]
        compared = pd.concat([own[["value", "low", "high"]], exact], axis=1)
        print(f"\n{subgroup or 'everyone'}\n{compared.to_string(float_format='{:.4f}'.format)}")
        assert exact.between(own.low, own.high).all()
        assert ((own.value - exact).abs() < exact.index.map(lambda name: TOLERANCES.get(name, OTHER_TOLERANCE))).all()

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
    judge(pd.read_csv(report["csv"]).fillna({"subgroup": ""}), people)
    print(f"\nThe report is {report['html']}")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
