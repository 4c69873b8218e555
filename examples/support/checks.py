"""What nobody in a real consortium could do: pool the records, and count again in the clear."""

from typing import Any

import numpy as np
import pandas as pd
from sklearn.metrics import confusion_matrix, roc_auc_score

import tallyboard

LEAST_AGREEMENT = 0.995


def check_score(score: tallyboard.Score, model: Any, pooled: pd.DataFrame, client: tallyboard.Client) -> str:
    """Raises AssertionError unless the score is exact, over all records and in each subgroup. Says what it found."""
    challenge = client.challenge(score.challenge)
    file = tallyboard.to_onnx(model, challenge)
    assert score.inference_proved and client.verify(score.receipt, file).inference_checked
    parts = list(zip([score, *score.subgroups.values()], [pooled, *subgroups(pooled)], strict=True))
    equal = all(equals_scikit_learn(result, model, records) for result, records in parts)

    # What is proved is the model's integer form. The counts must be exactly its, and need only be near the original's.
    for result, records in parts:
        trial = client.check(file, challenge.name, sample=records, bins=score.bins)
        assert (result.matrix.to_numpy().tolist(), result.metrics) == (trial.raw["trial"]["matrix"], trial.metrics)
    as_predicted = pooled.assign(outcome=model.predict(pooled[model.feature_names_in_]))
    agreement = client.check(file, challenge.name, sample=as_predicted).metrics["accuracy"]
    assert agreement >= LEAST_AGREEMENT
    found = f"{score.title}: proved. Every count equals the integer model's"
    if equal:
        return f"{found}, and here scikit-learn's too."
    moved = np.abs((count(score, model, pooled)[1] - np.asarray(score.histogram)).cumsum(axis=1)).sum()
    reclassed = round((1 - agreement) * len(pooled))
    return f"{found}. Against scikit-learn, records in another class: {reclassed}; in the next bin of risk: {moved}."


def subgroups(records: pd.DataFrame) -> list[pd.DataFrame]:
    female, younger = records.sex == "female", records.age < 65
    return [records[female], records[~female], records[younger], records[~younger]]


def count(result: tallyboard.Result, model: Any, records: pd.DataFrame) -> tuple[Any, Any, float]:
    """Returns scikit-learn's confusion matrix, histogram of risk and AUROC over that, laid out as in the result."""
    assert result.histogram is not None
    x, classes, edges = records[model.feature_names_in_], result.matrix.index.tolist(), result.histogram.columns
    bins = edges.searchsorted(model.predict_proba(x)[:, model.classes_.tolist().index("died")].astype("float32"))
    return (
        confusion_matrix(records.outcome, model.predict(x), labels=classes),
        np.array([np.bincount(bins[records.outcome == name], minlength=len(edges)) for name in classes]),
        roc_auc_score(records.outcome == "died", bins),
    )


def equals_scikit_learn(result: tallyboard.Result, model: Any, records: pd.DataFrame) -> bool:
    matrix, histogram, auroc = count(result, model, records)
    same = np.array_equal(result.matrix, matrix) and np.array_equal(np.asarray(result.histogram), histogram)
    return same and abs(result.metrics["auroc"] - auroc) < 1e-12


def check_ranking(board: pd.DataFrame, scores: list[tallyboard.Score]) -> None:
    best_first = sorted(scores, key=lambda score: (-score.metrics["auroc"], score.number))
    assert board.loc[[1]].number.tolist() == [score.number for score in best_first]
