"""With no integer model, the runtime rounds the surest risks to 0 or 1. Only real records can show that harmless."""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from lightgbm import LGBMClassifier
from sklearn.datasets import load_breast_cancer, load_digits
from sklearn.discriminant_analysis import LinearDiscriminantAnalysis
from sklearn.linear_model import LogisticRegression, SGDClassifier
from sklearn.metrics import roc_auc_score
from sklearn.neural_network import MLPClassifier

import tallyboard

from consortium import named, running

CLASSES = ["no", "yes"]


def split(features: Any, labels: Any, seed: int, count: int) -> tuple[pd.DataFrame, pd.DataFrame]:
    table = pd.DataFrame(features).add_prefix("f").assign(label=labels.astype(int))
    table = table.iloc[np.random.default_rng(seed).permutation(len(table))]
    return named(table[:count], CLASSES), table[count:]


CANCER, DIGITS = load_breast_cancer(), load_digits()
TUMOURS = split(CANCER.data, CANCER.target == 0, 0, 284)
FEW_EIGHTS, MORE_EIGHTS = (split(DIGITS.data, DIGITS.target == 8, *draw) for draw in [(1, 60), (2, 284)])
STEEP = SGDClassifier("log_loss", random_state=0)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("tables", "model", "is_public_shuffled", "has_own_sample", "is_scored"),
    [
        (TUMOURS, LinearDiscriminantAnalysis(), False, False, True),
        (TUMOURS, LinearDiscriminantAnalysis(), True, True, True),
        (TUMOURS, LogisticRegression(max_iter=300), True, True, True),
        (TUMOURS, MLPClassifier(random_state=0), True, True, True),
        (FEW_EIGHTS, STEEP, False, False, False),
        (FEW_EIGHTS, STEEP, True, False, False),
        (FEW_EIGHTS, STEEP, True, True, False),
        (MORE_EIGHTS, STEEP, False, False, False),
    ],
)
def test_sure_risks_are_refused_only_if_their_order_counts(
    tmp_path: Path, tables: Any, model: Any, is_public_shuffled: bool, has_own_sample: bool, is_scored: bool
) -> None:
    """F610, F690"""
    (training, test), random = tables, np.random.default_rng(0)
    model.fit(training.drop(columns="label"), training.label)
    exact = roc_auc_score(test.label, model.predict_proba(test.drop(columns="label"))[:, 1])
    public = training.apply(lambda column: random.permutation(column.to_numpy())) if is_public_shuffled else training
    public.to_csv(tmp_path / "sample.csv", index=False)
    with running(tmp_path, test, CLASSES, 'sample = "sample.csv"\ninference = "off"\n', teams=1) as up:
        team, own = up.teams[0], training if has_own_sample else None
        if is_scored:
            assert team.submit(model, sample=own, progress=None).metrics["auroc"] == pytest.approx(exact, abs=0.002)
        else:
            with pytest.raises(tallyboard.ConversionError, match="ranks label otherwise"):
                team.submit(model, sample=own, progress=None)
            assert team.submit(model, sample=own, progress=None, force=True).metrics["auroc"] < exact - 0.02


@pytest.mark.xfail(reason="F610")
def test_a_sound_model_is_scored_with_only_a_shuffled_sample(tmp_path: Path) -> None:
    test_sure_risks_are_refused_only_if_their_order_counts(
        tmp_path, TUMOURS, LinearDiscriminantAnalysis(), is_public_shuffled=True, has_own_sample=False, is_scored=True
    )


@pytest.mark.filterwarnings("ignore")
@pytest.mark.xfail(reason="F742", raises=tallyboard.ConversionError)
def test_a_sound_model_that_is_sure_of_most_records_is_scored(tmp_path: Path) -> None:
    training, others = split(DIGITS.data, DIGITS.target == 0, 0, 300)
    public, test = named(others[:400], CLASSES), others[400:]
    model = LinearDiscriminantAnalysis().fit(training.drop(columns="label"), training.label)
    exact = roc_auc_score(test.label, model.predict_proba(test.drop(columns="label"))[:, 1])
    public.to_csv(tmp_path / "sample.csv", index=False)
    with running(tmp_path, test, CLASSES, 'sample = "sample.csv"\ninference = "off"\n', teams=1) as up:
        assert up.teams[0].submit(model, progress=None).metrics["auroc"] == pytest.approx(exact, abs=0.002)


@pytest.mark.xfail(reason="F742", raises=tallyboard.ConversionError)
def test_a_sound_model_of_few_trees_is_scored(tmp_path: Path) -> None:
    random = np.random.default_rng(0)
    table = pd.DataFrame(random.normal(size=(1600, 3)).round(2), columns=["a", "b", "c"])
    table["label"] = (2 * table.a - table.c + random.normal(size=1600) > 0).astype(int)
    training, test = table[:800], table[800:]
    model = LGBMClassifier(n_estimators=5, n_jobs=1, verbose=-1).fit(training.drop(columns="label"), training.label)
    exact = roc_auc_score(training.label, model.predict_proba(training.drop(columns="label"))[:, 1])
    named(training, CLASSES).to_csv(tmp_path / "sample.csv", index=False)
    with running(tmp_path, test, CLASSES, 'sample = "sample.csv"\ninference = "off"\n', teams=1) as up:
        assert up.teams[0].check(model).metrics["auroc"] == pytest.approx(exact, abs=0.002)
