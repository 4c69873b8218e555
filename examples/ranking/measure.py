"""Measures on real nodes how well the template's terms rank sixty teams, and holds that against the forecast.

With no tables, it runs those that have marks, as a plain sealed final and with the centred round, and fails under one.
"""

import argparse
import json
import subprocess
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

# The least mean tau of five runs, by table and patients: in a plain sealed final, and with the centred round.
# After a plus come so many further teams, whose models are wild only off the public sample. Tau leaves those out.
MARKS = {
    "support:7105": {"sealed": 0.73, "centred": 0.87},
    "vietnam:5000": {"sealed": 0.51, "centred": 0.76},
    "vietnam:20000": {"sealed": 0.76, "centred": 0.88},
    "clinics:8586": {"sealed": 0.42, "centred": 0.71},
    "vietnam:5000+10": {"sealed": 0.0, "centred": 0.76},
}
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
    teams: int

    @property
    def has_final(self) -> bool:
        return "scores_per_team" not in self.changes

    def write(self, folder: Path, closes: datetime) -> None:
        table, sites = self.table, self.table.private.groupby("site")
        plan: dict[str, Any] = {"records": len(table.private), "prevalence": prevalence(table), "target": table.kind}
        text = tallyboard.challenge_template(
            **plan, teams=self.teams, hospitals=len(sites), closes=closes, progress=None
        )
        left_out = ["organiser", "label", "labels", "classes", "targets"] + [
            "leaderboard",
            "closes",
            "centred_round",
        ] * (not self.has_final)
        terms = {key: value for key, value in tomlkit.parse(text).unwrap().items() if key not in left_out}
        terms |= {"name": NAME, "features": table.features, "sample": "sample.csv"} | targets(table)
        gaps = pd.concat([table.public, table.private])[table.features].isna().any()
        terms["columns"] = {name: {"missing": True} for name in gaps.index[gaps]}
        terms["columns"] |= {name: {"categories": all_} for name, all_ in table.categories.items()}
        terms["organiser_key"] = "00" * 32  # the rehearsal puts its own in
        for key, value in self.changes.items():
            (terms["noise"] if key == "scores_per_team" else terms)[key] = value
        if terms.get("centred_round"):
            terms["noise"]["withdrawals"] = 2  # the most that it allows
        (folder / "challenge.toml").write_text(tomlkit.dumps(terms))
        table.public.to_csv(folder / "sample.csv", index=False)
        (folder / "records").mkdir()
        for site, rows in sites:
            rows.drop(columns="site").to_csv(folder / f"records/{site}.csv", index=False)

    @contextmanager
    def running(self, closes: datetime) -> Iterator[tuple[Path, Path, list[tallyboard.Client]]]:
        """Gives the folder, the trust file and each team's client."""
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            self.write(folder, closes)
            with consortium(folder, self.teams) as about:
                trust = folder / about["trust"]
                yield folder, trust, [tallyboard.Client(trust=trust, key=folder / key) for key in about["team_keys"]]


def enter(teams: list[tallyboard.Client], files: list[bytes]) -> None:
    with ThreadPoolExecutor(len(sched_getaffinity(0))) as pool:
        list(pool.map(lambda team, file: team.submit(file, NAME, wait=False, progress=None), teams, files))


def rehearse(challenge: Challenge, field: list[Any]) -> tuple[list[bytes], dict[str, Any], float]:
    """Returns the teams' files, the forecast, and about how many seconds it takes to start the nodes and enter them."""
    began = time.monotonic()
    with challenge.running(datetime.now(UTC) + timedelta(days=1)) as (folder, _, teams):
        seconds, found = time.monotonic() - began, teams[0].challenge(NAME)
        files = [tallyboard.to_onnx(model, found, force=place >= models.TEAMS) for place, model in enumerate(field)]
        began = time.monotonic()
        enter(teams[:12], files[-12:])
        seconds += (time.monotonic() - began) * len(files) / 12
        return files, tallyboard.check_challenge(folder / "challenge.toml")["forecasts"][0], seconds


def centred_teams(trust: Path) -> set[str]:
    """Returns the teams whose centred sums were decrypted, which are none if the spare ranked them."""
    command = [sys.executable, "-m", "tallyboard", "leaderboard", "--final", "--json", "--challenge", NAME]
    board = json.loads(subprocess.run([*command, "--trust", trust], capture_output=True, check=True).stdout)
    if board.get("centred_round", {}).get("ranked_with") != "sums":
        return set()
    return {score["team"] for group in board["groups"] for score in group["scores"] if "centred" in score}


def run(challenge: Challenge, files: list[bytes], seconds: float) -> pd.DataFrame:
    """Returns the published ranking. If the close comes before every team has entered, it starts again, unscored."""
    closes, have_entered = datetime.now(UTC) + timedelta(seconds=seconds), False
    try:
        with challenge.running(closes) as (_, trust, teams):
            enter(teams, files)
            have_entered = True
            if challenge.has_final:
                board = teams[0].wait_final(NAME, progress=None)
                print(f"  checked {(datetime.now(UTC) - closes).total_seconds():.0f} s after the close", flush=True)
                return board.assign(kept=board.team.isin(centred_teams(trust)))
            while len(board := teams[0].leaderboard(NAME)) < len(files):
                time.sleep(2)
            return board.assign(kept=False)
    except tallyboard.TallyboardError:
        if have_entered or datetime.now(UTC) < closes:
            raise
        return run(challenge, files, 2 * seconds)


def measure(challenge: Challenge, field: list[Any], runs: int) -> tuple[float, bool]:
    """Returns the mean tau, and whether every run was whole.

    In one that is, every team has a rank on all the patients, and any centred round ends in sums with no wild model.
    """
    files, forecast, seconds = rehearse(challenge, field)
    figure, order = forecast["errors"][0]["metric"], forecast["final" if challenge.has_final else "board"]
    table = challenge.table
    exact = np.array([models.exact(table, model, table.private, figure) for model in field[: models.TEAMS]])
    losses, taus, is_whole = -exact if figure in ("auroc", "c_index") else exact, [], True
    print(f"  By {figure}, the models spread by {exact.std():.4f}. The forecast is {json.dumps(order)}")
    for _ in range(runs):
        everyone = run(challenge, files, 1.3 * seconds + 5)
        everyone["place_in_field"] = [int(team.split("-")[1]) - 1 for team in everyone.team]
        board, ranked = everyone[everyone.place_in_field < models.TEAMS], int(everyone.not_ranked.isna().sum())
        teams, kept, wild_kept = board.place_in_field, board.kept.sum(), everyone.kept.sum() - board.kept.sum()
        places = losses[teams].argsort().argsort() + 1
        taus.append(kendalltau(places, range(len(places))).statistic)
        is_whole = is_whole and ranked == len(field) and set(everyone.records) == {len(table.private)}
        is_whole = is_whole and (kept > 0) == challenge.changes.get("centred_round", kept > 0) and not wild_kept
        error = (board.rank_bound.where(board.kept, board[figure]).fillna(board.rank_bound) - exact[teams]).std()
        found = f"{ranked} ranked on {board.records.min()} patients; error {error:.5f}; the first is truly {places[0]}"
        centred = f"; {kept} kept, and {wild_kept} wild ones" * bool(kept)
        print(f"  tau {taus[-1]:.3f}; {found}{centred}", flush=True)
    return float(np.mean(taus)), is_whole


def table_and_field(case: str) -> tuple[Table, list[Any]]:
    case, _, wild = case.partition("+")
    name, _, records = case.partition(":")
    table = TABLES[name]()
    field = [model for _, model in models.field(table)]
    table = table.first(int(records)) if records else table
    return table, field + [models.wild(table, field[0], seed) for seed in range(int(wild or 0))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases", nargs="*", metavar="TABLE[:PATIENTS][+WILD]", default=list(MARKS), help=", ".join(TABLES)
    )
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--final", choices=["sealed", "centred"], help="only this kind, whatever the template says")
    parser.add_argument("--rank-by", help="another figure than the template's")
    parser.add_argument("--scores-per-team", type=int, help="a leaderboard of so many scores, in place of the final")
    changes = {key: value for key, value in vars(parser.parse_args()).items() if value is not None}
    cases, runs, only, missed = changes.pop("cases"), changes.pop("runs"), changes.pop("final", None), []
    warnings.simplefilter("ignore")
    for case in cases:
        (table, field), marks = table_and_field(case), {} if changes else MARKS.get(case, {})
        for final in [only] if only else list(marks) or ["as the template has it"]:
            print(f"{case}, {final}:")
            own = changes | ({"centred_round": final == "centred"} if only or marks else {})
            (tau, is_whole), mark = measure(Challenge(table, own, len(field)), field, runs), marks.get(final)
            print(f"  a mean tau of {tau:.3f} in {runs} runs" + f", and the mark is {mark}" * bool(mark), flush=True)
            if mark is not None and not (tau >= mark and is_whole):
                missed.append(f"{case} ({final})")
    if missed:
        sys.exit(f"under the mark, or with a run that was not whole: {', '.join(missed)}")


if __name__ == "__main__":
    main()
