"""Two models are compared on the same patients, on real nodes."""

import html
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from sklearn import metrics
from sklearn.ensemble import GradientBoostingClassifier, RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier

import tallyboard
from tallyboard import _program

from consortium import patients, running

pytestmark = pytest.mark.filterwarnings("ignore::tallyboard.TallyboardWarning", "ignore:Stochastic Optimizer")
CLASSES = ["well", "ill"]


def fitted(*models: Any) -> list[Any]:
    training = patients(600, 2, seed=6)
    return [model.fit(training.drop(columns="label"), training.label) for model in models]


def figures(model: Any, records: Any, threshold: float = 0.5) -> Any:
    said = model.predict_proba(records.drop(columns="label"))[:, 1] > threshold
    return np.array(
        [
            metrics.accuracy_score(records.label, said),
            metrics.balanced_accuracy_score(records.label, said),
            metrics.recall_score(records.label, said),
            metrics.recall_score(records.label, said, pos_label=0),
        ]
    )


@pytest.mark.parametrize("threshold", [None, 0.2])
def test_the_differences_are_those_of_scikit_learn_and_are_never_ranked(
    tmp_path: Path, threshold: float | None
) -> None:
    records = patients(2000, 2, seed=5)
    linear, boosted, forest, network = fitted(
        LogisticRegression(max_iter=1000),
        GradientBoostingClassifier(n_estimators=20, random_state=0),
        RandomForestClassifier(9, max_depth=4, random_state=0),
        MLPClassifier([8], random_state=0),
    )
    settings = 'rank_by = "accuracy"\n' + (f"threshold = {threshold}" if threshold else "")
    with running(tmp_path, records, CLASSES, settings) as consortium:
        team = consortium.teams[0]
        alone = team.submit(linear, receipt=tmp_path / "alone.receipt")
        for first, second in [(network, forest), (boosted, linear), (linear, boosted)]:
            score = team.compare(first, second, receipt=tmp_path / "pair.receipt")
            want = [figures(model, records, threshold or 0.5) for model in (first, second)]
            got: Any = score.comparison
            assert list(got.index) == ["accuracy", "balanced_accuracy", "sensitivity", "specificity"]
            # An integer model can put a record that is on the threshold on its other side.
            assert np.abs(got.to_numpy().T[:3] - [*want, want[0] - want[1]]).max() < 0.0011
            assert score.inference_checked and ((got.low < got.difference) & (got.difference < got.high)).all()
        assert got["first"].accuracy == pytest.approx(alone.metrics["accuracy"]) and score.matrix.equals(alone.matrix)
        unpaired = np.sqrt(2) * np.diff(alone.intervals["accuracy"])[0]
        assert got.high.accuracy - got.low.accuracy < 0.8 * unpaired
        assert got.equals(team.verify(score.receipt, tmp_path / "pair.model").comparison)
        assert "not ranked" in repr(score)
        board = team.leaderboard().reset_index().set_index("number")
        assert board["rank"].dropna().to_dict() == {alone.number: 1}
        assert board.not_ranked[score.number] == "it compares two models"
        shown = subprocess.run(
            [_program.find(), "status", str(score.number), f"--trust={team.trust}"],
            capture_output=True,
            text=True,
            check=True,
        )
        assert f"{got.difference.accuracy:+.4f}" in shown.stdout
        with urllib.request.urlopen(f"{consortium.running['pages'][0]}/submissions/{score.number}") as page:
            assert f"<b>{got.difference.accuracy:+.4f}</b>" in html.unescape(page.read().decode())
        subprocess.run([_program.find(), "audit", f"--trust={team.trust}"], check=True)


def test_a_comparison_is_paid_for_from_the_budget(tmp_path: Path) -> None:
    records = patients(2000, 2, seed=5)
    first, second = fitted(
        LogisticRegression(max_iter=1000), GradientBoostingClassifier(n_estimators=20, random_state=0)
    )
    noise = "{ epsilon = 8, teams = 1, scores_per_team = 1, withdrawals = 2 }"
    with running(tmp_path, records, CLASSES, "", noise=noise, teams=1) as consortium:
        score = consortium.teams[0].compare(first, second, receipt=tmp_path / "pair.receipt")
        with pytest.raises(tallyboard.BudgetSpent):
            consortium.teams[0].compare(second, first)
    assert (score.privacy.budget_spent or 0) > 0.98 and score.comparison is not None and score.rank_bound is None
    assert np.abs(score.comparison.difference - figures(first, records) + figures(second, records)).max() < 0.012


@pytest.mark.parametrize(
    ("classes", "settings", "why"), [(3, "", "two classes"), (2, 'inference = "off"', "is proved")]
)
def test_what_cannot_be_compared_is_refused_and_takes_no_quota(
    tmp_path: Path, classes: int, settings: str, why: str
) -> None:
    records = patients(500, classes, seed=5)
    model = LogisticRegression(max_iter=1000).fit(records.drop(columns="label"), records.label)
    with running(tmp_path, records, ["a", "b", "c"][:classes], settings) as consortium:
        with pytest.raises(tallyboard.TallyboardError, match=why):
            consortium.teams[0].compare(model, model, sample=consortium.sample)
        assert consortium.teams[0].submit(model, sample=consortium.sample, wait=False).submissions_left == 19
