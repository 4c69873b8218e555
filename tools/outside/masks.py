"""Scenarios in which models draw masks, and the judge's check of their figures."""
import math
import random
import time
from collections.abc import Iterator
from time import sleep

import numpy as np

import scans
from consortium import Consortium, each
from history import History
from inputs import weather
from patients import allow_faint_noise, withdraw
from promises import Findings, cohort_columns, promise, single_scores, standard_noise
from rankings import is_the_mean_of_its_sum
from scenarios import SHARP_NOISE, Clients, churn, scenario
from selftest import caught_by
from targets import REGIONS
from workers import add_worker, keep_one_core


def admit_with_masks(c: Consortium, name: str, beside: tuple[str, ...] = (), **terms) -> None:
    form = scans.Scans(c.seed + len(c.challenges))
    c.history.write("scans", challenge=name, scans=form.scans)
    c.admit(name, proof_sample=None, predicts=[*beside, *REGIONS], form=form, **terms)


@scenario
def masks(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Models draw two regions in each form of output, and fail on some patients: beside a label, in subgroups, with noise and in a final, while everything fails in turn."""
    c.found(hospitals=10, teams=6)
    admit_with_masks(c, "exact", beside=("outcome",), subgroups=True)
    admit_with_masks(c, "noisy", noise=SHARP_NOISE, subgroups=True)
    admit_with_masks(c, "closing", closes=(closes := int(time.time()) + 90), final=True)
    weather(c, clients, rng, 0.7)
    sleep(max(0, closes - time.time()))


@scenario
def patients_leave_masks(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """In two studies of masks, a hundred patients whose tumours no model finds withdraw at a hospital with a worker, and at one that is down with reports due.
    Both then lose their folders."""
    c.found(hospitals=5, teams=2)
    allow_faint_noise(c)
    for name in ("plain", "grouped"):
        admit_with_masks(c, name, noise={"epsilon": 30, "teams": 2, "scores_per_team": 5, "withdrawals": 100}, subgroups=name == "grouped",
                         sites=dict.fromkeys(c.hospitals, (5000, 5000)))
    keep_one_core("h0")
    c.open()
    clients.start_reading()
    add_worker(c, clients, "h0")
    c.back_up(["h1"])
    def score_all(**options) -> None:
        each(lambda job: clients.submit(*job, **options), [(team, name) for team in c.teams for name in c.challenges])
    def withdraw_at(hospital: str) -> None:
        for name in c.challenges:
            withdraw(c, clients, hospital, challenge=name, rows=range(99, 10_000, 100))
    score_all()
    withdraw_at("h0")
    score_all()
    with c.fault("killed", ["h1"]), c.fault("killed", rng.sample(c.members, 1)):
        score_all(wait=False)
        withdraw_at("h1")
    clients.drain()
    for hospital, how in [("h0", "emptied"), ("h1", "rolled_back")]:
        with c.fault(how, [hospital]):
            score_all(wait=False)
        churn(c, rng, 8, members=[1, 4], hospitals=[0, 1], longest=2)


def regions(h: History) -> Iterator[tuple[dict, dict, np.ndarray, int, bool]]:
    """Each region in each part of each score: the score, the table, its totals in the clear, the patients that those are over, and whether that is all of them."""
    for e in h.of["scans"]:
        for score in (s for s in single_scores(h) if s["challenge"] == e["challenge"]):
            for site, part in [(None, score), *enumerate(score.get("subgroups", []))]:
                records = cohort_columns(h, score, ["x", "scan"], site)
                for region, table in zip(REGIONS, part["tables"][-2:]):
                    totals = scans.integers(h.models[score["model_sha256"]], e["scans"], region, records).sum(0)
                    yield score, table, totals, len(records["x"]), site is None


@promise("401", "Dice, surface Dice and HD95 are the patients' own, rounded against the model, without those who withdrew, and with the noise that they state.")
def figures_of_masks(h: History) -> Findings:
    z = []
    for score, table, totals, patients, whole in regions(h):
        name, sums = f"{table['name']} in tally {score['tally']}", table["signed"]["sums"] if h.challenges[score["challenge"]]["noise"] else table["totals"]
        yield [s["figure"] for s in sums] == scans.FIGURES, f"{name} has the sums {sums}"
        for shown, total, top, stand_in in zip(sums, totals, [1, 1, scans.CAP], [8000, 8000, 2000]):
            figure, per_step = table["metrics"].get(shown["figure"]), top / scans.STEPS / patients
            noise = shown["total"] - total - whole * stand_in * (score["records"] - patients)
            z += [noise / shown["sigma"]] if shown["sigma"] else []
            yield abs(noise) <= 6 * shown["sigma"], f"{name} has {shown}, which is {noise} from the clear"
            if not shown["sigma"]:
                yield figure is not None and math.isclose(figure, total * per_step), f"{name} shows {figure} for {shown} over {patients} patients"
            elif whole:
                yield from is_the_mean_of_its_sum(score, table["signed"], shown, None if figure is None else figure / top, stand_in, patients)
            elif figure is not None:
                yield abs(figure - total * per_step) <= 6 * 0.04 * top, f"a subgroup's {name} shows {figure}, and has {total * per_step} in the clear"
    if z:
        yield len(set(np.abs(z))) > 0.99 * len(z), "sums share their noise"
        yield from standard_noise(z)
    for score in (s for s in single_scores(h) if h.challenges[s["challenge"]].get("form") == "Scans" and s["privacy"]["kind"] == "exact"):
        for figure in scans.FIGURES:
            yield math.isclose(score["metrics"][figure], np.mean([t["metrics"][figure] for t in score["tables"][-2:]])), f"the {figure} of tally {score['tally']} is not its regions' mean"


@caught_by("401", "masks")
def dice_is_rounded_for_the_model(h: History) -> None:
    next(s for s in single_scores(h) if s["challenge"] == "exact")["tables"][-1]["totals"][0]["total"] += 1


@caught_by("401", "patients-leave-masks")
def a_withdrawn_mask_still_counts(h: History) -> list[dict]:
    return [{**h.of["withdrew"][0], "node": "h4"}]
