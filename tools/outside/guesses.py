"""A scenario in which teams spend whole budgets to learn the outcomes of patients whom they know, and the judge's check of what they could guess."""
import random

import numpy as np

from consortium import Consortium, each
from forms import Bundles, Embeddings
from history import History
from inputs import embed
from masks import admit_with_masks
from promises import Findings, promise
from rankings import admit_with_a_loss
from scenarios import Clients, churn, scenario
from selftest import caught_by

KNOWN = 30  # patients in each challenge, who are the first six at each of five hospitals


def make_known(table: dict, hospital: str, rng: random.Random) -> None:
    for row in range(KNOWN // 5):
        table["x"][row], table["y"][row] = [99, 5 * row + int(hospital[1:]) - KNOWN // 2, 99, 99, 99, 99], rng.randrange(2)


def single_out(model: dict, copy: int) -> dict:
    """Changes a model so that each known patient is alone in a bin, and everybody else is in the lowest."""
    weights, bias = np.array([[8], [1 / 4], [8], [8], [8], [8]]), 1 / 8 - 8 * 5 * 99 + copy / 1024
    if "heads" in model:
        return {"heads": {"outcome": {"weights": weights.tolist(), "bias": [bias]}}, "own_bins": True}
    return {"weights": (weights * [0, 1]).tolist(), "bias": [0, bias], "own_bins": True}


@scenario
def curious_teams(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Teams spend every score on near copies of a model that singles out patients: on bundles, embeddings and masks, with a summed loss and in a study, while nodes fail.
    With exact counts, one such model reads every outcome."""
    c.found(hospitals=5, teams=5)
    terms = dict(noise={"epsilon": 8, "teams": 4, "scores_per_team": 4}, edit=lambda table, hospital: make_known(table, hospital, rng))
    c.admit("bundles", proof_sample=None, form=Bundles(), **terms)
    c.admit("embeddings", form=Embeddings(lambda folder: embed(c, "embeddings", folder)), **terms)
    admit_with_masks(c, "masks", beside=("outcome",), **terms)
    admit_with_a_loss(c, "loss", "brier", **terms)
    c.admit("study", **terms | {"noise": {"epsilon": 8, "teams": 1, "scores_per_team": 1}})
    c.admit("exact", **terms | {"noise": None})
    c.open()
    clients.start_reading()
    c.history.write("guesses")
    jobs = [(team, name) for team in c.teams[:4] * 4 for name in ("bundles", "embeddings", "masks", "loss")] + [("t0", "study"), ("t4", "exact")]
    crafted = [(team, name, clients.new_model(name, "linear", changes=lambda model, n=n: single_out(model, n))) for n, (team, name) in enumerate(jobs)]
    sending = clients.in_background(each, lambda job: clients.submit(*job), crafted)
    churn(c, rng, 20, members=[1, 4], hospitals=[0, 1], longest=2)
    sending.join()


def right_guesses(h: History, challenge: str) -> np.ndarray:
    """The teams add up all their tables, and take the outcome with the greater count in each patient's bin."""
    tables = [s.get("tables", [s])[0] for s in h.last_scores.values() if s["challenge"] == challenge]
    counts = np.sum([table.get("signed", table)["histogram"] for table in tables], 0).reshape(2, KNOWN + 2, -1).sum(2)[:, 1:-1]
    return counts.argmax(0) == [h.records[challenge, "test", f"h{patient % 5}"]["y"][patient // 5] for patient in range(KNOWN)]


@promise("81", "Teams that spend a whole budget on a few patients guess no more of their outcomes than the budget allows.")
def guesses(h: History) -> Findings:
    if h.of["guesses"]:
        yield right_guesses(h, "exact").all(), "the model does not even read exact counts, so the scenario shows nothing"
        right = {name: right_guesses(h, name) for name, terms in h.challenges.items() if terms["noise"]}
        shares = {name: f"{its.mean():.0%}" for name, its in right.items()}
        yield np.mean(list(right.values())) <= 0.87 and not any(its.all() for its in right.values()), f"the teams guess {shares}, and may guess 77%"  # which is three standard deviations less


@caught_by("81", "curious-teams")
def near_copies_get_no_noise(h: History) -> None:
    for score in (s for s in h.scores.values() if s["challenge"] == "study"):
        outcomes = [0, *(h.records["study", "test", f"h{patient % 5}"]["y"][patient // 5] for patient in range(KNOWN)), 0]
        score["signed"]["histogram"] = np.eye(2)[outcomes].T.tolist()
