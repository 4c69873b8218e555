"""A model that hospitals run themselves, from its score to its report, on real nodes."""

import json
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import tallyboard

from consortium import running


def test_an_external_model_is_scored_and_reported(tmp_path: Path) -> None:
    random = np.random.default_rng(0)
    risk = random.choice([0, 0.02, 0.1, 0.35, 0.7, 1], 2000)  # as a score of points gives, so that bins hide nothing
    records = pd.DataFrame({"risk": risk, "label": (random.random(2000) < 0.8 * risk).astype(int)})
    named = 'external_model = { name = "Points", version = "3" }\nthreshold = 0.35\n'
    with running(tmp_path, records, ["no", "yes"], named, teams=1) as consortium:
        (team,) = consortium.teams
        score = team.submit(None, "trial", receipt=tmp_path / "receipt", progress=None)
    assert score.matrix.to_numpy().tolist() == consortium.matrix(risk > 0.35)
    assert not score.inference_proved and score.proof.external_model == "Points"

    paths = team.report(score.receipt, tmp_path / "paper")
    figures = pd.read_csv(paths["csv"]).set_index("figure").value
    assert figures["observed_to_expected"] == pytest.approx(records.label.sum() / risk.sum())
    assert len(json.loads(paths["json"].read_text())["figures"]) == len(figures)
    assert "Running the model is not proved" in paths["html"].read_text()
    assert "that it enrolled was checked here" in paths["html"].read_text()

    score.receipt.write_bytes(score.receipt.read_bytes()[:-1])
    with pytest.raises(tallyboard.BadReceipt):
        team.report(score.receipt, tmp_path / "forged")
    assert not (tmp_path / "forged").exists()
