"""Runs a sealed final on the SUPPORT study, with noise: nothing is run before the close, and every team gets a rank.

Usage: sealed.py [SECONDS until the close]
"""

import re
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Any

import pandas as pd
from sklearn.metrics import brier_score_loss

import tallyboard

import data
from run import CHALLENGE, consortium, in_time, train

TERMS = "leaderboard = false\nnoise = { epsilon = 8, teams = 4 }\n"
COLUMNS = ["team", "title", "brier", "exactly", "tied_if_fair_from", "tied_if_fair_to", "records"]


def write_files(folder: Path, deal: data.Deal, closes: datetime) -> pd.DataFrame:
    """Each hospital enrols one set, with all its patients. Returns them pooled, as nobody in a real challenge could."""
    (folder / "records").mkdir()
    sets = {hospital: pd.concat([deal.test[hospital], deal.final[hospital]]) for hospital in data.HOSPITALS}
    for hospital, records in sets.items():
        records.to_csv(folder / f"records/{hospital}.csv", index=False)
    deal.public.to_csv(folder / "sample.csv", index=False)
    # The other example's columns, without its scoring and its subgroups, each of which would add noise.
    columns = Path(__file__).with_name("challenge.toml").read_text().split("[[subgroups]]")[0]
    columns = re.sub(r"^(noise|final|rank_by|bins) = .*", "", columns, flags=re.MULTILINE)
    (folder / "challenge.toml").write_text(f"closes = {closes:%Y-%m-%dT%H:%M:%SZ}\n{TERMS}{columns}")
    return pd.concat(sets.values())


def enter(teams: list[tallyboard.Client], models: list[dict[str, Any]]) -> None:
    """Teams practise on the public sample, and submit. Each is told which of its models counts, and when."""
    saved: dict[str, Any] = {}
    for team, own in zip(teams, models, strict=True):
        for title, model in own.items():
            print(f"{title}: a Brier score of {team.check(model, CHALLENGE).metrics['brier']:.3f} on the sample")
            saved[title] = team.submit(model, CHALLENGE, title=title, progress=print)
            assert isinstance(saved[title], tallyboard.Submission)  # and no score, for which it would have to wait
            assert saved[title].counts == saved[title].number
    teams[2].choose(saved["random forest"])  # or its latest would count
    assert teams[0].leaderboard(CHALLENGE).empty


def judge(board: pd.DataFrame, models: list[dict[str, Any]], pooled: pd.DataFrame) -> None:
    by_title = {title: model for own in models for title, model in own.items()}

    def exactly(title: str) -> float:
        model = by_title[title]
        risks = model.predict_proba(pooled[model.feature_names_in_])[:, model.classes_.tolist().index("died")]
        return float(brier_score_loss(pooled.outcome == "died", risks))

    board = board.loc[1].assign(exactly=lambda rows: rows.title.map(exactly))
    print(board[COLUMNS].to_string(float_format="{:.4f}".format))
    assert sorted(board.title) == ["logistic regression", "random forest", "small network"]
    assert board.index.notna().all() and board.brier.is_monotonic_increasing and (board.records == len(pooled)).all()
    assert (board.brier - board.exactly).abs().max() < 0.003  # noise has a deviation of 0.0002, and bins move it too


def run(deal: data.Deal, models: list[dict[str, Any]], closes: datetime) -> bool:
    """Runs the whole challenge. Returns False if it closed before the teams had entered."""
    with tempfile.TemporaryDirectory() as name, ExitStack() as running:
        folder = Path(name)
        pooled = write_files(folder, deal, closes)
        try:
            about = running.enter_context(consortium(folder))
            print(f"Watch it at {about['pages'][0]}")
            trust = folder / about["trust"]
            teams = [tallyboard.Client(trust=trust, key=folder / key) for key in about["team_keys"]]
            enter(teams, models)
        except tallyboard.TallyboardError as error:
            if datetime.now(UTC) < closes:
                raise
            print(error)
            return False
        judge(teams[0].wait_final(CHALLENGE, receipts=folder / "receipts", progress=print), models, pooled)
        print("\nThe audit of the whole ledger, which adds up what the finalists spent", flush=True)
        subprocess.run([sys.executable, "-m", "tallyboard", "audit", "--trust", trust], check=True)
    return True


def main(seconds: float = 45) -> None:
    deal = data.deal()
    in_time(partial(run, deal, train(deal.public)), seconds)


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
