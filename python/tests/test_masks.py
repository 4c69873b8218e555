"""Patients with several inputs, a class and a mask, on real nodes."""

import json
import shutil
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import pandas as pd
import pytest
from scipy import ndimage
from sklearn.metrics import confusion_matrix
from test_compare import paired

import tallyboard
from tallyboard import _program, patients

TERMS = """
name = "trial"
features = ["age"]
sample = "sample.zip"
rank_by = "dice"
subgroups = [{ column = "sex", values = ["f", "m"] }]
min_subgroup_records = 20
inputs = [{ name = "scan", shape = [6, 8, 8], min_shape = [2, 8, 8] }]
targets = [
  { label = "ill", classes = ["no", "yes"], bins = 8 },
  { label = "spot", mask = { input = "scan", axes = 3, labels = [0, 1, 2], tolerance = 1.5, hd95_cap = 5 } },
]
"""
# It takes each voxel's whole part for its label, so it fails on a patient who has a value of 3 or more.
MODEL = """
<ir_version: 8, opset_import: ["" : 17]>
model (float[1, 6, 8, 8] scan, bool[1, 6] scan_valid, float[1, 1] features)
    => (float[1, 1] risk, int64[1, 6, 8, 8] drawn) {
    hundred = Constant <value = float {100}> ()
    risk = Div(features, hundred)
    drawn = Cast <to = 7> (scan)
}
"""


def drawn_patients(seed: int, count: int) -> pd.DataFrame:
    random, rows = np.random.default_rng(seed), []
    for number in range(count):
        field = ndimage.gaussian_filter(random.normal(size=(random.integers(2, 7), 8, 8)), 1)
        spot, age = np.digitize(field, [0.05, 0.3]), random.integers(20, 90)
        most = 2.9 if number % 10 or not seed else 9  # the challenge's sample has no such patient
        scan = (spot + 0.5 + random.normal(0, 0.3, spot.shape)).clip(0, most).astype("float32")
        row = {"id": f"{seed}-{number}", "age": age, "sex": "fm"[number % 2], "scan": scan, "spot": spot}
        rows.append(
            row | {"spot_spacing": f"{1 + number % 3} 1 0.5", "ill": "yes" if random.random() < age / 100 else "no"}
        )
    return pd.DataFrame(rows)


def scores_of(patient: Any, label: int) -> list[Any]:
    masks, spacing = [patient.scan.astype(int) == label, patient.spot == label], patient.spot_spacing.split()
    if patient.scan.max() >= 3 or masks[0].any() != masks[1].any():
        return [0, 0, 5]
    if not masks[0].any():
        return [1, 1, 0]
    edges = [mask ^ ndimage.binary_erosion(mask) for mask in masks]
    gaps = [ndimage.distance_transform_edt(~edges[1 - i], np.array(spacing, float))[edges[i]] for i in (0, 1)]
    dice = 2 * (masks[0] & masks[1]).sum() / np.sum(masks)
    return [dice, np.mean(np.concatenate(gaps) <= 1.5), min(max(np.percentile(gap, 95) for gap in gaps), 5)]


def shortfall(metrics: Any, records: pd.DataFrame, *labels: int) -> Any:
    """Returns by what share of its range each figure is worse than SciPy's."""
    expected = np.mean([scores_of(patient, label) for patient in records.itertuples() for label in labels], axis=0)
    return (expected - [metrics[name] for name in ("dice", "surface_dice", "hd95")]) / [1, 1, -5]


@contextmanager
def running(folder: Path, noise: str, each: int) -> Iterator[tuple[tallyboard.Client, pd.DataFrame, Any]]:
    tables = [drawn_patients(seed, each if seed else 60) for seed in range(6)]
    for seed, table in enumerate(tables):
        patients.convert(table, folder / (f"records/h{seed}" if seed else "sample"), ["scan"], {"spot": "scan"})
    shutil.make_archive(str(folder / "sample"), "zip", folder, "sample")
    (folder / "challenge.toml").write_text(f"noise = {noise}\n{TERMS}")
    flags = ["--challenge-file=challenge.toml", "--records-dir=records", "--members=1"]
    with subprocess.Popen([_program.find(), "up", "--json", *flags], cwd=folder, stdout=subprocess.PIPE) as up:
        try:
            assert up.stdout
            about = json.loads(b"".join(iter(up.stdout.readline, b"}\n")) + b"}")
            yield (
                tallyboard.Client(trust=folder / about["trust"], key=folder / about["team_keys"][0]),
                pd.concat(tables[1:]),
                about,
            )
        finally:
            up.terminate()


def test_exact_figures_are_scipys_in_the_trial_the_score_and_each_subgroup(tmp_path: Path) -> None:
    model, sample = onnx.parser.parse_model(MODEL), drawn_patients(0, 60)
    with running(tmp_path, '"off"', 60) as (team, records, about):
        assert all(map(np.array_equal, team.sample("trial").scan, sample.scan))
        check, score = team.check(model, "trial"), team.submit(model, "trial", receipt=tmp_path / "a.receipt")
        with pytest.raises(tallyboard.BadModel, match=r"no usable mask for \d of 60 patients"):
            team.submit(model, "trial", sample=tmp_path / "records/h1")
        assert team.leaderboard("trial").dice.tolist() == [pytest.approx(score.metrics["dice"], abs=1e-6)]
        for page, words in {
            "challenges/trial/about": "[1, 2 to 6, 8, 8]",
            "challenges/trial": "Dice",
            f"submissions/{score.number}": "spot=2",
        }.items():
            with urllib.request.urlopen(f"{about['pages'][0].rstrip('/')}/{page}") as answer:
                assert words in answer.read().decode()
    for figures, own, labels in [
        (check.metrics, sample, (1, 2)),
        (score.metrics, records, (1, 2)),
        (score.tables["spot=2"].metrics, records, (2,)),
        (score.subgroups["sex", "m"].tables["spot=1"].metrics, records[records.sex == "m"], (1,)),
    ]:
        assert ((short := shortfall(figures, own, *labels)) > -1e-7).all() and (short < 1e-4).all()
    assert score.metrics["accuracy"] == np.trace(confusion_matrix(records.ill == "yes", records.age > 50)) / 300


@pytest.mark.filterwarnings("ignore::tallyboard.TallyboardWarning")
def test_with_noise_no_total_is_published_and_the_audit_agrees_with_the_cost(tmp_path: Path) -> None:
    noise = "{ epsilon = 16, teams = 1, scores_per_team = 2, withdrawals = 1 }\nexpected_records = 2000"
    with running(tmp_path, noise, 400) as (team, records, about):
        score = team.submit(onnx.parser.parse_model(MODEL), "trial", receipt=tmp_path / "a.receipt")
        subprocess.run([_program.find(), "audit", "--trust", tmp_path / about["trust"]], check=True)
    assert score.privacy.kind == "noisy" and '"totals"' not in json.dumps(score.raw)
    assert np.abs(shortfall(score.metrics, records, 1, 2)).max() < 0.05


@pytest.mark.filterwarnings("ignore::tallyboard.TallyboardWarning")
@pytest.mark.parametrize("noise", ['"off"', "{ epsilon = 16, teams = 1, scores_per_team = 1, withdrawals = 1 }"])
def test_two_models_masks_are_compared_patient_by_patient(tmp_path: Path, noise: str) -> None:
    lower = "tenths = Constant <value = float {0.75}> () x = Mul(scan, tenths) drawn = Cast <to = 7> (x)"
    first, second = map(onnx.parser.parse_model, [MODEL, MODEL.replace("drawn = Cast <to = 7> (scan)", lower)])
    with running(tmp_path, noise, 100 if noise == '"off"' else 700) as (team, records, about):
        score = team.compare(first, second, "trial", receipt=tmp_path / "a.receipt")
        subprocess.run([_program.find(), "audit", "--trust", tmp_path / about["trust"]], check=True)
    shown = [records, records.assign(scan=records.scan * 0.75)]
    a, b = (np.array([scores_of(patient, 1) for patient in table.itertuples()]) for table in shown)
    want = np.array([a.mean(0), b.mean(0), *paired(a, b, [1, 1, 5])])
    got = score.comparisons["spot=1"].loc[["dice", "surface_dice", "hd95"]].to_numpy().T
    assert (np.abs(got - want) / [1, 1, 5]).max() < (2e-4 if noise == '"off"' else 0.05)
