"""The judge's check that exact figures are the step model's, and that the model without bins lies in their enclosures. Promise 4 holds the tables to the records."""
import math

import numpy as np

import models
import targets
from promises import cohort_columns, has_one_risk, predicts, promise, single_scores, waived
from selftest import caught_by, exact_score


def records_of(table):
    """Each record's row and bin."""
    return np.divmod(np.repeat(np.arange(np.size(table)), np.ravel(table)), len(table[0]))


def of_a_label(y, order, risks):
    """As scikit-learn defines them."""
    everyone, negative, positive = np.sort(order), np.sort(order[y == 0]), np.sort(order[y == 1])
    return {"auroc": sum(np.searchsorted(negative, positive, side).mean() for side in ("left", "right")) / 2 / len(negative), "brier": np.mean((risks - y) ** 2),
            "average_precision": np.mean((len(positive) - np.searchsorted(positive, positive)) / (len(y) - np.searchsorted(everyone, positive)))}


def true_figures(h, score):
    """Those that the score must show, how nearly, and those of the model without bins."""
    model = h.models[score["model_sha256"]]
    if not predicts(h, score):
        records, (y, bins) = cohort_columns(h, score, "xy"), records_of(score["histogram"])
        margins = models.logits(model, records["x"]) @ [-1, 1]
        risks = np.exp(-np.logaddexp(0, -margins))
        return of_a_label(y, bins, np.array(score["bins"]["risks"])[bins]), 1e-6, of_a_label(records["y"], margins, risks)
    records, (name,), (table,) = cohort_columns(h, score, ["x", *targets.COLUMNS]), predicts(h, score), score["tables"]
    outputs = targets.outputs(model, name, records["x"])[:, 0]
    if name == "time":
        rows, bins = records_of(table["histogram"])
        return ({"c_index": targets.c_index((rows + 1) // 2, rows % 2, bins)}, 1e-9,
                {"c_index": targets.c_index(targets.places(table["grid"], records), records["died"], outputs)})
    misses = np.clip(outputs, 0, 40) - records["stay"]
    errors = {"mae": np.abs(misses).mean(), "rmse": np.sqrt((misses ** 2).mean())}
    return errors, 0.02, errors


@promise("111", "Exact figures are the step model's, MAE and RMSE are within 2%, and the model without bins lies in each enclosure.")
def figures_of_the_step_model(h):
    for score in single_scores(h):
        has_one_table = predicts(h, score) in (["time"], ["stay"]) or (not predicts(h, score) and has_one_risk(score) and not waived(h, score))
        if has_one_table and score["privacy"]["kind"] == "exact" and score.get("figures_version", 1) > 1:
            (due, tolerance, without_bins), shown = true_figures(h, score), score["metrics"]
            for figure, value in due.items():
                yield abs((shown.get(figure) or math.inf) / value - 1) <= tolerance, f"tally {score['tally']} has the {figure} {shown.get(figure)}, and not {value}"
                least, most = shown.get("enclosures", {}).get(figure, (math.nan, math.nan))
                yield least - 1e-6 <= without_bins[figure] <= most + 1e-6, f"without bins, tally {score['tally']} has the {figure} {without_bins[figure]}, and not {least} to {most}"


@caught_by("111")
def enclosure_is_too_narrow(h):
    exact_score(h)["metrics"]["enclosures"]["auroc"] = [0, 0.001]


def noisy_errors(h):
    """Each noisy sum of a number's errors, and about what it is in the clear: 10,000 steps a record, and a clip of five standard deviations."""
    for score in (s for s in single_scores(h) if "stay" in (predicts(h, s) or []) and s["privacy"]["kind"] == "noisy"):
        records = cohort_columns(h, score, ["x", "stay"])
        misses = np.clip(targets.outputs(h.models[score["model_sha256"]], "stay", records["x"])[:, 0], 0, 40) - records["stay"]
        misses = np.clip(misses / min(40, 5 * records["stay"].std()), -1, 1)
        parts = {"clipped_mae": np.abs(misses), "clipped_rmse": misses ** 2, "clipped_mean_error": (misses + 1) / 2}
        for shown in score["tables"][predicts(h, score).index("stay")]["signed"].get("sums", []):
            yield shown, 10_000 * parts[shown["figure"]].sum()


@promise("351", "A summed loss is that of the records, with the noise that it states.")
def summed_losses(h):
    z = np.array([(shown["total"] - true) / shown["sigma"] for shown, true in noisy_errors(h)])
    if len(z) >= 30:
        yield np.abs(z).max() < 6 and 0.4 < np.sqrt(np.mean(z * z)) < 1.8, f"{len(z)} sums are {np.sqrt(np.mean(z * z)):.2f} standard deviations from the clear, and at most {np.abs(z).max():.1f}"


@caught_by("351", "several-targets")
def sums_have_no_noise(h):
    for shown, true in noisy_errors(h):
        shown["total"] = true
