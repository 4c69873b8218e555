"""Scenarios in which the seed draws changes of size, workers, withdrawals, a shortlist and an audit that goes on, together with liars and lost disks."""
import random
import time
from time import sleep

from audits import auditing
from consortium import each
from disasters import LIES, LOSSES, draw_strike, recover_with_everyone
from drawn import HOSPITAL_LIES
from growth import grow, shrink, verify_old_receipts
from patients import admit_with_withdrawals, score_some, withdraw
from scenarios import BRIEF_FAULTS, SHARP_NOISE, churn, scenario
from shortlists import race_shortlists
from workers import add_worker, keep_one_core, note_workers, trouble


def draw(c, clients, rng, sizes):
    """Each change of size is made while a member and a hospital are faulty, workers fail and patients withdraw. A disaster follows one of them,
    and the shortlist is named during the last."""
    c.serves_pages = True
    c.rogues |= {"m1", "h6"}
    c.found(sizes[0], hospitals=10)
    closes = int(time.time()) + 150
    c.admit("noisy", noise=SHARP_NOISE)
    c.admit("exact", subgroups=True)
    c.admit("closing", noise=SHARP_NOISE, closes=closes, final=True, settings="final_shortlist = 3")
    admit_with_withdrawals(c)
    keep_one_core("h0")
    c.open()
    clients.start_reading()
    add_worker(c, clients, "h0")
    each(lambda team: clients.submit(team, "closing"), c.teams[:6])
    clients.load(0.15, ["noisy", "exact", "patients"], at_most=48)
    disaster_after = rng.choice(sizes[1:])
    with auditing(c, clients):
        for size, hospital in zip(sizes[1:], rng.sample(c.hospitals[:3], 3)):
            beside = [clients.in_background(trouble, c, clients, random.Random(rng.random()), 25), clients.in_background(withdraw, c, clients, hospital),
                      clients.in_background(score_some, c, clients, random.Random(rng.random()), 4, wait=False)]
            if size == sizes[-1]:
                sleep(max(0, closes + 2 - time.time()))
                beside.append(clients.in_background(race_shortlists, c, clients, random.Random(rng.random()), "closing", 3))
            with c.fault(*rng.choice([("lying", ["h6"], rng.choice(HOSPITAL_LIES)), (rng.choice(BRIEF_FAULTS), c.hospitals[-1:])])):
                proved = clients.in_background(clients.submit, "t0", "exact", clients.new_model("exact", "network"), deadline=("7", 120))  # so that a liar has a report to make
                if size > len(c.members):
                    with c.fault("lying", ["m1"], rng.choice([*LIES, "discard"])):
                        grow(c, clients, rng, size)
                    c.await_wholeness(["m1"])
                else:
                    shrink(c, clients, rng, size, keep=["m1"])
                proved.join(120)
            each(lambda thread: thread.join(), beside)
            unlucky = [rng.choice([m for m in c.members if m != "m1"])]
            c.back_up(unlucky)
            with c.fault(rng.choice(LOSSES), unlucky):
                score_some(c, clients, rng, wait=False)
                churn(c, rng, 5, members=[1, len(c.members)], hospitals=[0, 1], longest=2)
            if size == disaster_after:
                recover_with_everyone(c, clients, *draw_strike(c, clients, rng, "noisy")[1:])
            score_some(c, clients, rng, deadline=("7", 120))
    note_workers(c)
    verify_old_receipts(clients)


@scenario
def drawn_changes(c, clients, rng):
    """Four members grow and shrink to drawn sizes, beside every other new mechanism, liars, lost disks and a disaster."""
    draw(c, clients, rng, [4, rng.randint(6, 9), rng.randint(4, 5)])


@scenario
def drawn_changes_from_12(c, clients, rng):
    """Likewise from twelve, down and up again."""
    draw(c, clients, rng, [12, rng.randint(4, 6), rng.randint(7, 10)])
