import os
import signal
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import onnx.parser
import onnxruntime  # type: ignore[import-untyped]
import pandas as pd
import pytest
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from sklearn.tree import DecisionTreeClassifier

import tallyboard
from tallyboard import _program

from conftest import AS_FLOATS
from consortium import Consortium, named, patients, running


def tree(seed: int, depth: int = 3) -> Any:
    training = named(patients(300, 2, 100 + seed), ["well", "ill"])
    return DecisionTreeClassifier(max_depth=depth, random_state=0).fit(training.drop(columns="label"), training.label)


@pytest.mark.usefixtures("one_day")
def test_a_file_is_scored_once_and_its_receipt_is_checked(two: Consortium, monkeypatch: pytest.MonkeyPatch) -> None:
    team = two.teams[1]
    _program.run(["profile", "set", "owls", f"--trust={team.trust}", f"--key={team.key}"])
    try:
        Path("-model.onnx").write_bytes(tallyboard.to_onnx(tree(0), tallyboard.challenge()))
        notes: list[str] = []
        score = tallyboard.submit("-model.onnx", title="--wait", progress=notes.append)
    finally:
        _program.run(["profile", "remove", "owls"])
    assert notes[0] == f"saved as submission {score.number}; 19 more today"
    assert notes[-1] == "published"
    assert (score.title, score.records, len(score.hospitals), score.coverage) == ("--wait", 4000, 5, 1)
    assert score.intervals["auroc"][0] < score.metrics["auroc"] < score.intervals["auroc"][1]
    assert "does not prove" in repr(score)
    assert team.check(tree(0), sample=two.sample, bins=score.bins).metrics == score.metrics
    again = team.submit(tree(0), wait=False)
    assert (again.number, again.quota_left) == (score.number, 19)
    assert again.submissions_left == 19

    short = score.receipt.with_suffix(".short")
    _program.run(team._online("receipt --short", score.number, out=short))
    with pytest.raises(tallyboard.BadReceipt, match="short receipt"):
        team.verify(short)
    assert team.verify(short, allow_short=True).metrics == score.metrics
    words = repr(team.verify(short, allow_short=True))
    assert "on the members' word" in words and "in full" not in words and "in full" in repr(score)

    assert team.verify(score.receipt).raw == score.raw
    forged = bytearray(score.receipt.read_bytes())
    forged[len(forged) // 2] ^= 1
    score.receipt.write_bytes(forged)
    with pytest.raises(tallyboard.BadReceipt, match="Do not rely on this one"):
        team.verify(score.receipt)


def test_a_narrow_group_can_be_counted_in_given_bins(two: Consortium) -> None:
    team, x = two.teams[0], two.records.drop(columns="label")
    model = LogisticRegression(max_iter=1000).fit(x, two.sample.label)
    bins = team.check(model).raw["trial"]["bins"]
    risks = model.predict_proba(x)[:, 0]
    group = pd.concat([two.sample[risks < np.quantile(risks, 0.03)]] * 5)
    assert team.check(model, sample=group, bins=bins).bins == bins


def test_a_published_score_needs_no_patience(two: Consortium) -> None:
    score = two.teams[0].submit(tree(0), progress=None)
    assert two.teams[0].wait(score.number, patience=0).metrics == score.metrics


@pytest.mark.filterwarnings("error::pytest.PytestUnhandledThreadExceptionWarning")
def test_patience_may_be_endless(two: Consortium) -> None:
    score = two.teams[0].submit(tree(0), progress=None)
    assert two.teams[0].wait(score.number, patience=float("inf")).metrics == score.metrics


def test_each_error_has_its_type_and_a_way_out(two: Consortium, monkeypatch: pytest.MonkeyPatch) -> None:
    team = two.teams[1]
    stranger = _program.run(["keygen", "team", "stranger"])["key"]
    cases: list[tuple[type[Exception], str, Callable[[], object]]] = [
        (tallyboard.SetupError, "TALLYBOARD_TRUST", lambda: tallyboard.submit(tree(1))),
        (tallyboard.SetupError, "trust file", lambda: replace(team, trust="nowhere").leaderboard()),
        (tallyboard.SetupError, "keygen", lambda: replace(team, key="nowhere").submit(tree(1))),
        (tallyboard.SetupError, "profile set", lambda: tallyboard.Client(profile="nobody").challenge()),
        (tallyboard.SetupError, "no column age", lambda: team.check(tree(1), sample=two.records[["ward"]])),
        (tallyboard.NotFound, "challenge list", lambda: team.leaderboard("nothing")),
        (tallyboard.NotFound, "no submission 999", lambda: team.wait(999)),
        (tallyboard.NotAllowed, "organiser", lambda: replace(team, key=stranger).submit(tree(1))),
        (tallyboard.BadModel, "give the path of an ONNX file", lambda: team.submit("nowhere.onnx")),
        (tallyboard.BadModel, "not an ONNX model", lambda: team.submit(b"words")),
        (tallyboard.Unreachable, "doctor", lambda: replace(team, proxy="http://127.0.0.1:1", timeout=0.2).challenge()),
    ]
    for error, words, call in cases:
        with pytest.raises(error, match=words):
            call()
    monkeypatch.setenv("TALLYBOARD_PROGRAM", "nowhere")
    with pytest.raises(tallyboard.SetupError, match="unset it"):
        team.challenge()


def test_a_raw_logit_is_stopped_and_its_risk_is_scored_as_scikit_learn_would(two: Consortium) -> None:
    team, x, y = two.teams[0], two.records.drop(columns="label"), two.records.label
    fitted = LogisticRegression().fit(x[list(team.challenge().features)], y)
    weights = ", ".join(f"{weight:f}" for weight in fitted.coef_[0])
    raw = onnx.parser.parse_model(f"""
        <ir_version: 8, opset_import: ["": 17]>
        logit (float[N, 4] x) => (float[N, 1] y)
        <float[4, 1] w = {{{weights}}}, float[1] b = {{{fitted.intercept_[0] - 2:f}}}>
        {{ y = Gemm(x, w, b) }}""")
    for call in team.check, team.submit:
        with pytest.raises(tallyboard.BadModel, match=r"would count as tied.*Sigmoid"):
            call(raw, sample=two.sample)
    with pytest.warns(tallyboard.TallyboardWarning, match=r"sent all the same.*Sigmoid"):
        assert team.submit(raw, sample=two.sample, force=True, wait=False).number

    exact = roc_auc_score(y, fitted.predict_proba(x[fitted.feature_names_in_])[:, 1])
    assert team.check(fitted, sample=two.sample, classes=["well", "ill"]).exact["auroc"] == pytest.approx(
        exact, abs=1e-5
    )
    score = team.submit(fitted, sample=two.sample.head(500), classes=["well", "ill"])
    assert abs(score.metrics["auroc"] - exact) < min(0.002, score.bins_could_hide["auroc"])


def test_proofs_of_inference_are_checked_with_the_model(tmp_path: Path) -> None:
    # Its scales are coarser than the random records on which the conversion is checked.
    settings = "default_scale = { min = -100, max = 250, decimals = 1 }\nproof_sample = 100"
    with running(tmp_path, patients(200, 2, 1), ["well", "ill"], settings, sample=False) as up:
        team, model = up.teams[0], tree(0, depth=5)
        by_name = LogisticRegression().fit(up.records[["ward", "age"]], up.records.label.map({0: "well", 1: "ill"}))
        assert team.check(by_name, sample=up.sample).inference_proved, "reordering must not cost the proof"
        with pytest.raises(tallyboard.NotFound, match="ask its organiser"):
            team.sample()
        assert team.check(model, sample=up.sample).agreement == 1
        score = team.submit(model, sample=up.sample)
        assert score.matrix.to_numpy().tolist() == up.matrix(model.predict(up.records.drop(columns="label")) == "ill")
        assert score.inference_proved and score.inference_checked
        assert score.proof.extent == "sampled" and 0 < score.proof.misreported_at_most < score.records
        assert score.could_move["accuracy"] == score.proof.misreported_at_most / score.records
        assert "on a sample, not exactly" in repr(score)
        assert "but for its proofs of inference" in repr(team.wait(score.number))
        file = tallyboard.to_onnx(model, team.challenge())
        assert team.verify(score.receipt, file).inference_checked
        certified = onnxruntime.InferenceSession(team.integer_model(file, score))
        labels, bins = certified.run(
            ["label", "bin"], {"features": up.records.drop(columns="label").to_numpy("float32")}
        )
        assert score.matrix.to_numpy().tolist() == up.matrix(labels)
        assert score.histogram is not None
        assert score.histogram.sum().tolist() == np.bincount(bins, minlength=score.histogram.shape[1]).tolist()
        assert team.integer_model(file) != team.integer_model(file, score), "a submission brings its own bins"
        with pytest.raises(tallyboard.TallyboardError, match="not the submitted model"):
            team.integer_model(tallyboard.to_onnx(tree(1), team.challenge()), score)
        with pytest.raises(tallyboard.BadReceipt):
            team.verify(score.receipt, tallyboard.to_onnx(tree(1), team.challenge()))


def test_cohorts_are_ranked_apart_and_the_quota_ends(tmp_path: Path) -> None:
    with running(tmp_path, patients(1000, 2, 1), ["well", "ill"], AS_FLOATS, hospitals=10) as up:
        team = up.teams[0]
        assert team.leaderboard().empty
        weak, fair = team.submit(tree(0, depth=1), title="=1+1"), team.submit(tree(0, depth=2), title="NaN")

        # The ledger waits ten seconds for a hospital that has gone, and then leaves out its cell.
        os.kill(up.running["hospitals"][0]["pid"], signal.SIGKILL)
        with pytest.raises(tallyboard.StillPending, match=r"call wait\(3\)") as pending:
            team.submit(tree(0, depth=3), patience=0.2)
        narrow = team.wait(pending.value.number)
        assert narrow.records == 500
        assert narrow.unranked and narrow.unranked in repr(narrow) and fair.unranked is None

        board = team.leaderboard()
        assert board.lacks_records.sum() == 0 and board.other_records.sum() == 0
        assert board.index.tolist() == [(1, 1), (1, 2), (2, 1)]
        assert board.number.tolist() == [fair.number, weak.number, narrow.number]
        assert board.auroc.tolist() == [score.metrics["auroc"] for score in (fair, weak, narrow)]
        assert board.title.tolist() == ["NaN", "'=1+1", ""]

        challenge = team.challenge()
        with pytest.raises(tallyboard.QuotaExceeded, match="resets at"):
            for seed in range(1, 42):  # two days' worth, in case midnight passes
                team.submit(tallyboard.to_onnx(tree(seed), challenge), wait=False)


def test_a_submission_that_is_set_aside_ends_its_wait(tmp_path: Path) -> None:
    with running(tmp_path, patients(1000, 2, 1), ["well", "ill"], AS_FLOATS) as up:
        os.kill(up.running["hospitals"][0]["pid"], signal.SIGKILL)  # with four, there is no cohort
        team, (settings,) = up.teams[0], tmp_path.rglob("member.toml")
        saved = team.submit(tree(0), wait=False)
        _program.run(["member", "set-aside", str(saved.number), "--reason=requested", f"--config={settings}"])
        with pytest.raises(tallyboard.SetAside, match="its team asked for that; it will never be scored"):
            team.wait(saved)
        with pytest.raises(tallyboard.SetAside):
            team.wait(saved, patience=0)
        assert team.leaderboard().empty


def test_a_class_that_noise_swamps_gives_a_warning_and_no_balanced_accuracy(tmp_path: Path) -> None:
    records = patients(20_000, 2, seed=5).assign(label=lambda table: (table.index < 2).astype(int))
    noise = "{ epsilon = 8, teams = 2, scores_per_team = 4, uniform = true }"
    with running(tmp_path, records, ["well", "ill"], AS_FLOATS, noise=noise) as consortium:
        with pytest.warns(tallyboard.TallyboardWarning, match='swamps the records whose label is "ill"'):
            scores = [consortium.teams[0].submit(tree(0, depth), progress=None) for depth in range(1, 5)]
        swamped = [score.raw["metrics"] for score in scores if score.raw["metrics"]["sensitivity"] is None]
        assert swamped and all(figures["balanced_accuracy"] is None for figures in swamped)


@pytest.mark.filterwarnings("ignore::tallyboard.TallyboardWarning")
def test_a_study_of_one_model_spends_its_whole_budget_and_gets_its_auroc(tmp_path: Path) -> None:
    records = patients(2000, 2, seed=5)
    features = records.drop(columns="label")
    model = LogisticRegression(max_iter=1000).fit(features, records.label)
    noise = "{ epsilon = 8, teams = 1, scores_per_team = 1 }"
    with running(tmp_path, records, ["no", "yes"], "", hospitals=30, noise=noise, teams=1) as consortium:
        score = consortium.teams[0].submit(model, receipt=tmp_path / "receipt", progress=None)
    assert 0.98 < (score.privacy.budget_spent or 0) <= 1 and 7.9 < (score.privacy.epsilon_spent or 0) <= 8
    assert score.privacy.sigma < 1.2
    exact = roc_auc_score(records.label, model.predict_proba(features)[:, 1])
    assert score.metrics["auroc"] == pytest.approx(exact, abs=0.015)


def test_a_score_with_noise_says_so(tmp_path: Path) -> None:
    records = patients(1000, 2, seed=5)
    noise = "{ epsilon = 8, teams = 2, scores_per_team = 1, uniform = true }"
    model = LogisticRegression(max_iter=1000).fit(records.drop(columns="label"), records.label)
    with running(tmp_path, records, ["no", "yes"], "", noise=noise) as consortium:
        team = consortium.teams[0]
        notes: list[str] = []
        with pytest.warns(tallyboard.TallyboardWarning, match="left out because noise could put it far off"):
            score = team.submit(model, receipt=tmp_path / "receipt", progress=notes.append)
        assert notes[0].endswith("the privacy budget allows 0 more in all")
        assert score.privacy.kind == "noisy" and score.privacy.epsilon == 8 and 4 < score.privacy.sigma < 10
        assert score.privacy.budget_spent and "noise of sigma" in repr(score)
        assert score.histogram is not None and (score.histogram >= 0).all(axis=None)
        assert min(min(row) for row in score.raw["signed"]["histogram"]) < 0
        assert team.leaderboard().privacy.tolist() == ["noisy"]
        model.intercept_ += 1
        with pytest.raises(tallyboard.BudgetSpent, match="do not reset"):
            team.submit(model)


def test_a_model_is_checked_where_there_is_no_sample(tmp_path: Path) -> None:
    """W531."""
    with (
        running(tmp_path, patients(500, 2, 1), ["well", "ill"], AS_FLOATS, sample=False) as up,
        pytest.warns(tallyboard.TallyboardWarning, match="sample"),
    ):
        checked = up.teams[0].check(tree(0))
    assert (checked.metrics, checked.exact, checked.bins) == ({}, {}, None)


@pytest.mark.parametrize("name", ["nowhere.csv", "empty.csv", "empty.npz", "empty.parquet"])
def test_a_sample_that_cannot_be_read_is_a_setup_error(two: Consortium, name: str) -> None:
    """W532."""
    if name.startswith("empty"):
        Path(name).touch()
    with pytest.raises(tallyboard.SetupError, match="sample"):
        two.teams[0].submit(tree(0), sample=name)


def test_a_samples_ending_may_be_in_capitals(two: Consortium) -> None:
    """W532."""
    named(patients(2000, 2, 5), ["well", "ill"]).to_csv("SAMPLE.CSV", index=False)
    assert two.teams[0].check(tree(0), sample="SAMPLE.CSV").metrics


def test_every_call_of_a_client_is_also_a_function() -> None:
    calls = {name for name, value in vars(tallyboard.Client).items() if callable(value) and not name.startswith("_")}
    assert "submit" in calls
    assert calls <= set(tallyboard.__all__) & set(vars(tallyboard))


def test_a_fitted_model_in_place_of_its_file_says_which_file_to_give() -> None:
    fitted: Any = LogisticRegression()
    with pytest.raises(tallyboard.SetupError, match=r"not a LogisticRegression; give the \.model file"):
        tallyboard.verify("first.receipt", fitted)
    with pytest.raises(tallyboard.SetupError, match="not a LogisticRegression"):
        tallyboard.integer_model(fitted, 1)
