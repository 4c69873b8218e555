"""The judge's check of pairs. It works out each patient's figure under both models, and from those what a comparison must show."""
import dataclasses
import math
from collections.abc import Iterator

import numpy as np

import models
import scans
import targets
from history import History, references
from promises import Findings, cohort_columns, is_pair, promise, standard_noise, steps_of_a_pair, variance_of_agreements
from rankings import losses_of_cells
from selftest import caught_by


@dataclasses.dataclass
class Clear:
    """One table of a pair. Every array has a row for each model, and a column for each patient."""
    y: np.ndarray
    right: np.ndarray | None = None
    bins: np.ndarray | None = None
    losses: dict[str, tuple[np.ndarray, float]] = dataclasses.field(default_factory=dict)  # each with the greatest that it can be
    doubtful: int = 0  # patients who are on an edge, and may be in either bin


def of_a_label(score: dict, rules: list[str], margins: np.ndarray, y: np.ndarray, threshold: float) -> Clear:
    clear, cells = Clear(y, (margins > threshold) == y, np.zeros(margins.shape, int)), {rule: [] for rule in rules}
    for model, shown in enumerate([score["bins"], score["second_bins"]]):
        count = len(shown["risks"])
        if count > len(shown["edges"]) + 1:  # a number's follow, which has as many, or 16
            count = max(count - 16, count // 2)
        edges = np.array(shown["edges"][:count - 1])
        with np.errstate(divide="ignore"):
            above = margins[model][:, None] - (np.log(edges) - np.log1p(-edges))
            clear.doubtful += (np.abs(above) < models.NEAR_AN_EDGE + 3e-7 / (1 - edges)).any(1).sum()
        clear.bins[model] = (above > 0).sum(1)
        for rule in rules:
            cells[rule].append(losses_of_cells(rule, {"bins": {"risks": shown["risks"][:count]}})[0])
    clear.losses = {rule: (np.array([table[y, bins] for table, bins in zip(both, clear.bins)]), np.max(both)) for rule, both in cells.items()}
    return clear


def in_the_clear(h: History, score: dict, name: str, site: int | None) -> Clear:
    terms, first = h.challenges[score["challenge"]], h.models[score["model_sha256"]]
    both, records = [first, first["against"]], cohort_columns(h, score, ["x", "y"] + ["grade", "stay"] * bool(terms["predicts"]) + ["scan"] * (terms["form"] == "Scans"), site)
    if name.startswith("tumour="):
        pool = next(e["scans"] for e in h.of["scans"] if e["challenge"] == score["challenge"])
        shares = np.array([scans.integers(model, pool, name.partition("=")[2], records) for model in both]) / scans.STEPS
        return Clear(records["y"], losses={figure: (shares[..., i] * top, top) for i, (figure, top) in enumerate(zip(scans.FIGURES, [1, 1, scans.CAP]))})
    outputs = np.array([targets.outputs(model, name, records["x"]) if terms["predicts"] else models.logits(model, records["x"]) @ [[-1], [1]] for model in both])
    if name == "grade":
        return Clear(records[name], outputs.argmax(2) == records[name])
    if name == "stay":
        return Clear(records["y"], losses={"clipped_mae" if terms["noise"] else "mae": (np.abs(np.clip(outputs[..., 0], 0, 40) - records[name]), math.nan)})
    return of_a_label(score, ["brier", *(e["rule"] for e in h.of["loss"] if e["challenge"] == score["challenge"])], outputs[..., 0], records["y"], terms["threshold"])


def tables(h: History) -> Iterator[tuple[dict, dict, Clear, bool]]:
    """Each table in each part of each pair, and whether that part is everyone."""
    for score in (s for s in h.scores.values() if is_pair(h, s)):
        for site, part in [(None, score), *enumerate(score.get("subgroups", []))]:
            for table in part["comparison"]["tables"]:
                yield score, table, in_the_clear(h, score, table["name"], site), site is None


def bonett_and_price(right: np.ndarray) -> np.ndarray:
    n = right.shape[1] + 2
    only_first, only_second = ((right & ~right[::-1]).sum(1) + 1) / n
    return only_first - only_second + np.array([-1.96, 1.96]) * math.sqrt((only_first + only_second - (only_first - only_second) ** 2) / n)


def due(clear: Clear, metric: str, version: int) -> tuple[np.ndarray, np.ndarray | None, float]:
    """Both models' figures, the interval of their difference if that is worked out here, and how far each may be off."""
    unseen = 2 * (version >= 3 or metric == "cost")  # records with the greatest possible difference
    if metric in clear.losses:
        values, greatest = clear.losses[metric]
        gaps = values[0] - values[1]
        if metric.endswith("mae"):  # each gap is counted to within 2%
            return values.mean(1), None, 0.02 * np.abs(gaps).mean() + 1e-4
        half = 1.96 * math.sqrt((gaps.var(ddof=1) + unseen * greatest**2 / (len(gaps) - 1)) / len(gaps))
        return values.mean(1), gaps.mean() + np.array([-half, half]), 1e-6 + greatest * clear.doubtful / len(gaps)
    if metric == "auroc":
        wins = (1 + np.sign(clear.bins[:, clear.y == 1, None] - clear.bins[:, None, clear.y == 0])) / 2
        gaps = wins[0] - wins[1]
        half = 1.96 * math.sqrt(sum(gaps.mean(axis).var(ddof=1) / gaps.shape[1 - axis] + unseen / gaps.shape[axis] ** 2 for axis in (0, 1)))
        return wins.mean((1, 2)), gaps.mean() + np.array([-half, half]), 1e-6 + clear.doubtful / min(gaps.shape)
    over = {"accuracy": [clear.y >= 0], "balanced_accuracy": [clear.y == c for c in set(clear.y)], "sensitivity": [clear.y == 1], "specificity": [clear.y == 0]}[metric]
    return np.mean([clear.right[:, some].mean(1) for some in over], 0), bonett_and_price(clear.right[:, over[0]]) if len(over) == 1 else None, 1e-9


@promise("561", "A comparison gives both models' figures on the same patients, with intervals that cover. A pair is never ranked, nor in a final.")
def comparisons(h: History) -> Findings:
    covered = {}
    for score, table, clear, _ in tables(h):
        exact, differences = score["privacy"]["kind"] == "exact", table.get("differences") or []
        metrics = {*clear.losses, *["accuracy", "balanced_accuracy"] * (clear.right is not None), *["auroc", "sensitivity", "specificity"] * (clear.bins is not None)}
        yield not exact or metrics == {shown["metric"] for shown in differences}, f"{table['name']} in tally {score['tally']} does not compare just {metrics}"
        for shown in differences:
            ((first, second), interval, slack), (least, most) = due(clear, shown["metric"], score["figures_version"]), shown["interval"]
            name = f"{table['name']} in tally {score['tally']} shows {shown}, and has {first}, {second} and {interval} in the clear"
            if not exact:
                yield abs(shown["difference"] - (first - second)) <= 1.5 * (most - least) + slack, name
                covered.setdefault(score["tally"], []).append(least <= first - second <= most)
                continue
            yield abs(shown["difference"] - (first - second)) <= slack and least <= shown["difference"] <= most, name
            yield shown["metric"] == "mae" or np.allclose([shown["first"], shown["second"]], [first, second], rtol=0, atol=slack), name
            yield interval is None or np.allclose([least, most], interval, rtol=0, atol=slack + 0.01 * (most - least) + 0.001 * max(1, first)), name
    if len(covered) >= 10:
        share = np.mean([np.mean(its) for its in covered.values()])
        yield share >= 0.8, f"only {share:.0%} of the intervals hold the difference in the clear"
    for score in h.scores.values():
        yield ("comparison" in score) == is_pair(h, score) and not (is_pair(h, score) and score["final"]), f"tally {score['tally']} is taken for what it is not"
    for listed in (listed for board in h.last_boards for group in board["answer"]["groups"] for listed in group["scores"]):
        if is_pair(h, h.scores[next(references(listed))]):
            yield "rank" not in listed and "team_rank" not in listed, f"a pair is ranked: {listed}"


def noise_in(h: History, score: dict, table: dict, clear: Clear, whole: bool) -> Iterator[tuple[str, float, float, float]]:
    """For each count and sum: what it is, how far from the clear, the standard deviation that is due, and how far edges could move it. A number's sums are not worked out."""
    if clear.right is not None:
        counts = np.zeros((clear.y.max() + 1, 4), int)
        np.add.at(counts, (clear.y, 2 * clear.right[0] + clear.right[1]), 1)
        sigma = math.sqrt(variance_of_agreements(h.challenges[score["challenge"]], score, table))
        yield from (("agreement", noise, sigma, 0) for noise in (table["agreement"] - counts).ravel())
    if score["privacy"]["kind"] == "noisy" and clear.losses:
        (*sums, remaining), steps = table["sums"], steps_of_a_pair(score)
        yield "remaining", remaining["total"] - steps * len(clear.y), remaining["sigma"], 0
        for place, shown in enumerate(sums if table["name"] != "stay" else []):
            values, greatest = clear.losses[shown["figure"]]
            shares = [*values / greatest, ((values[0] - values[1]) / greatest) ** 2][place % 3]
            yield shown["figure"], shown["total"] - steps * (shares.sum() + whole * (score["records"] - len(shares)) / 2), shown["sigma"], steps * clear.doubtful


@promise("4", "A score is exactly the sum over the hospitals that it names.")
def counts_of_pairs(h: History) -> Findings:
    z = {True: [], False: []}
    for score, table, clear, whole in tables(h):
        for what, noise, sigma, doubt in noise_in(h, score, table, clear, whole):
            yield abs(noise) <= 6 * sigma + doubt, f"{what} of {table['name']} in tally {score['tally']} is {noise} from the clear, with noise of {sigma}"
            z[what == "agreement"] += [noise / sigma] if doubt < sigma else []
    for draws in z.values():
        yield from standard_noise(draws)


@caught_by("561", "pairs")
@caught_by("561", "pairs-by-any-figure")
def a_pair_is_swapped(h: History) -> None:
    for _, table, _, _ in tables(h):
        for shown in table.get("differences") or []:
            shown["difference"] *= -1


@caught_by("4", "patients-leave-pairs")
def a_withdrawn_patient_is_still_compared(h: History) -> list[dict]:
    return [{**h.of["withdrew"][0], "node": "h4"}]
