"""Measures on real nodes how well the template's terms rank sixty teams, and holds that against the forecast.

With no tables, it runs the four that have marks, and fails under one.
"""

import argparse
import json
import sys
import tempfile
import time
import warnings
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from os import sched_getaffinity
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import tomlkit
from scipy.stats import kendalltau

import tallyboard

import models
from rehearsal import consortium
from tables import TABLES, Table

# The least mean tau of five runs, by table and patients.
MARKS = {"support:7105": 0.73, "vietnam:5000": 0.51, "vietnam:20000": 0.76, "clinics:8586": 0.42}
NAME = "ranking"


def targets(table: Table) -> dict[str, Any]:
    """Returns the settings that say what is predicted."""
    y = pd.concat([table.public, table.private]).y
    match table.kind:
        case "time":
            return {"targets": [{"label": "y", "event": "y_event"}]}
        case "number":
            return {"targets": [{"label": "y", "min": 0, "max": int(np.ceil(y.max()))}]}
    return {"labels": table.truths, "classes": [str(c) for c in sorted(y.unique())]}


def prevalence(table: Table) -> float | None:
    """Returns the sample's, which is all that an organiser knows."""
    if table.kind == "classes":
        return float(table.public.y.value_counts(normalize=True).min())
    labels = ["y_event"] if table.kind == "time" else table.truths
    return None if table.kind == "number" else float(np.exp(np.log(table.public[labels].mean()).mean()))


@dataclass
class Challenge:
    table: Table
    changes: dict[str, Any]  # to the template's terms. With scores_per_team, they have a leaderboard and no final.

    @property
    def has_final(self) -> bool:
        return "scores_per_team" not in self.changes

    def write(self, folder: Path, closes: datetime) -> None:
        table, sites = self.table, self.table.private.groupby("site")
        plan: dict[str, Any] = {"records": len(table.private), "prevalence": prevalence(table), "target": table.kind}
        text = tallyboard.challenge_template(
            **plan, teams=models.TEAMS, hospitals=len(sites), closes=closes, progress=None
        )
        left_out = ["organiser", "label", "labels", "classes", "targets"] + ["leaderboard", "closes"] * (
            not self.has_final
        )
        terms = {key: value for key, value in tomlkit.parse(text).unwrap().items() if key not in left_out}
        terms |= {"name": NAME, "features": table.features, "sample": "sample.csv"} | targets(table)
        gaps = pd.concat([table.public, table.private])[table.features].isna().any()
        terms["columns"] = {name: {"missing": True} for name in gaps.index[gaps]}
        terms["columns"] |= {name: {"categories": all_} for name, all_ in table.categories.items()}
        terms["organiser_key"] = "00" * 32  # the rehearsal puts its own in
        for key, value in self.changes.items():
            (terms["noise"] if key == "scores_per_team" else terms)[key] = value
        (folder / "challenge.toml").write_text(tomlkit.dumps(terms))
        table.public.to_csv(folder / "sample.csv", index=False)
        (folder / "records").mkdir()
        for site, rows in sites:
            rows.drop(columns="site").to_csv(folder / f"records/{site}.csv", index=False)

    @contextmanager
    def running(self, closes: datetime) -> Iterator[tuple[Path, list[tallyboard.Client]]]:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            self.write(folder, closes)
            with consortium(folder, models.TEAMS) as about:
                yield (
                    folder,
                    [tallyboard.Client(trust=folder / about["trust"], key=folder / key) for key in about["team_keys"]],
                )


def enter(teams: list[tallyboard.Client], files: list[bytes]) -> None:
    with ThreadPoolExecutor(len(sched_getaffinity(0))) as pool:
        list(pool.map(lambda team, file: team.submit(file, NAME, wait=False, progress=None), teams, files))


def rehearse(challenge: Challenge, field: list[Any]) -> tuple[list[bytes], dict[str, Any], float]:
    """Returns the teams' files, the forecast, and about how many seconds it takes to start the nodes and enter them."""
    began = time.monotonic()
    with challenge.running(datetime.now(UTC) + timedelta(days=1)) as (folder, teams):
        seconds, found = time.monotonic() - began, teams[0].challenge(NAME)
        files = [tallyboard.to_onnx(model, found) for model in field]
        began = time.monotonic()
        enter(teams[:12], files[:12])
        seconds += (time.monotonic() - began) * len(files) / 12
        return files, tallyboard.check_challenge(folder / "challenge.toml")["forecasts"][0], seconds


def run(challenge: Challenge, files: list[bytes], seconds: float) -> pd.DataFrame:
    """Returns the published ranking. If the close comes before every team has entered, it starts again, unscored."""
    closes = datetime.now(UTC) + timedelta(seconds=seconds)
    try:
        with challenge.running(closes) as (_, teams):
            enter(teams, files)
            if challenge.has_final:
                board = teams[0].wait_final(NAME, progress=None)
                print(f"  checked {(datetime.now(UTC) - closes).total_seconds():.0f} s after the close", flush=True)
                return board
            while len(board := teams[0].leaderboard(NAME)) < len(files):
                time.sleep(2)
            return board
    except tallyboard.NotOpen:
        return run(challenge, files, 2 * seconds)


def measure(case: str, runs: int, changes: dict[str, Any]) -> tuple[float, bool]:
    """Returns the mean tau, and whether every team had a rank on all the patients in every run."""
    name, _, records = case.partition(":")
    table = TABLES[name]()
    field = [model for _, model in models.field(table)]
    challenge = Challenge(table.first(int(records)) if records else table, changes)
    files, forecast, seconds = rehearse(challenge, field)
    figure, order = forecast["errors"][0]["metric"], forecast["final" if challenge.has_final else "board"]
    exact = np.array([models.exact(table, model, challenge.table.private, figure) for model in field])
    losses, taus, is_whole = -exact if figure in ("auroc", "c_index") else exact, [], True
    print(f"{case}, by {figure}: the models spread by {exact.std():.4f}. The forecast is {json.dumps(order)}")
    for _ in range(runs):
        board = run(challenge, files, 1.3 * seconds + 5)
        teams = [int(team.split("-")[1]) - 1 for team in board.team]
        places, ranked = losses[teams].argsort().argsort() + 1, int(board.not_ranked.isna().sum())
        taus.append(kendalltau(places, range(len(places))).statistic)
        is_whole = is_whole and ranked == len(field) and set(board.records) == {len(challenge.table.private)}
        error = (board[figure].fillna(board.rank_bound) - exact[teams]).std()
        found = f"{ranked} ranked on {board.records.min()} patients; error {error:.4f}; the first is truly {places[0]}"
        print(f"  tau {taus[-1]:.3f}; {found}", flush=True)
    return float(np.mean(taus)), is_whole


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="TABLE[:PATIENTS]", default=list(MARKS), help=", ".join(TABLES))
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--rank-by", help="another figure than the template's")
    parser.add_argument("--scores-per-team", type=int, help="a leaderboard of so many scores, in place of the final")
    changes = {key: value for key, value in vars(parser.parse_args()).items() if value is not None}
    cases, runs, missed = changes.pop("cases"), changes.pop("runs"), []
    warnings.simplefilter("ignore")
    for case in cases:
        (tau, is_whole), mark = measure(case, runs, changes), None if changes else MARKS.get(case)
        print(f"{case}: a mean tau of {tau:.3f} in {runs} runs" + f", and the mark is {mark}" * bool(mark), flush=True)
        if mark and not (tau >= mark and is_whole):
            missed.append(case)
    if missed:
        sys.exit(f"under the mark, or with a team or a hospital left out: {', '.join(missed)}")


if __name__ == "__main__":
    main()
