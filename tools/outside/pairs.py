"""Scenarios in which teams compare two models, and the judge's check of the comparisons. Promise 4 holds their tables to the records."""
import math
import random
import time
from collections.abc import Iterator
from time import sleep

import numpy as np

import models
from consortium import Consortium, each
from history import History, references
from patients import FAINT_NOISE, allow_faint_noise, make_alike, withdraw
from promises import Findings, cohort_records, is_pair, promise
from scenarios import SHARP_NOISE, Clients, churn, expect, scenario
from selftest import caught_by


def compare(clients: Clients, team: str, challenge: str, kinds: tuple[str, str] = ("linear", "network"), **options) -> dict:
    second = clients.new_model(challenge, kinds[1])
    pair = clients.new_model(challenge, kinds[0], changes=lambda model: {"against": clients.files[second], "against_file": second, "own_bins": False})
    if "product" not in kinds and not all(models.can_be_proved(clients.files[model]) for model in (pair, second)):
        return compare(clients, team, challenge, kinds, **options)
    return clients.submit(team, challenge, pair, **options)


@scenario
def pairs(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Teams compare models, with exact counts, with noise and in a study, while a hospital is away and nodes fail. Each team's last submission before a final is a pair."""
    c.found(hospitals=10, teams=6)
    closes = int(time.time()) + 90
    c.admit("exact", subgroups=True)
    c.admit("noisy", noise={"epsilon": 8, "teams": 6, "scores_per_team": 10})
    c.admit("study", noise={"epsilon": 8, "teams": 6, "scores_per_team": 2}, subgroups=True)
    c.admit("closing", noise=SHARP_NOISE, closes=closes, final=True)
    c.open()
    clients.start_reading()
    each(lambda team: clients.submit(team, "closing"), c.teams[1:])
    last = each(lambda team: compare(clients, team, "closing"), c.teams)[-1]
    clients.call("choose a pair", "final", "choose", last["tally"], "--key", f"teams/{last['team']}.key", must_fail="561")
    compare(clients, "t0", "exact", ("linear", "product"), **expect("561", "bad_model"))
    clients.load(0.3, ["exact", "noisy"], at_most=24)
    def compare_all(**options) -> None:
        jobs = [(team, name, tuple(rng.choices(["linear", "network"], k=2))) for team in c.teams for name in ("exact", "noisy", "study")]
        each(lambda job: compare(clients, *job, **options), jobs)
    with c.fault("killed", rng.sample(c.hospitals, 1)):
        compare_all(deadline=("37", 100))
    sending = clients.in_background(compare_all, wait=False)
    with c.fault("emptied", [rng.choice(c.members), rng.choice(c.hospitals)]):
        sleep(2)
    churn(c, rng, max(20, closes + 3 - time.time()), members=[1, 2, 4], hospitals=[0, 0, 1], longest=3)
    sending.join()


@scenario
def patients_leave_pairs(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Patients withdraw between comparisons, and at a hospital that is cut off with comparisons due."""
    c.found(hospitals=5, teams=4)
    allow_faint_noise(c)
    c.admit("paired", noise=FAINT_NOISE, subgroups=True, sites=dict.fromkeys(c.hospitals, (5000, 5000)), edit=lambda table, hospital: make_alike(table, hospital, classes=2))
    c.open()
    clients.start_reading()
    each(lambda team: compare(clients, team, "paired"), c.teams)
    withdraw(c, clients, "h0", challenge="paired")
    with c.fault("cut_off", ["h1"]):
        each(lambda team: compare(clients, team, "paired", wait=False), c.teams)
        withdraw(c, clients, "h1", challenge="paired")
    with c.fault("emptied", ["h0", rng.choice(c.members)]):
        each(lambda team: compare(clients, team, "paired", wait=False), c.teams)


def differences(h: History) -> Iterator[tuple[dict, dict, list[np.ndarray]]]:
    """Each difference that is shown, with its score and, for each class that it averages over, whether each model is right about each patient."""
    for score in (s for s in h.scores.values() if is_pair(h, s)):
        model = h.models[score["model_sha256"]]
        for site, part in [(None, score), *enumerate(score.get("subgroups", []))]:
            x, y = cohort_records(h, score, site)
            right = np.array([models.logits(m, x).argmax(1) == y for m in (model, model["against"])])
            over = {"accuracy": [y >= 0], "balanced_accuracy": [y == 0, y == 1], "sensitivity": [y == 1], "specificity": [y == 0]}
            for shown in part["comparison"].get("differences") or []:
                yield score, shown, [right[:, patients] for patients in over[shown["metric"]]]


def bonett_and_price(right: np.ndarray) -> np.ndarray:
    n = right.shape[1] + 2
    only_first, only_second = ((right & ~right[::-1]).sum(1) + 1) / n
    return only_first - only_second + np.array([-1.96, 1.96]) * math.sqrt((only_first + only_second - (only_first - only_second) ** 2) / n)


@promise("561", "A comparison gives both models' figures on the same patients, with intervals that cover. A pair is never ranked, nor in a final.")
def comparisons(h: History) -> Findings:
    covered = {}
    for score, shown, parts in differences(h):
        (first, second), (least, most) = np.mean([right.mean(1) for right in parts], 0), shown["interval"]
        name = f"tally {score['tally']} shows {shown}, and has {first} and {second} in the clear"
        if score["privacy"]["kind"] == "exact":
            yield np.allclose([shown["first"], shown["second"], shown["difference"]], [first, second, first - second]) and least <= first - second <= most, name
            yield len(parts) > 1 or np.allclose([least, most], bonett_and_price(parts[0]), atol=1e-4), f"{name}, whose interval is {bonett_and_price(parts[0])}"
        else:
            yield abs(shown["difference"] - (first - second)) <= 1.5 * (most - least), name
            covered.setdefault(score["tally"], []).append(least <= first - second <= most)
    if len(covered) >= 10:
        share = np.mean([np.mean(its) for its in covered.values()])
        yield share >= 0.8, f"only {share:.0%} of the intervals hold the difference in the clear"
    for score in h.scores.values():
        yield ("comparison" in score) == is_pair(h, score) and not (is_pair(h, score) and score["final"]), f"tally {score['tally']} is taken for what it is not"
        if is_pair(h, score) and score["privacy"]["kind"] == "exact":
            yield len(score["comparison"]["differences"]) >= 4, f"tally {score['tally']} leaves out a difference"
    for listed in (listed for board in h.last_boards for group in board["answer"]["groups"] for listed in group["scores"]):
        if is_pair(h, h.scores[next(references(listed))]):
            yield "rank" not in listed and "team_rank" not in listed, f"a pair is ranked: {listed}"


@caught_by("561", "pairs")
def a_pair_is_swapped(h: History) -> None:
    for _, shown, _ in differences(h):
        shown["first"], shown["second"] = shown["second"], shown["first"]


@caught_by("4", "patients-leave-pairs")
def a_withdrawn_patient_is_still_compared(h: History) -> list[dict]:
    return [{**h.of["withdrew"][0], "node": "h4"}]
