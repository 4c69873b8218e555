"""Measures how well a small challenge with noise ranks 100 close models, on real nodes. It takes a few minutes.

Usage: ranking.py board|final [METRIC] [SECONDS until the final] [more lines for the challenge's file]
"""

import json
import sys
import tempfile
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from scipy.stats import kendalltau
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import brier_score_loss, roc_auc_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler

import tallyboard

import data
from run import consortium

TEAMS, HOSPITALS, IN_FINAL = 100, 20, 5000
TEXT = ["sex", "illness", "cancer"]
FEATURES = ["age", "comorbidities", "days_in_hospital", *data.MEASUREMENTS, *TEXT]


def fit(public: pd.DataFrame, team: int) -> Any:
    own = public.sample(int(np.random.default_rng(team).integers(300, 2000)), random_state=team)
    numbers = make_pipeline(SimpleImputer(), StandardScaler())
    encode = make_column_transformer((OneHotEncoder(handle_unknown="ignore"), TEXT), remainder=numbers)
    return make_pipeline(encode, LogisticRegression()).fit(own[FEATURES], own.outcome)


def deal(folder: Path, records: pd.DataFrame) -> None:
    folder.mkdir()
    weights = np.arange(1, HOSPITALS + 1) ** -0.7
    for site, own in records.groupby(
        np.random.default_rng(0).choice(HOSPITALS, len(records), p=weights / sum(weights))
    ):
        own.to_csv(folder / f"site-{site!s}.csv", index=False)


def true_loss(metric: str, model: Any, records: pd.DataFrame) -> float:
    """That of the team's own model, with no bins, rounding or noise."""
    died, risks = records.outcome == "died", model.predict_proba(records[FEATURES])[:, 0]
    return float(brier_score_loss(died, risks) if metric == "brier" else -roc_auc_score(died, risks))


def main(phase: str, metric: str = "brier", seconds: str = "240", *lines: str) -> None:
    warnings.simplefilter("ignore")
    everyone = data.patients().sample(frac=1, random_state=0)[[*FEATURES, "id", "outcome"]]
    public, private, final = everyone[: data.PUBLIC_RECORDS], everyone[data.PUBLIC_RECORDS :], phase == "final"
    models, ranked_on = [fit(public, team) for team in range(TEAMS)], private[:IN_FINAL] if final else private
    terms = [
        f'name = "small"\nfeatures = {json.dumps(FEATURES)}\nlabel = "outcome"\nclasses = ["survived", "died"]',
        f'sample = "sample.csv"\nmissing = true\nrank_by = "{metric}"\nexpected_records = {len(private)}',
        f"noise = {{ epsilon = 8, teams = {TEAMS}, scores_per_team = 10 }}",
        *(f"columns.{name}.categories = {json.dumps(sorted(set(everyone[name])))}" for name in TEXT),
        f"closes = {datetime.now(UTC) + timedelta(seconds=float(seconds)):%Y-%m-%dT%H:%M:%SZ}" if final else "",
        *lines,
    ]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "challenge.toml").write_text("\n".join(terms))
        public.to_csv(folder / "sample.csv", index=False)
        deal(folder / "records", private[IN_FINAL:] if final else private)
        if final:
            deal(folder / "records/final", ranked_on)
        with consortium(folder, TEAMS) as about, ThreadPoolExecutor(3) as pool:
            teams = [tallyboard.Client(trust=folder / about["trust"], key=folder / key) for key in about["team_keys"]]
            list(pool.map(lambda team, model: team.submit(model, "small", wait=False), teams, models))
            while len(board := teams[0].leaderboard("small", final=final)) < TEAMS:
                time.sleep(2)
    assert set(board.records) == {len(ranked_on)}, "some scores left hospitals out"
    truth = np.array([true_loss(metric, models[int(team.split("-")[1]) - 1], ranked_on) for team in board.team])
    places, covered = (
        truth.argsort().argsort() + 1,
        board[f"{metric}_low"].le(abs(truth)) & board[f"{metric}_high"].ge(abs(truth)),
    )
    print(f"Kendall's tau of the {phase}'s order with the true one: {kendalltau(places, range(TEAMS))[0]:.2f}")
    print(f"The first is truly number {places[0]}, and {board.not_ranked.isna().sum()} have a rank")
    print(f"{covered.sum()} intervals hold the true figure")
    print(f"{(board.tied_from.le(places) & board.tied_to.ge(places)).sum()} ties hold the true place")
    print(
        "Its errors have a mean of {:.4f} and a deviation of {:.4f}".format(
            *(board[metric] - abs(truth)).agg(["mean", "std"])
        )
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
