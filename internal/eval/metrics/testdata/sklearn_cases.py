"""Prints sklearn_cases.jsonl: counts, and what scikit-learn makes of the records behind them."""

import json
import warnings

import numpy as np
from scipy.stats import binomtest
from sklearn import metrics
from sklearn.calibration import calibration_curve
from sklearn.linear_model import LogisticRegression

warnings.simplefilter("ignore")
rng = np.random.default_rng(1)


def defined(value):
    return None if np.isnan(value) else float(value)


def one_class(actual, predicted):
    nan = {"zero_division": np.nan}
    return {
        "sensitivity": defined(metrics.recall_score(actual, predicted, **nan)),
        "specificity": defined(metrics.recall_score(~actual, ~predicted, **nan)),
        "ppv": defined(metrics.precision_score(actual, predicted, **nan)),
        "npv": defined(metrics.precision_score(~actual, ~predicted, **nan)),
        "f1": defined(metrics.f1_score(actual, predicted, **nan)),
    }


def points(**columns):
    return [dict(zip(columns, row)) for row in zip(*columns.values())]


def calibration_of(labels, risk, reach):
    assert risk.max() < reach
    observed, predicted = calibration_curve(labels, risk / reach, n_bins=10)
    records = [int(n) for n in np.histogram(risk, 10, (0, reach))[0] if n]
    intervals = [list(binomtest(round(o * n), n).proportion_ci(method="wilson")) for o, n in zip(observed, records)]
    return points(predicted=predicted * reach, observed=observed, interval=intervals, records=records)


def curves_of(labels, risk, bins):
    """Each risk is the middle of its bin, so a threshold is half a bin below."""
    curves = {"roc": [], "precision_recall": [], "net_benefit": []}
    if labels.any():
        fpr, tpr, at = metrics.roc_curve(labels, risk, drop_intermediate=False)
        curves["roc"] = points(threshold=np.minimum(at - 0.5 / bins, 1), false_positive_rate=fpr, true_positive_rate=tpr)
        precision, recall, at = metrics.precision_recall_curve(labels, risk)
        curves["precision_recall"] = points(threshold=at - 0.5 / bins, recall=recall, precision=precision)[::-1]

    most = [np.quantile(risk, 0.99, method="inverted_cdf")]
    if labels.any():
        most.append(np.quantile(risk[labels == 1], 0.9, method="inverted_cdf"))
    curves["reach"] = next(top for top in (0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1) if top > max(most))
    curves["calibration"] = calibration_of(labels, risk, curves["reach"])

    def benefit(treated, threshold):
        _, fp, _, tp = metrics.confusion_matrix(labels, treated, labels=[0, 1], normalize="all").ravel()
        return tp - fp * threshold / (1 - threshold)

    for t in np.arange(bins) / bins:
        curves["net_benefit"].append({"threshold": t, "model": benefit(risk > t, t), "treat_all": benefit(risk > -1, t)})
    return curves


def case(name, classes, labels, predicted, bin_of=None, bins=0):
    per_class = [one_class(labels == c, predicted == c) for c in range(classes)]
    varied = len(set(labels)) > 1 and len(set(predicted)) > 1
    want = {
        "accuracy": metrics.accuracy_score(labels, predicted),
        "balanced_accuracy": metrics.balanced_accuracy_score(labels, predicted),
        "macro_f1": metrics.f1_score(labels, predicted, average="macro"),
        "mcc": metrics.matthews_corrcoef(labels, predicted) if varied else None,
        "kappa": defined(metrics.cohen_kappa_score(labels, predicted)),
        **(per_class[1] if classes == 2 else dict.fromkeys(per_class[1])),
        **dict.fromkeys(["auroc", "average_precision", "brier", "calibration_error"]),
        "classes": per_class,
    }
    histogram = curves = None
    if bins:
        risk = (bin_of + 0.5) / bins
        histogram = [np.bincount(bin_of[labels == c], minlength=bins).tolist() for c in (0, 1)]
        curves = curves_of(labels, risk, bins)
        want["auroc"] = defined(metrics.roc_auc_score(labels, risk))
        want["average_precision"] = metrics.average_precision_score(labels, risk) if labels.any() else None
        want["brier"] = metrics.brier_score_loss(labels, risk)
        if labels.any() and len(set(risk)) > 1 and risk[labels == 0].max() > risk[labels == 1].min():
            fit = LogisticRegression(C=np.inf, solver="newton-cholesky", tol=1e-14).fit(np.log(risk / (1 - risk))[:, None], labels)
            want["calibration_slope"] = fit.coef_[0, 0]
        want["calibration_error"] = sum(p["records"] * abs(p["observed"] - p["predicted"]) for p in calibration_of(labels, risk, 1)) / len(risk)
    matrix = metrics.confusion_matrix(labels, predicted, labels=range(classes)).tolist()
    print(json.dumps({"name": name, "matrix": matrix, "histogram": histogram, "want": want, "curves": curves}))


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
