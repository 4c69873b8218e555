"""The package as a team gets it: alone in an empty environment, away from the repository."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.install

REPOSITORY = Path(__file__).parents[2]

SCORE = """
import json, subprocess
import tallyboard
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

with subprocess.Popen(["tallyboard", "up", "--json"], stdout=subprocess.PIPE, text=True) as up:
    try:
        said = ""
        while not said.endswith("\\n}\\n") and (line := up.stdout.readline()):
            said += line
        about = json.loads(said)
        team = tallyboard.Client(trust=about["trust"], key=about["team_keys"][0])
        challenge, records = team.challenge("mortality"), team.sample("mortality")
        linear = make_pipeline(StandardScaler(), LogisticRegression())
        for model in linear, RandomForestClassifier(20, max_depth=4, random_state=0):
            model.fit(records[list(challenge.features)], records[challenge.label])
            print(team.submit(model, "mortality").metrics["auroc"])
    finally:
        up.terminate()
"""


def run(*words: str | Path, env: dict[str, str] | None = None) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, env=env).stdout


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_a_clean_install_scores_scikit_learn_models(source: str, tmp_path: Path) -> None:
    package = f"git+{REPOSITORY.as_uri()}#subdirectory=python"
    if source == "wheel":
        run(sys.executable, "-m", "pip", "wheel", "--no-deps", REPOSITORY / "python")
        package = str(next(tmp_path.glob("*.whl")))
    programs = tmp_path / "env" / "bin"
    run(sys.executable, "-m", "venv", programs.parent)
    run(programs / "pip", "install", package)
    bare = {name: os.environ[name] for name in ("TALLYBOARD_STATE", "TALLYBOARD_PROFILES")}
    said = run(programs / "python", "-c", SCORE, env=bare | {"PATH": str(programs), "HOME": str(tmp_path)})
    assert [0.6 < float(auroc) < 1 for auroc in said.split()] == [True, True]
