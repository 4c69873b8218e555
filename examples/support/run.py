"""Runs a challenge on the SUPPORT study, from enrolment to the final ranking, and checks every published count.

Usage: run.py [SECONDS until the close]
"""

import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any

import pandas as pd
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingClassifier, RandomForestClassifier
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler

import tallyboard

import data
from checks import check_ranking, check_score

CHALLENGE = "support"
NOT_FEATURES = ["id", "outcome"]
COLUMNS = ["team", "title", "auroc", "auroc_low", "auroc_high", "accuracy", "records", "inference_proved"]


def encoded(model: Any, impute: bool = True) -> Any:
    """Puts a model after the usual steps for a table with text and gaps."""
    numbers = make_pipeline(SimpleImputer(strategy="median"), StandardScaler()) if impute else "passthrough"
    text = OneHotEncoder(handle_unknown="ignore", sparse_output=False)
    return make_pipeline(make_column_transformer((text, data.TEXT), remainder=numbers), model)


def train(public: pd.DataFrame) -> list[dict[str, Any]]:
    """Returns each of three teams' models, by title."""
    network = MLPClassifier([16], alpha=3, max_iter=500, random_state=0)
    teams = [
        {"logistic regression": encoded(LogisticRegression())},
        {"small network": encoded(network)},
        {
            "random forest": encoded(RandomForestClassifier(max_depth=8, random_state=0), impute=False),
            "boosting, overfitted": HistGradientBoostingClassifier(learning_rate=0.5, categorical_features=data.TEXT),
        },
    ]
    x, y = public.drop(columns=NOT_FEATURES), public.outcome
    return [{title: model.fit(x, y) for title, model in models.items()} for models in teams]


def write_files(folder: Path, deal: data.Deal, closes: datetime) -> None:
    (folder / "records/final").mkdir(parents=True)
    for hospital in data.HOSPITALS:
        test, final = deal.test[hospital], deal.final[hospital]
        test.to_csv(folder / f"records/{hospital}.csv", index=False)
        final.to_csv(folder / f"records/final/{hospital}.csv", index=False)
        print(f"{hospital:6} {len(test):5} test records, {len(final):5} for the final, mean age {test.age.mean():.0f}")
    deal.public.to_csv(folder / "sample.csv", index=False)
    settings = Path(__file__).with_name("challenge.toml").read_text()
    (folder / "challenge.toml").write_text(f"closes = {closes:%Y-%m-%dT%H:%M:%SZ}\n{settings}")


@contextmanager
def consortium(folder: Path, teams: int = 3) -> Iterator[dict[str, Any]]:
    """Four members generate a key and admit the challenge, the hospitals enrol, and the organiser opens it."""
    command = f"tallyboard up --json --teams {teams} --challenge-file challenge.toml --records-dir records"
    with subprocess.Popen([sys.executable, "-m", *command.split()], cwd=folder, stdout=subprocess.PIPE) as up:
        try:
            assert up.stdout
            about = json.loads(b"".join(iter(up.stdout.readline, b"}\n")) + b"}")
            if "error" in about:
                raise tallyboard.TallyboardError(about["error"])
            yield about
        finally:
            up.terminate()


def enter(teams: list[tallyboard.Client], models: list[dict[str, Any]]) -> list[int]:
    """Does all that must be done before the close, and returns the submissions' numbers."""
    saved = {
        title: team.submit(model, CHALLENGE, title=title, wait=False)
        for team, own in zip(teams, models, strict=True)
        for title, model in own.items()
    }
    teams[2].choose(saved["random forest"])  # or its latest would go to the final
    return [submission.number for submission in saved.values()]


def judge(
    teams: list[tallyboard.Client], models: list[dict[str, Any]], saved: list[int], deal: data.Deal, folder: Path
) -> None:
    assert len(teams[0].sample(CHALLENGE)) == len(deal.public)
    by_title = {title: model for own in models for title, model in own.items()}

    def check_scores(numbers: list[int], records: dict[str, pd.DataFrame], final: bool) -> pd.DataFrame:
        scores = [teams[0].wait(number, receipt=folder / f"{number}.receipt", progress=None) for number in numbers]
        for score in scores:
            print(check_score(score, by_title[score.title], pd.concat(records.values()), teams[0]))
        board = teams[0].leaderboard(CHALLENGE, final=final)
        check_ranking(board, scores)
        print(board.loc[1, COLUMNS].to_string(float_format="{:.3f}".format))
        return board

    print("\nThe leaderboard")
    check_scores(saved, deal.test, final=False)

    print(f"\nThe challenge closes at {teams[0].challenge(CHALLENGE).closes:%H:%M:%S} UTC.")
    while not (finalists := teams[0].final(CHALLENGE)):
        time.sleep(1)
    try:
        teams[0].submit(by_title["random forest"], CHALLENGE)
        raise AssertionError("a submission was taken after the close")
    except tallyboard.NotOpen as refusal:
        print(f"A late submission is refused: {refusal}")

    print("\nThe final, on records that no model has met")
    board = check_scores(list(finalists.values()), deal.final, final=True)
    assert sorted(board.title) == ["logistic regression", "random forest", "small network"]


def run(deal: data.Deal, models: list[dict[str, Any]], closes: datetime) -> bool:
    """Runs the whole challenge. Returns False if it closed before the teams had entered."""
    with tempfile.TemporaryDirectory() as name, ExitStack() as running:
        folder = Path(name)
        write_files(folder, deal, closes)
        try:
            about = running.enter_context(consortium(folder))
            print(f"Watch it at {about['pages'][0]}")
            trust = folder / about["trust"]
            teams = [tallyboard.Client(trust=trust, key=folder / key) for key in about["team_keys"]]
            saved = enter(teams, models)
        except tallyboard.TallyboardError as error:
            if datetime.now(UTC) < closes:
                raise
            print(error)
            return False
        judge(teams, models, saved, deal, folder)
        print("\nThe audit of the whole ledger", flush=True)
        subprocess.run([sys.executable, "-m", "tallyboard", "audit", "--trust", trust], check=True)
    return True


def in_time(attempt: Callable[[datetime], bool], seconds: float) -> None:
    """Gives an attempt a close so many seconds from now, and a later one if that came too soon."""
    while not attempt(datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=seconds)):
        seconds *= 3
        print(f"\nOn this machine the close came too soon for the teams. Starting again, with {seconds:.0f} s.\n")


def main(seconds: float = 60) -> None:
    deal = data.deal()
    in_time(partial(run, deal, train(deal.public)), seconds)


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
