"""A scenario in which one hospital cannot finish a model, and the judge's check of that."""
import random
import time

from consortium import Consortium
from history import History, seconds
from promises import Findings, promise
from scenarios import Clients, scenario
from selftest import caught_by

STALL_TIME = 12


@scenario
def endless_overrun(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A heavy model always fails at one hospital of ten, which claims an overrun. Light models follow, and a member restarts."""
    c.found(hospitals=10, teams=2)
    c.admit("exact", settings=f'stall = "{STALL_TIME}s"')
    c.rogues.add(hospital := rng.choice(c.hospitals))
    c.open()
    clients.start_reading()
    with c.fault("lying", [hospital], "misfit"):
        heavy = clients.submit("t0", "exact", clients.new_model("exact", "slow"), wait=False)
        waiting, light = clients.in_background(clients.wait, heavy), []
        for _ in range(4):
            time.sleep(STALL_TIME / 2)
            light.append(clients.submit("t1", "exact", clients.new_model("exact", "product"), deadline=("102", 40))["tally"])
        c.begin("killed", rng.sample(c.members, 1))()
        waiting.join(25 * STALL_TIME)  # the rules wait for ten, by timers that run only with the ledger
        c.history.write("overran", node=hospital, heavy=heavy["tally"], light=light)


@promise("102", "An overrun costs its hospital no other score, and one hospital's claim does not hold a score for ever.")
def overruns_cost_one_score(h: History) -> Findings:
    for e in h.of["overran"]:
        heavy = h.last_scores.get(e["heavy"])
        yield heavy and seconds(heavy["published"]) <= e["at"] and e["node"] not in heavy["hospitals"], f"tally {e['heavy']} was not scored without {e['node']}"
        for tally in e["light"]:
            yield len(h.last_scores[tally]["hospitals"]) == len(h.setup["hospitals"]), f"tally {tally} covers only {h.last_scores[tally]['hospitals']}"


@caught_by("102", "endless-overrun")
def a_claim_makes_a_hospital_absent(h: History) -> None:
    e = h.of["overran"][0]
    h.last_scores[e["light"][-1]]["hospitals"].remove(e["node"])
