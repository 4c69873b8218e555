"""Open bugs that the checks of channels and of features' names have left."""

from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from sklearn.compose import make_column_transformer
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from test_pictures import recorded, stays

import tallyboard
from tallyboard import patients

from consortium import named, running


@pytest.fixture(autouse=True)
def here(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@pytest.mark.xfail(reason="F800")
@pytest.mark.parametrize("second", ["II|II"])
def test_a_signal_that_only_the_layout_has_keeps_its_unit(second: str, tmp_path: Path) -> None:
    """F800"""
    Path("layout.hea").write_text("layout 2 250 0\n~ 0 1/mV 16 0 0 0 0 II\n~ 0 1/mmHg 16 0 0 0 0 ABP\n")
    for name, segments in (("a", "II ABP:mmHg|II"), ("b", second)):
        lines = [f"{part} 2" for part in recorded(name, segments)[0].split("|")]
        Path(f"whole{name}.hea").write_text("\n".join([f"whole{name}/3 2 250 4", "layout 0", *lines, ""]))
    patients.convert(pd.DataFrame({"x": ["wholea.hea", "wholeb.hea"]}), tmp_path / "out", ["x"])


@pytest.mark.xfail(reason="F800")
@pytest.mark.parametrize("earlier", ["E1"])
def test_one_encounter_in_two_rows_makes_no_channels(earlier: str, tmp_path: Path) -> None:
    """F801"""
    cells = [stays(earlier), stays("E1", "E2"), stays("E3", "E4")]
    patients.convert(pd.DataFrame([{"x": cell} for cell in cells]), tmp_path / "out", ["x"])


@pytest.mark.xfail(reason="F800")
@pytest.mark.parametrize("prefix", ["X"])
def test_made_up_names_are_not_taken_for_the_challenges(prefix: str, tmp_path: Path) -> None:
    """F802: scikit-learn calls an array's columns x0, x1, x2."""
    random = np.random.default_rng(0)
    values = random.normal(size=(800, 3)).round(2)
    labels = (2 * values[:, 0] - values[:, 2] + random.normal(size=800) > 0).astype(int)
    table = pd.DataFrame(values, columns=[f"{prefix}{n}" for n in (1, 2, 3)]).assign(label=labels)
    first = make_column_transformer((StandardScaler(), [2]), remainder="passthrough", verbose_feature_names_out=False)
    model = make_pipeline(first.set_output(transform="pandas"), LogisticRegression()).fit(values, labels)
    exact = roc_auc_score(labels, model.predict_proba(values)[:, 1])
    named(table, ["no", "yes"]).to_csv(tmp_path / "sample.csv", index=False)
    with running(tmp_path, table, ["no", "yes"], 'sample = "sample.csv"\n', teams=1) as up:
        assert up.teams[0].check(model).metrics["auroc"] == pytest.approx(exact, abs=0.003)


@pytest.mark.xfail(reason="F803")
@pytest.mark.parametrize("segments", ["? ?|II I"])
def test_names_that_only_later_segments_have_are_compared(segments: str, tmp_path: Path) -> None:
    """F803"""
    lines = [f"{part} 2" for part in recorded("part", segments)[0].split("|")]
    Path("whole.hea").write_text("\n".join(["whole/2 2 250 4", *lines, ""]))
    with pytest.raises(tallyboard.SetupError, match="another place"):
        patients.convert(pd.DataFrame({"x": ["whole.hea", recorded("a", "I II")[0]]}), tmp_path / "out", ["x"])


@pytest.mark.xfail(reason="F800")
@pytest.mark.parametrize("counts", [(1, 2)])
def test_a_list_of_recordings_for_each_lead_may_have_any_length(counts: tuple[int, int], tmp_path: Path) -> None:
    """F804"""
    one, two = recorded("a", "I|II")[0].split("|")
    patients.convert(pd.DataFrame([{"x": [[one] * n, [two] * n]} for n in counts]), tmp_path / "out", ["x"])
