"""Scenarios in which the seed draws every kind of fault together, since bugs lie where two mechanisms meet."""
import contextlib
from time import sleep

from consortium import each
from disasters import LIES, LOSSES, draw_strike, recover_with_everyone
from lines import narrow
from scenarios import BRIEF_FAULTS, churn, expect, hand_over, scenario, usual_start
from upgrades import start_all, upgrade_with_work_pending

HOSPITAL_LIES = ["stall", "favour", "recommit", "split", "cheat", "copy"]


def draw_rounds(c, clients, rng, liar, forger):
    """In each round several teams submit at once, while one member and one hospital are faulty, lines are narrow, and any nodes fail briefly.
    Between rounds come a resharing, a handover and a disaster, in any order."""
    def reshare():
        clients.call("consortium", "consortium", "show")
        clients.approve(c.members, "threshold", c.quorum, **expect("48", None))
        c.history.write("threshold", threshold=c.quorum)
    def disaster():
        recover_with_everyone(c, clients, *draw_strike(c, clients, rng, "noisy")[1:])
    def honest():
        return rng.choice([m for m in c.members if m != liar])
    for event in rng.sample([reshare, disaster, lambda: hand_over(c, clients, rng, honest())], 3) + [lambda: None]:
        unlucky = honest()
        c.back_up([unlucky])
        with contextlib.ExitStack() as faults:
            faults.enter_context(narrow(c, rng.sample(c.hospitals, 2), up=rng.choice([2, 10]), down=10))
            faults.enter_context(c.fault(*rng.choice([("lying", [forger], rng.choice(HOSPITAL_LIES))] * 2 + [(rng.choice(BRIEF_FAULTS), rng.sample(c.hospitals, 1))])))
            faults.enter_context(c.fault(*rng.choice([("lying", [liar], rng.choice([*LIES, "discard"]))] * 2 + [(rng.choice(LOSSES), [unlucky])])))
            sent = [clients.in_background(clients.submit, team, name, clients.new_model(name, "network"), deadline=("7", 120))
                    for team in rng.sample(c.teams[3:], 2) for name in ("noisy", "exact")]
            sleep(rng.uniform(0, 2))
            churn(c, rng, 8, members=[1, c.f + 1, len(c.members)], hospitals=[0, 0, 1], longest=2)
            each(lambda thread: thread.join(120), sent)
        event()


def draw_from_the_start(c, clients, rng, members):
    c.serves_pages = True
    c.rogues |= {"m1", "h1"}
    usual_start(c, clients, members=members, hospitals=rng.choice([10, 15]), teams=6)
    clients.load(0.1, at_most=36)
    draw_rounds(c, clients, rng, "m1", "h1")


@scenario
def drawn_together(c, clients, rng):
    """Among four or seven members under load, the seed draws liars, lost disks, narrow lines, a resharing, a handover and a disaster."""
    draw_from_the_start(c, clients, rng, rng.choice([4, 7]))


@scenario
def drawn_together_of_12(c, clients, rng):
    """Likewise among twelve, where reports travel in fragments."""
    draw_from_the_start(c, clients, rng, 12)


@scenario
def upgrade_drawn_together(c, clients, rng):
    """Likewise among four that began under version 1."""
    c.serves_pages = True
    c.rogues |= {"m1", "h1"}
    upgrade_with_work_pending(c, clients, rng, 4, start_all(c))
    clients.load_over.set()
    draw_rounds(c, clients, rng, "m1", "h1")
