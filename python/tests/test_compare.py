"""Two models are compared on the same patients, on real nodes."""

import html
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from scipy import stats
from sklearn import metrics
from sklearn.ensemble import GradientBoostingClassifier, RandomForestClassifier
from sklearn.linear_model import LinearRegression, LogisticRegression
from sklearn.multioutput import MultiOutputClassifier
from sklearn.neural_network import MLPClassifier
from sklearn.tree import DecisionTreeRegressor

import tallyboard
from tallyboard import _program

from consortium import patients, running

pytestmark = pytest.mark.filterwarnings("ignore::tallyboard.TallyboardWarning", "ignore:Stochastic Optimizer")
CLASSES = ["no", "yes"]


def fitted(*models: Any) -> list[Any]:
    training = patients(600, 2, seed=6)
    return [model.fit(training.drop(columns="label"), training.label) for model in models]


def figures(model: Any, records: Any, threshold: float = 0.5) -> Any:
    risks = model.predict_proba(records.drop(columns="label"))[:, 1]
    said = risks > threshold
    return np.array(
        [
            metrics.accuracy_score(records.label, said),
            metrics.balanced_accuracy_score(records.label, said),
            metrics.recall_score(records.label, said),
            metrics.recall_score(records.label, said, pos_label=0),
            metrics.roc_auc_score(records.label, risks),
            metrics.brier_score_loss(records.label, risks),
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
            assert list(got.index) == ["accuracy", "balanced_accuracy", "sensitivity", "specificity", "auroc", "brier"]
            # An integer model can put a record that is on the threshold on its other side.
            assert (np.abs(got.to_numpy().T[:3] - [*want, want[0] - want[1]]) < [*[0.0011] * 4, 0.003, 0.001]).all()
            assert score.inference_checked and ((got.low < got.difference) & (got.difference < got.high)).all()
        assert got["first"].accuracy == pytest.approx(alone.metrics["accuracy"]) and not score.metrics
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
    want = np.delete(figures(first, records) - figures(second, records), 4)  # AUROC takes exact counts
    assert np.abs(score.comparison.difference - want).max() < 0.012


def paired(first: Any, second: Any, greatest: Any) -> Any:
    """A paired t-test whose variance allows for two more records with the greatest difference."""
    gaps, n = first - second, len(first)
    error = np.sqrt(stats.sem(gaps) ** 2 + 2 * np.square(greatest) / (n * (n - 1)))
    return [gaps.mean(0), *stats.t.interval(0.95, n - 1, gaps.mean(0), error)]


@pytest.mark.parametrize("inference", ["required", "off"])
def test_the_intervals_are_those_of_a_paired_t_test_and_of_delong(tmp_path: Path, inference: str) -> None:
    records = patients(2000, 2, seed=5)
    models = fitted(LogisticRegression(max_iter=1000), LogisticRegression(C=0.005, max_iter=1000))
    with running(tmp_path, records, CLASSES, f'rank_by = "log_loss"\ninference = "{inference}"') as consortium:
        score = consortium.teams[0].compare(models[0], models[1], receipt=tmp_path / "pair.receipt")
    assert score.inference_proved == (inference == "required") and score.comparison is not None
    x, y = records.drop(columns="label"), records.label.to_numpy()
    a, b = (
        np.array(bins["risks"])[np.searchsorted(bins["edges"], model.predict_proba(x)[:, 1] - 1e-7)]
        for model, bins in zip(models, [score.raw["bins"], score.raw["second_bins"]], strict=True)
    )
    wins = np.subtract(*(np.sign(risks[y == 1, None] - risks[y == 0]) / 2 for risks in (a, b)))
    reach = 1.96 * np.sqrt(sum(stats.sem(wins.mean(axis)) ** 2 + 2 / wins.shape[axis] ** 2 for axis in (0, 1)))
    values = np.array(score.raw["bins"]["risks"] + score.raw["second_bins"]["risks"])
    worst = max(values.max(), 1 - values.min())
    for name, want in {
        "brier": paired((a - y) ** 2, (b - y) ** 2, worst**2),
        "log_loss": paired(-np.log(abs(1 - y - a)), -np.log(abs(1 - y - b)), -np.log(1 - worst)),
        "auroc": wins.mean() + np.array([0, -reach, reach]),
    }.items():
        assert score.comparison.loc[name].to_numpy()[2:] == pytest.approx(want, abs=1e-4)


@pytest.mark.parametrize("noise", ['"off"', "{ epsilon = 8, teams = 2, scores_per_team = 10, withdrawals = 2 }"])
@pytest.mark.parametrize("kind", ["classes", "number"])
def test_a_loss_over_classes_and_a_numbers_error(tmp_path: Path, kind: str, noise: str) -> None:
    records = patients(10_000, 3, seed=5)
    x, y = records.drop(columns="label"), records.label.to_numpy()
    if kind == "classes":
        target = 'bins = 32, classes = ["0", "1", "2"], loss = { rule = "log_loss", clip = 0.01, parts = 19 }'
        name, greatest = "log_loss", np.log(100)
        models = [LogisticRegression(max_iter=1000), RandomForestClassifier(9, max_depth=3, random_state=0)]
        losses = [-np.log(np.choose(y, m.fit(x[:500], y[:500]).predict_proba(x).T).clip(0.01, 0.99)) for m in models]
    else:
        target, name = "min = -5, max = 25", "mae" if noise == '"off"' else "clipped_mae"
        records["label"] = y = (y + records.age.to_numpy() / 10).round(2)
        greatest = 30 if noise == '"off"' else 5 * y[:2000].std()
        models = [LinearRegression(), DecisionTreeRegressor(max_depth=2)]
        losses = [abs(m.fit(x[:500], y[:500]).predict(x) - y) for m in models]
    records.head(2000).to_csv(tmp_path / "sample.csv", index=False)
    settings = f'sample = "sample.csv"\ntargets = [{{ label = "label", {target} }}]\n'
    settings += 'subgroups = [{ column = "age", cuts = [60] }]'
    with running(tmp_path, records, None, settings, noise=noise, features=list(x.columns)) as consortium:
        score = consortium.teams[0].compare(models[0], models[1], receipt=tmp_path / "pair.receipt")
        subprocess.run([_program.find(), "audit", f"--trust={consortium.teams[0].trust}"], check=True)
        with urllib.request.urlopen(f"{consortium.running['pages'][0]}/submissions/{score.number}") as page:
            assert "60 and over" in page.read().decode()
    assert score.inference_checked
    for result, among in zip([score, *score.subgroups.values()], [x.age > -99, x.age < 60, x.age >= 60], strict=True):
        assert result.comparison is not None
        got: Any = result.comparison.loc[name]
        want, low, high = paired(losses[0][among], losses[1][among], greatest)
        assert abs(got.difference - want) < (0.003 if noise == '"off"' else got.high - got.low)
        # Noise makes a subgroup's interval for the number about seven and a half times as wide, and allowing
        # for one hospital that widens the noise multiplies that.
        widened = 1 if noise == '"off"' else score.raw["privacy"]["allowed_sigma"] / score.privacy.sigma
        assert 0.95 < (got.high - got.low) / (high - low) < (2 if noise == '"off"' else 8 * widened)


def test_several_labels_with_weights_are_compared_by_their_mean(tmp_path: Path) -> None:
    x = patients(2000, 2, seed=5).drop(columns="label")
    y = x[[]].assign(a=patients(2000, 2, seed=5).label, b=patients(2000, 4, seed=5).label // 3)
    x.join(y).to_csv(tmp_path / "sample.csv", index=False)
    target = '[[targets]]\nlabel = "{}"\nclasses = ["0", "1"]\nloss = {{ rule = "log_loss", weights = {} }}\n'
    settings = 'sample = "sample.csv"\n' + target.format("a", [2, 2]) + target.format("b", [1, 1])
    models = [MultiOutputClassifier(LogisticRegression(C=c, max_iter=1000)).fit(x[:300], y[:300]) for c in (1, 0.005)]
    with running(tmp_path, x.join(y), None, settings, features=list(x.columns)) as consortium:
        score = consortium.teams[0].compare(models[0], models[1], outputs=["a", "b"], receipt=tmp_path / "pair.receipt")
    want = np.zeros((2, 2))
    for m, t in np.ndindex(2, 2):
        bins = score.raw[["bins", "second_bins"][m]]
        edges, risks = (np.reshape(bins[name], (2, -1))[t] for name in ("edges", "risks"))
        stepped = risks[np.searchsorted(edges, models[m].predict_proba(x)[t][:, 1] - 1e-7)]
        want[m, t] = (2 - t) * metrics.log_loss(y.iloc[:, t], stepped)
    for got, own in [(score.comparison, want.mean(1)), (score.comparisons["b"], want[:, 1])]:
        assert got is not None and got.loc["log_loss"].to_numpy()[:2] == pytest.approx(own, abs=2e-4)
