"""Losses and the figures that a challenge asks for, on real nodes, against scikit-learn on the scored model."""

from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime  # type: ignore[import-untyped]
import pandas as pd
import pytest
from sklearn import metrics
from sklearn.linear_model import LinearRegression, LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

import tallyboard
from tallyboard import _program

from consortium import Consortium, patients, running

pytestmark = pytest.mark.filterwarnings("ignore::tallyboard.TallyboardWarning")

FEATURES = ["age", "ward", "creatinine", "heart rate"]
RECORDS, STEPS = 20_000, 10_000
BY_AGE = 'subgroups = [{ column = "age", cuts = [60] }]\n'
EXACT, NOISY = '"off"', "{ epsilon = 8, teams = 2, scores_per_team = 10 }"
either = pytest.mark.parametrize("noise", [EXACT, NOISY], ids=["exact", "noisy"])


def scored(up: Consortium, model: Any, output: str, ranked: bool = True) -> tuple[tallyboard.Score, Any]:
    """Returns a model's score, and one output of its export on every record. The ledger must pass its audit."""
    team, x = up.teams[0], up.records[FEATURES]
    saved = team.submit(make_pipeline(StandardScaler(), model).fit(x[:200], up.records.label[:200]), wait=False)
    score = team.wait(saved, progress=None)
    assert score.inference_proved and score.inference_checked
    if ranked:
        assert team.leaderboard().loc[(1, 1), "number"] == score.number
    _program.output(["audit", "--trust", str(up.running["trust"])])
    exported = onnxruntime.InferenceSession(team.integer_model(saved.model, score))
    return score, exported.run([output], {"features": x.to_numpy("float32")})[0]


def parts(score: tallyboard.Score, records: pd.DataFrame) -> list[tuple[tallyboard.Result, Any, Any]]:
    """Returns each result with its JSON and its records."""
    younger = (records.age < 60).to_numpy()
    results, raw = [score, *score.subgroups.values()], [score.raw, *score.raw["subgroups"]]
    return list(zip(results, raw, [younger | True, younger, ~younger], strict=True))


def require_mean(got: float, want: float, table: Any, figure: str, span: float, records: int, share: float = 0) -> None:
    """A sum is rounded up by at most a step. It has noise, and so has the size of a subgroup."""
    step, slack = 0.0, 1e-9 + share * abs(want)
    if signed := table.get("signed"):
        own = next(each for each in signed["sums"] if each["figure"] == figure)
        cells = 0 if "records" in signed else np.size(signed.get("histogram") or signed["matrix"])
        step = span / STEPS
        slack += 5 * step * np.hypot(own["sigma"], own["total"] / records * signed["sigma"] * cells**0.5) / records
        assert slack < 0.06 * span
    assert want - slack <= got <= want + step + slack


@either
@pytest.mark.parametrize("rule", ["brier", "log_loss"])
def test_a_loss_of_risks(tmp_path: Path, rule: str, noise: str) -> None:
    terms = {"brier": "", "log_loss": ", clip = 0.05, weights = [1, 3]"}[rule]
    settings = f'loss = {{ rule = "{rule}"{terms} }}\nat_specificity = 0.9\n{BY_AGE}'
    with running(tmp_path, patients(RECORDS, 2, 0), ["no", "yes"], settings, noise=noise) as up:
        score, probabilities = scored(up, LogisticRegression(), "probabilities")
    for result, raw, among in parts(score, up.records):
        y, risks = up.records.label.to_numpy()[among], probabilities[among, 1].astype(float)
        want, span = metrics.brier_score_loss(y, risks), 1.0
        if rule == "log_loss":
            total = metrics.log_loss(y, risks.clip(0.05, 0.95), sample_weight=1 + 2 * y, normalize=False)
            want, span = total / len(y), -3 * np.log(0.05)
        require_mean(result.metrics[rule], want, raw, rule, span, len(y))

        false, true, _ = metrics.roc_curve(y, risks)
        held = risks.clip(1e-6, 1 - 1e-6)
        line = LogisticRegression(C=np.inf, solver="newton-cholesky", tol=1e-14)
        for name, figure in {
            "partial_auroc": metrics.roc_auc_score(y, risks, max_fpr=0.1),
            "sensitivity_at_specificity": np.interp(0.1, false, true),
            "calibration_slope": line.fit(np.log(held / (1 - held))[:, None], y).coef_[0, 0],
        }.items():
            if noise == EXACT or name not in result.left_out:
                assert result.metrics[name] == pytest.approx(figure, abs=1e-9 if noise == EXACT else 0.2)


@either
@pytest.mark.parametrize("rule", ["brier", "log_loss"])
@pytest.mark.filterwarnings("ignore:The y_prob values do not sum to one")
def test_a_loss_over_four_classes(tmp_path: Path, rule: str, noise: str) -> None:
    records, weights = patients(RECORDS, 4, 0), np.array([3, 1, 2, 6])
    records.head(2000).to_csv(tmp_path / "sample.csv", index=False)
    terms = {"brier": "", "log_loss": f", clip = 0.01, weights = {weights.tolist()}"}[rule]
    settings = f'sample = "sample.csv"\nloss = {{ rule = "{rule}"{terms} }}\n{BY_AGE}'
    with running(tmp_path, records, list("0123"), settings, noise=noise) as up:
        score, predictions = scored(up, LogisticRegression(), "predictions")
    for result, raw, among in parts(score, records):
        y, risks = records.label.to_numpy()[among], predictions[among].astype(float)
        want, span = metrics.brier_score_loss(y, risks), 2.0
        if rule == "log_loss":
            held = (risks / risks.sum(1, keepdims=True)).clip(0.01, 0.99)
            want = metrics.log_loss(y, held, sample_weight=weights[y], normalize=False) / len(y)
            span = -6 * np.log(0.01)
        if noise == EXACT:
            assert 0 <= result.metrics[rule] - want < span / 100_000
        else:
            require_mean(result.metrics[rule], want, raw, rule, span, len(y))


def test_a_log_loss_that_ranks_three_classes_is_near_that_of_the_teams_own_model(tmp_path: Path) -> None:
    records = patients(5000, 3, 0)
    x, y = records[FEATURES], records.label.to_numpy()
    model = make_pipeline(StandardScaler(), LogisticRegression()).fit(x, y)
    with running(tmp_path, records, list("012"), 'rank_by = "log_loss"\ninference = "off"') as up:
        check = up.teams[0].check(model, sample=up.sample)
        score = up.teams[0].submit(model, sample=up.sample, receipt=tmp_path / "a.receipt")
    own = -np.log(np.choose(y, model.predict_proba(x).T))
    assert check.exact["log_loss"] == pytest.approx(own.mean(), abs=1e-5)
    assert score.metrics["log_loss"] == check.metrics["log_loss"] == pytest.approx(own.mean(), abs=0.002)
    assert np.diff(score.intervals["log_loss"])[0] == pytest.approx(3.92 * own.std() / len(y) ** 0.5, rel=0.1)


@either
def test_a_weighted_confusion_matrix_and_quadratic_kappa(tmp_path: Path, noise: str) -> None:
    costs = [[0, 1, 2.5], [2, 0, 1], [7, 3, 0]]
    settings = f'loss = {{ rule = "cost", costs = {costs} }}\nordered = true\n{BY_AGE}'
    with running(tmp_path, patients(RECORDS, 3, 0), ["0", "1", "2"], settings, noise=noise) as up:
        score, predicted = scored(up, LogisticRegression(), "label")
    for result, raw, among in parts(score, up.records):
        y = up.records.label.to_numpy()[among]
        want = (metrics.confusion_matrix(y, predicted[among], normalize="all") * costs).sum()
        require_mean(result.metrics["cost"], want, raw, "cost", 7, len(y))
        kappa = metrics.cohen_kappa_score(y, predicted[among], weights="quadratic")
        assert result.metrics["quadratic_kappa"] == pytest.approx(kappa, abs=1e-9 if noise == EXACT else 0.05)


@either
def test_clipped_errors(tmp_path: Path, noise: str) -> None:
    records = patients(RECORDS, 2, 0)
    records["label"] = (records.age / 5 * np.random.default_rng(1).lognormal(0, 0.4, RECORDS)).clip(0, 90).round(2)
    records.head(500).to_csv(tmp_path / "sample.csv", index=False)
    target = '{ label = "label", min = 0, max = 90, loss = { rule = "error", clip = 12 } }'
    settings = f'sample = "sample.csv"\ntargets = [{target}]\n{BY_AGE}'
    with running(tmp_path, records, None, settings, noise=noise, features=FEATURES) as up:
        score, predicted = scored(up, LinearRegression(), "predictions")
    for result, raw, among in parts(score, records):
        misses, table = (predicted.ravel() - records.label.to_numpy())[among].clip(-12, 12), raw["tables"][0]
        got, n = result.metrics, len(misses)
        require_mean(got["clipped_mae"], np.abs(misses).mean(), table, "clipped_mae", 12, n, 0.005)
        require_mean(got["clipped_rmse"] ** 2, np.square(misses).mean(), table, "clipped_rmse", 144, n, 0.005)
        require_mean(got["clipped_mean_error"] + 12, misses.mean() + 12, table, "clipped_mean_error", 24, n, 0.001)


def test_a_check_shows_the_log_loss_of_the_teams_own_model(tmp_path: Path) -> None:
    with running(tmp_path, patients(1000, 2, 0), ["no", "yes"], 'rank_by = "log_loss"') as up:
        x, y = up.records[FEATURES], up.records.label
        model = make_pipeline(StandardScaler(), LogisticRegression()).fit(x, y)
        own = metrics.log_loss(y, model.predict_proba(x))
        assert up.teams[0].check(model).exact["log_loss"] == pytest.approx(own, abs=1e-5)


@pytest.mark.parametrize("spread", [1, 7])
def test_errors_on_the_terms_of_version_1_are_those_on_the_grid_unless_it_hides_them(
    tmp_path: Path, spread: int
) -> None:
    records = patients(2000, 2, 0)
    records["label"] = (records.age / 5 + np.random.default_rng(1).normal(0, spread, len(records))).clip(-10, 40)
    records.head(500).to_csv(tmp_path / "sample.csv", index=False)
    target = f'{{ label = "label", grid = {list(range(-10, 41, 2))}, bins = 8, clipped = true }}'
    with running(tmp_path, records, None, f'sample = "sample.csv"\ntargets = [{target}]', features=FEATURES) as up:
        score, predicted = scored(up, LinearRegression(), "predictions", ranked=spread > 1)
    assert (predicted % 2 == 0).all()
    want = metrics.mean_absolute_error(2 * (records.label / 2).round(), predicted.astype(float))
    if spread == 1:
        assert "grid is too coarse" in score.raw["metrics"]["left_out"]["clipped_mae"]
    else:
        assert score.metrics["clipped_mae"] == pytest.approx(want, abs=1e-9)
