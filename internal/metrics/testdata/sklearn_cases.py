"""Prints sklearn_cases.jsonl: counts, and what scikit-learn makes of the records behind them."""

import json
import warnings

import numpy as np
from sklearn import metrics

warnings.simplefilter("ignore")
rng = np.random.default_rng(1)


def defined(value):
    return None if np.isnan(value) else float(value)


def one_class(actual, predicted):
    nan = {"zero_division": np.nan}
    return {
        "sensitivity": defined(metrics.recall_score(actual, predicted, **nan)),
        "specificity": defined(metrics.recall_score(~actual, ~predicted, **nan)),
        "precision": defined(metrics.precision_score(actual, predicted, **nan)),
        "f1": defined(metrics.f1_score(actual, predicted, **nan)),
    }


def case(name, classes, labels, predicted, bin_of=None, bins=0):
    per_class = [one_class(labels == c, predicted == c) for c in range(classes)]
    want = {
        "accuracy": metrics.accuracy_score(labels, predicted),
        "balanced_accuracy": metrics.balanced_accuracy_score(labels, predicted),
        "macro_f1": metrics.f1_score(labels, predicted, average="macro"),
        "sensitivity": per_class[1]["sensitivity"] if classes == 2 else None,
        "specificity": per_class[1]["specificity"] if classes == 2 else None,
        "auroc": defined(metrics.roc_auc_score(labels, bin_of)) if bins else None,
        "classes": per_class,
    }
    matrix = metrics.confusion_matrix(labels, predicted, labels=range(classes)).tolist()
    histogram = [np.bincount(bin_of[labels == c], minlength=bins).tolist() for c in (0, 1)] if bins else None
    print(json.dumps({"name": name, "matrix": matrix, "histogram": histogram, "want": want}))


def binary(name, records, prevalence, skill, bins, bias=0):
    labels = (rng.random(records) < prevalence).astype(int)
    risk = 1 / (1 + np.exp(-(skill * (labels - 0.5) + bias + rng.normal(size=records))))
    case(name, 2, labels, (risk > 0.5).astype(int), np.ceil(risk * bins).astype(int) - 1, bins)


def multiclass(name, classes, true_classes, guessed_classes):
    labels = rng.choice(true_classes, 500)
    right = (rng.random(500) < 0.7) & np.isin(labels, guessed_classes)
    case(name, classes, labels, np.where(right, labels, rng.choice(guessed_classes, 500)))


binary("a rare condition", 50_000, 0.03, 2, 64)
binary("worse than chance", 300, 0.5, -1, 8)
binary("no histogram", 300, 0.4, 1, 0)
binary("no positive records", 50, 0, 1, 4)
binary("never predicts positive", 200, 0.3, 1, 16, bias=-6)
multiclass("ten classes", 10, range(10), range(10))
multiclass("classes without records, without predictions, and without either", 5, [0, 1, 2], [0, 1, 3])
