"""Scenarios with the losses and other figures by which an organiser can rank, and the judge's checks of those."""
import math
import random
from collections.abc import Iterator

import numpy as np

import models
from consortium import Consortium, each
from history import History
from inputs import weather
from patients import FAINT_NOISE, allow_faint_noise, make_alike, withdraw
from promises import Findings, cohort_records, counts_are_exact, promise, single_scores, standard_noise
from scenarios import SHARP_NOISE, Clients, churn, scenario
from selftest import caught_by

STEPS, CLIP, WEIGHTS, COSTS = 10_000, 0.05, [1, 4, 2], [[0, 1, 3], [5, 0, 2], [9, 4, 0.5]]
SPECIFICITY = 0.9
STAND_IN = 2000  # the steps that a patient who has withdrawn adds to a sum over everyone


def admit_with_a_loss(c: Consortium, name: str, rule: str, settings: str = "", classes: int = 2, **terms) -> None:
    c.history.write("loss over classes" if classes > 2 and rule != "cost" else "loss", challenge=name, rule=rule)
    details = {"brier": "", "log_loss": f", clip = {CLIP}, weights = {WEIGHTS[:classes]}", "cost": f", costs = {COSTS}"}[rule]
    c.admit(name, classes=classes, settings=f'loss = {{ rule = "{rule}"{details} }}\n{settings}', **terms)


@scenario
def chosen_figures(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Challenges have a weighted log loss, costs, a Brier loss, a threshold, a specificity and grades, while everything fails in turn."""
    c.found(hospitals=10, teams=4)
    admit_with_a_loss(c, "exact", "log_loss", f"at_specificity = {SPECIFICITY}", subgroups=True, threshold=-1)
    admit_with_a_loss(c, "grades", "cost", "ordered = true", classes=3)
    admit_with_a_loss(c, "noisy", "brier", noise=SHARP_NOISE, subgroups=True, threshold=0.5)
    admit_with_a_loss(c, "costly", "cost", classes=3, noise=SHARP_NOISE)
    weather(c, clients, rng, 0.5)


@scenario
def losses_over_classes(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Likewise with a Brier score and a log loss of three classes."""
    c.found(hospitals=10, teams=4)
    for rule in ("brier", "log_loss"):
        admit_with_a_loss(c, f"exact-{rule[:3]}", rule, classes=3, subgroups=True)
        admit_with_a_loss(c, f"noisy-{rule[:3]}", rule, classes=3, noise={"epsilon": 8, "teams": 4, "scores_per_team": 16}, subgroups=rule == "brier")
    weather(c, clients, rng, 0.5)


@scenario
def patients_leave_losses(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Patients withdraw from a summed log loss with subgroups, and from a study of costs, at a running hospital and at one that is down with reports due."""
    c.found(hospitals=5, teams=3)
    allow_faint_noise(c)
    sites = dict.fromkeys(c.hospitals, (5000, 5000))
    admit_with_a_loss(c, "logs", "log_loss", noise=FAINT_NOISE, subgroups=True, sites=sites, edit=lambda table, hospital: make_alike(table, hospital, classes=2))
    admit_with_a_loss(c, "costs", "cost", classes=3, noise=FAINT_NOISE | {"teams": 3, "scores_per_team": 4}, sites=sites, edit=make_alike)
    c.open()
    clients.start_reading()
    def score_all(**options) -> None:
        each(lambda job: clients.submit(*job, **options), [(team, name) for team in c.teams for name in c.challenges])
    score_all()
    for name in c.challenges:
        withdraw(c, clients, "h1", challenge=name)
    score_all()
    with c.fault("killed", ["h4"]):
        score_all(wait=False)
        for name in c.challenges:
            withdraw(c, clients, "h4", challenge=name)
    with c.fault("emptied", ["h1", rng.choice(c.members)]):
        score_all(wait=False)
    churn(c, rng, 10, members=[1, 4], hospitals=[0, 1], longest=2)


def losses_of_cells(rule: str, score: dict) -> tuple[np.ndarray, float]:
    """The loss of a record in each cell of the table, and the greatest that the rule allows."""
    if rule == "cost":
        return np.array(COSTS), np.max(COSTS)
    risks = np.array(score["bins"]["risks"], "f4").astype(float)
    if rule == "brier":
        return np.array([risks, 1 - risks]) ** 2, 1
    return -np.log(np.clip([1 - risks, risks], CLIP, 1 - CLIP)) * np.array(WEIGHTS)[:2, None], -math.log(CLIP) * max(WEIGHTS)


def parts_with_losses(h: History) -> Iterator[tuple[str, dict, dict, list[np.ndarray]]]:
    """Each part of each score with a loss: the rule, the score, the part, and its table in the clear, twice as `models.histograms` has it."""
    for e in h.of["loss"]:
        for score in (s for s in single_scores(h) if s["challenge"] == e["challenge"]):
            for site, part in [(None, score), *enumerate(score.get("subgroups", []))]:
                given = h.models[score["model_sha256"]], *cohort_records(h, score, site)
                yield e["rule"], score, part, [models.matrix(*given)] * 2 if e["rule"] == "cost" else models.histograms(*given, score["bins"]["edges"], score["bins"].get("cuts"))


def is_the_mean_of_its_sum(score: dict, signed: dict, summed: dict, share: float | None, stand_in: int, patients: int) -> Findings:
    """share is the figure, if it is shown, as a share of its range. It must be over the patients who remain, whose number has noise too."""
    divisor = score["records"]
    if "withdrawals" in score:
        weight = STEPS * (2 + len(signed["sums"])) // 5
        divisor = signed["remaining"]["total"] / weight
        yield abs(divisor - patients) <= 6 * summed["sigma"] / weight, f"tally {score['tally']} counts {divisor:.1f} patients, and {patients} remain"
        yield signed["remaining"]["sigma"] == summed["sigma"], f"tally {score['tally']} has {signed['remaining']} beside {summed}"
    due = np.clip((summed["total"] - stand_in * (score["records"] - divisor)) / divisor / STEPS, 0, 1)
    yield share is None or math.isclose(share, due, rel_tol=1e-6), f"tally {score['tally']} shows {share} of the range for {summed}, and not {due}"


@promise("351", "A loss is that of the records, without those who withdrew, and with the noise that it states.")
def chosen_losses(h: History) -> Findings:
    z = []
    for rule, score, part, (table, other) in parts_with_losses(h):
        (losses, greatest), doubtful, shown = losses_of_cells(rule, score), np.abs(table - other).sum(), part["metrics"].get(rule)
        if score["privacy"]["kind"] == "exact":
            due = (losses * table).sum() / table.sum()
            yield shown is not None and abs(shown - due) <= 1e-6 + greatest * doubtful / table.sum(), f"tally {score['tally']} has the {rule} {shown}, and not {due}"
            continue
        (summed,), due = part["signed"]["sums"], (np.ceil(losses / greatest * STEPS - 2 ** -20) * table).sum()
        due += STAND_IN * (score["records"] - table.sum()) if part is score else 0
        yield abs(summed["total"] - due) <= 6 * summed["sigma"] + STEPS * doubtful, f"tally {score['tally']} has {summed}, and {due} in the clear"
        z += [] if doubtful else [(summed["total"] - due) / summed["sigma"]]
        if part is score:
            yield from is_the_mean_of_its_sum(score, score["signed"], summed, None if shown is None else shown / greatest, STAND_IN, table.sum())
    yield from standard_noise(z)
    if len(z) >= 30:
        yield 0.4 < np.sqrt(np.mean(np.square(z))) < 1.8, f"{len(z)} sums are {np.sqrt(np.mean(np.square(z))):.2f} standard deviations from the clear"


@promise("721", "A log loss or Brier score of three classes is that of the step model.")
def losses_of_three_classes(h: History) -> Findings:
    for e in h.of["loss over classes"]:
        for score in (s for s in single_scores(h) if s["challenge"] == e["challenge"]):
            for site, part in [(None, score), *enumerate(score.get("subgroups", []))]:
                x, y = cohort_records(h, score, site)
                odds, true = np.exp(models.logits(h.models[score["model_sha256"]], x)), np.eye(3)[y]
                ends = []
                for luck in (models.NEAR_AN_EDGE, -models.NEAR_AN_EDGE):  # with each risk that is on an edge in the better bin, and then in the worse
                    unbinned = 1 / (1 + (odds @ (1 - np.eye(3))) / odds * np.exp(luck * (1 - 2 * true)))
                    risks = np.column_stack([np.array(t["bins"]["risks"])[np.searchsorted(t["bins"]["edges"], its)] for t, its in zip(score["tables"][1:4], unbinned.T)])
                    given = np.clip((risks * true).sum(1) / risks.sum(1), CLIP, 1 - CLIP)
                    ends.append(np.mean(((risks - true) ** 2).sum(1) if e["rule"] == "brier" else -np.log(given) * np.array(WEIGHTS)[y]))
                greatest = 2 if e["rule"] == "brier" else -math.log(CLIP) * max(WEIGHTS)
                shown, slack = part["metrics"].get(e["rule"]), 2 * greatest / STEPS
                if score["privacy"]["kind"] == "noisy":
                    (summed,) = [summed for table in part["tables"] for summed in table["signed"].get("sums", [])]
                    shown, slack = summed["total"] * greatest / STEPS / len(y), slack + 6 * summed["sigma"] * greatest / STEPS / len(y)
                yield ends[0] - slack <= shown <= ends[1] + slack, f"tally {score['tally']} has the {e['rule']} {shown}, and not {ends[0]} to {ends[1]}"


@promise("60", "Every figure is scikit-learn's, in subgroups too, and bins hide no more of AUROC and Brier than a score says.")
def figures_at_a_specificity_and_of_grades(h: History) -> Findings:
    for rule, score, part, _ in parts_with_losses(h):
        if score["privacy"]["kind"] == "noisy":
            continue
        if rule == "cost":
            counts, apart = np.array(part["matrix"]), np.subtract.outer(range(3), range(3)) ** 2
            due = {"quadratic_kappa": 1 - (apart * counts).sum() * counts.sum() / (apart * np.outer(counts.sum(1), counts.sum(0))).sum()}
        else:
            false, true = (np.append(0, np.cumsum(row[::-1]) / sum(row)) for row in part["histogram"])
            end = 1 - SPECIFICITY
            height, before = np.interp(end, false, true), false < end
            area = np.trapezoid(np.append(true[before], height), np.append(false[before], end))
            due = {"partial_auroc": (1 + (area - end ** 2 / 2) / (end - end ** 2 / 2)) / 2}
            if not np.isclose(false, end).any():  # where the curve may rise straight up
                due["sensitivity_at_specificity"] = height
        yield all(abs(part["metrics"][figure] - value) < 1e-6 for figure, value in due.items()), f"tally {score['tally']} should have {due}"


@promise("115", "An organiser's threshold decides the class for every model.")
def thresholds(h: History) -> Findings:
    for score in single_scores(h):
        if threshold := h.challenges[score["challenge"]].get("threshold"):
            yield math.isclose(score["bins"]["threshold"], 1 / (1 + math.exp(-threshold)), rel_tol=1e-6), f"tally {score['tally']} has the threshold {score['bins']['threshold']}"
            if score["privacy"]["kind"] == "exact":
                yield counts_are_exact(h, score, score), f"tally {score['tally']} differs from the clear"
            else:
                below = np.sum(np.array(score["bins"]["edges"]) <= score["bins"]["threshold"])
                yield score["signed"]["matrix"] == [[sum(row[:below]), sum(row[below:])] for row in score["signed"]["histogram"]], f"tally {score['tally']} is cut elsewhere"


@caught_by("351", "patients-leave-losses")
def a_withdrawn_loss_still_counts(h: History) -> list[dict]:
    return [{**e, "node": node} for e in h.of["withdrew"][:2] for node in ("h0", "h2", "h3")]


@caught_by("721", "losses-over-classes")
def a_brier_loss_is_the_mean_over_classes(h: History) -> None:
    next(s for s in h.scores.values() if s["challenge"] == "exact-bri")["metrics"]["brier"] /= 3


@caught_by("115", "chosen-figures")
def a_model_keeps_its_own_threshold(h: History) -> None:
    for model in h.models.values():
        model.pop("threshold", None)
