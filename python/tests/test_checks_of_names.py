"""Open bugs that the checks of features' names have left."""

from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from sklearn.compose import make_column_transformer
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from consortium import named, running


@pytest.fixture(autouse=True)
def here(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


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
