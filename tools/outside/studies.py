"""Scenarios with studies, in which one score may spend a whole budget, and the judge's check of those. Promises 82, 85 and 347 hold their noise and their cost."""
import random
import time

from consortium import Consortium, each
from disasters import draw_strike, recover_with_everyone, sign_away, start_with_a_tight_budget
from history import History
from promises import Findings, promise, share_spent
from scenarios import Clients, churn, expect, hand_over, scenario
from selftest import caught_by

ONE_SCORE = {"epsilon": 8, "teams": 1, "scores_per_team": 1}


@scenario
def studies(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A team races two models for each study's only score: in calm, while a hospital is away, and while every node is killed, disks are lost and a member
    hands over. Another study has a final."""
    c.found(hospitals=10, teams=3)
    closes = int(time.time()) + 90
    for name in ("calm", "absent", "restarted"):
        c.admit(name, noise=ONE_SCORE, subgroups=name != "calm")
    c.admit("closing", noise={"epsilon": 8, "teams": 3, "scores_per_team": 2}, predicts=["outcome", "time"], closes=closes, final=True)
    c.open()
    clients.start_reading()
    c.back_up(c.hospitals)
    def race(name: str, **options) -> None:
        each(lambda _: clients.submit("t0", name, **expect("560", None, "budget"), **options), range(2))
    each(lambda team: clients.submit(team, "closing"), c.teams)
    race("calm")
    with c.fault("killed", rng.sample(c.hospitals, 1)):
        each(lambda team: clients.submit(team, "closing", wait=False, **expect("64", None, "closed")), c.teams)
        race("absent")
    order = rng.sample(c.hospitals, 10)
    with c.fault("killed", order[4:]):  # so that four have reported, and the tally still waits
        race("restarted", wait=False)
        time.sleep(3)
        with c.fault("killed", c.members), c.fault("emptied", order[:1]), c.fault("rolled_back", order[1:2]):
            time.sleep(1)
        hand_over(c, clients, rng, rng.choice(c.members))
    churn(c, rng, max(10, closes + 3 - time.time()), members=[1, 2, 4], hospitals=[0, 1], longest=3)
    each(race, ["calm", "absent", "restarted"])


@scenario
def study_through_a_recovery(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A study spends its budget, and most members then lose their disks. After the recovery, its teams try again."""
    start_with_a_tight_budget(c, clients, 4, teams=4, study=True)
    recover_with_everyone(c, clients, *draw_strike(c, clients, rng, "tight")[1:])
    each(lambda team: clients.submit(team, "tight", **expect("560", "budget")), c.teams)


@scenario
def study_signed_away(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Likewise, but the operators give those scores up."""
    start_with_a_tight_budget(c, clients, 4, teams=4, study=True)
    each(lambda team: clients.submit(team, "noisy"), c.teams)
    sign_away(c, clients, rng)


@promise("560", "A challenge of under 16 scores is a study, and its only score spends nearly the whole budget, and no more.")
def a_study_spends_its_budget(h: History) -> Findings:
    for name, terms in h.challenges.items():
        if noise := terms["noise"]:
            promised, scores = noise["teams"] * noise["scores_per_team"], [s for s in h.last_scores.values() if s["challenge"] == name]
            for score in scores:
                yield score["privacy"].get("study", False) == (promised < 16 and "uniform" not in noise), f"tally {score['tally']} states {score['privacy']}"
            if promised == 1:
                yield len(scores) == 1 and 0.85 <= share_spent(terms, scores) <= 1, f"the {len(scores)} scores of {name} cost {share_spent(terms, scores):.4f} of its budget"


@caught_by("560", "studies")
def a_small_cohort_keeps_the_noise_of_a_large_one(h: History) -> None:
    next(s for s in h.scores.values() if s["challenge"] == "absent")["privacy"]["sigma"] /= 1.4
