"""The judge's check of what a noisy score leaves out, by the rules of metrics.md."""
import math

import numpy as np

from history import History
from promises import Findings, allowed_sigma, has_one_risk, predicts, promise, single_scores
from rankings import STEPS, losses_of_cells, parts_with_losses
from selftest import caught_by, noisy

LIMIT = 0.04  # of a figure's standard deviation


def noise_in_accuracy(score: dict) -> float:
    """The number of records is known, so the noise's mean is taken off each count."""
    counts = np.array(score["signed"]["histogram" if has_one_risk(score) else "matrix"])
    right = 1 / len(counts)
    return allowed_sigma(score) * math.sqrt(counts.size * right * (1 - right)) / score["records"]


@promise("87", "A figure that noise could put far off is left out with the reason, and gives no rank. No other is left out, and no count is shown below 0.")
def what_noise_swamps(h: History) -> Findings:
    for score in (s for s in single_scores(h) if s["privacy"]["kind"] == "noisy" and s.get("figures_version", 1) > 1):
        for table in (table for part in [score, *(score.get("subgroups") or [])] for table in [part, *(part.get("tables") or [])]):
            shown = table.get("metrics", {})
            yield all(np.min(table.get(field) or 0) >= 0 for field in ("matrix", "histogram", "records")), f"tally {score['tally']} shows a negative count"
            yield all(why and shown.get(figure) is None for figure, why in shown.get("left_out", {}).items()), f"tally {score['tally']} shows what it says is left out"
        terms = h.challenges[score["challenge"]]
        if not (predicts(h, score) or terms["subgroups"] or "tables" in score or "withdrawals" in score):
            deviation, accuracy = noise_in_accuracy(score), score["metrics"]["accuracy"]
            if abs(deviation / LIMIT - 1) > 0.05:
                yield (accuracy is None) == (deviation > LIMIT), f"tally {score['tally']} has the accuracy {accuracy}, with noise of {deviation:.3f}"
    for rule, score, part, _ in parts_with_losses(h):
        if part is score and score["privacy"]["kind"] == "noisy" and "withdrawals" not in score and score["metrics"].get(rule) is None:
            (summed,), step = score["signed"]["sums"], losses_of_cells(rule, score)[1] / STEPS
            loss, deviation = (summed[field] * step / score["records"] for field in ("total", "sigma"))
            deviation *= allowed_sigma(score) / score["privacy"]["sigma"]
            yield deviation > loss / 10 - step, f"tally {score['tally']} leaves out a {rule} of {loss:.4f}, with noise of only {deviation:.4f}"
    for board in h.last_boards:
        for listed in (listed for group in board["answer"]["groups"] for listed in group["scores"]):
            score = h.scores[listed["ref"]]
            if score["metrics"].get(board["answer"]["rank_by"]) is None:
                yield "rank" not in listed and listed.get("not_ranked"), f"tally {score['tally']} lacks the figure that ranks, and is listed as {listed}"


@caught_by("87")
def a_noisy_count_is_shown_as_it_is(h: History) -> None:
    noisy(h)[0]["matrix"][0][0] = -1


@caught_by("87", "refused-sets")
def an_accuracy_is_shown_that_one_hospitals_noise_could_swamp(h: History) -> None:
    """Among eight hospitals, honest noise alone would then be within the limit."""
    score = noisy(h)[0]
    score["records"] *= noise_in_accuracy(score) / (1.1 * LIMIT)
    score["metrics"]["accuracy"] = 0.5
    score["metrics"].get("left_out", {}).pop("accuracy", None)


@caught_by("61", "chosen-figures")
def a_cost_is_missing_for_no_reason(h: History) -> None:
    board = next(board for board in h.last_boards if board["challenge"] == "grades")
    del h.scores[board["answer"]["groups"][0]["scores"][-1]["ref"]]["metrics"]["cost"]


@caught_by("87", "chosen-figures")
def a_sharp_cost_is_left_out(h: History) -> None:
    score = next(s for s in h.scores.values() if s["challenge"] == "costly")
    score["metrics"].pop("cost", None)
    score["signed"]["sums"][0]["sigma"] /= 100
