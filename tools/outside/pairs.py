"""Scenarios in which teams compare two models. comparisons.py judges them."""
import random
import time
from time import sleep

from consortium import Consortium, each
from masks import admit_with_masks
from patients import FAINT_NOISE, allow_faint_noise, make_alike, withdraw
from rankings import admit_with_a_loss
from scenarios import SHARP_NOISE, Clients, churn, scenario
from workers import add_worker, keep_one_core


def compare(clients: Clients, team: str, challenge: str, **options) -> dict:
    second = clients.new_model(challenge)
    pair = clients.new_model(challenge, changes=lambda model: {"against": clients.files[second], "against_file": second, "own_bins": False})
    return clients.submit(team, challenge, pair, **options)


def compare_through_faults(c: Consortium, clients: Clients, rng: random.Random, challenges: list[str], until: float) -> None:
    def compare_all(**options) -> None:
        each(lambda job: compare(clients, *job, **options), [(team, name) for team in c.teams for name in challenges])
    with c.fault("killed", rng.sample(c.hospitals, 1)):
        compare_all(deadline=("37", 100))
    sending = clients.in_background(compare_all, wait=False)
    with c.fault("emptied", [rng.choice(c.members), rng.choice(c.hospitals)]):
        sleep(2)
    churn(c, rng, max(20, until - time.time()), members=[1, 2, 4], hospitals=[0, 0, 1], longest=3)
    sending.join()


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
    clients.call("choose a pair", "final", "choose", last["tally"], "--key", f"teams/{last['team']}.key", challenge="closing", must_fail="561")
    clients.load(0.3, ["exact", "noisy"], at_most=24)
    compare_through_faults(c, clients, rng, ["exact", "noisy", "study"], closes + 3)


@scenario
def pairs_by_any_figure(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Likewise on masks, on a label beside grades and a number, and by a log loss at an organiser's threshold, each with and without noise. One hospital has a worker."""
    c.found(hospitals=10, teams=3)
    for kind, noise in [("exact", None), ("noisy", {"epsilon": 8, "teams": 3, "scores_per_team": 6})]:
        admit_with_masks(c, f"{kind}-masks", noise=noise, subgroups=not noise)
        c.admit(f"{kind}-targets", noise=noise, predicts=["outcome", "grade", "stay"], subgroups=not noise)
        admit_with_a_loss(c, f"{kind}-loss", "log_loss", noise=noise, subgroups=True, threshold=-1)
    keep_one_core("h0")
    c.open()
    clients.start_reading()
    add_worker(c, clients, "h0")
    compare_through_faults(c, clients, rng, list(c.challenges), 0)


@scenario
def patients_leave_pairs(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Patients withdraw between comparisons of labels and of masks, and at a hospital that is cut off with comparisons due."""
    c.found(hospitals=5, teams=3)
    allow_faint_noise(c)
    sites = dict.fromkeys(c.hospitals, (5000, 5000))
    c.admit("labels", noise=FAINT_NOISE, subgroups=True, sites=sites, edit=lambda table, hospital: make_alike(table, hospital, classes=2))
    admit_with_masks(c, "masks", noise=FAINT_NOISE | {"teams": 3, "scores_per_team": 3}, sites=sites)
    c.open()
    clients.start_reading()
    def compare_all(**options) -> None:
        each(lambda job: compare(clients, *job, **options), [(team, name) for team in c.teams for name in c.challenges])
    def withdraw_at(hospital: str) -> None:
        withdraw(c, clients, hospital, challenge="labels")
        withdraw(c, clients, hospital, challenge="masks", rows=range(99, 10_000, 100))
    compare_all()
    withdraw_at("h0")
    with c.fault("cut_off", ["h1"]):
        compare_all(wait=False)
        withdraw_at("h1")
    with c.fault("emptied", ["h0", rng.choice(c.members)]):
        compare_all(wait=False)
