"""Scenarios at the required sizes, and the judge's checks of them. Each needs a whole machine, so it runs only when it is named."""
import os
import random
from time import sleep

from consortium import Consortium, each
from history import History
from promises import STALL, Findings, promise, stalls
from scenarios import Clients, scenario

TEAMS, SUBMISSIONS, NODES = 300, 5000, 1000


@scenario
def deadline_rush(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """300 teams send 5,000 models to 40 hospitals and 12 members, as fast as those take them. Again and again, three members are paused or killed."""
    c.found(12, hospitals=40, teams=TEAMS)
    c.admit("three", classes=3, proof_sample=400, settings="lanes = 191")  # which makes 200 ciphertexts
    c.open()
    clients.start_reading(pause=2)
    c.history.write("overload")
    def send(number: int) -> None:
        clients.submit(c.teams[number % TEAMS], "three", clients.new_model("three", "linear"), wait=False, tries=30)
    rush = clients.in_background(each, send, range(SUBMISSIONS), at_once=16)
    while rush.is_alive():
        with c.fault(rng.choice(["paused", "killed"]), rng.sample(c.members, 3)):
            sleep(20)
        rush.join(240)
    clients.drain(limit=7200)
    c.history.write("at scale", about="309")


@scenario
def deadline_rush_of_4(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Likewise with four members, one of which fails at a time, and no proofs of inference. Each member still gets all 40 million ciphertexts."""
    c.found(4, hospitals=40, teams=TEAMS)
    c.admit("three", classes=3, proof_sample=None, settings="lanes = 191")
    c.open()
    clients.start_reading(pause=2, board_pause=120)  # a whole board is megabytes, and each is kept
    c.history.write("overload")
    def send(number: int) -> None:
        clients.submit(c.teams[number % TEAMS], "three", clients.new_model("three", "linear"), wait=False, tries=30)
    rush = clients.in_background(each, send, range(SUBMISSIONS), at_once=16)
    while rush.is_alive():
        with c.fault(rng.choice(["paused", "killed"]), rng.sample(c.members, 1)):
            sleep(20)
        rush.join(120)
    clients.drain(limit=7200)
    c.history.write("at scale", about="309")


@scenario
def thousand_nodes(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """988 hospitals and 12 members give scores with everyone up, and then with three members and ten hospitals down. Most hospitals share an address."""
    c.found(12, hospitals=NODES - 12, teams=3, outsiders=NODES - 17)
    crowd = c.hospitals[5:]
    def set_up(hospital: str) -> None:
        os.makedirs(hospital)
        c.share_a_machine(hospital, c.hospitals[int(hospital[1:]) % 5])
        c.run("keygen", "hospital", hospital, folder=hospital)
        c.run("hospital", "init", hospital, "--key", f"{hospital}.key", "--cores", 1, "--monitor", c.monitor(hospital), folder=hospital)
    each(set_up, crowd)
    for first in range(0, len(crowd), 100):
        each(lambda m, some=crowd[first:first + 100]: c.run("member", "admit", "hospital", *[f"../{h}/{h}.card" for h in some], folder=m), c.members[:c.f + 1])
    c.admit("three", classes=3, proof_sample=None, settings="lanes = 1", sites=dict.fromkeys(c.hospitals, (20, 20)))
    c.open()
    clients.start_reading(pause=2)
    c.history.write("overload")
    clients.submit("t0", "three", clients.new_model("three", "linear"))
    with c.fault("killed", rng.sample(c.members, 3) + rng.sample(c.hospitals, 10)):
        clients.submit("t1", "three", clients.new_model("three", "linear"))
    c.history.write("at scale", about="80")


@promise("309", "The proofs of 5,000 submissions from 40 hospitals do not stall the ledger.")
def a_rush_stalls_nothing(h: History) -> Findings:
    if any(e["about"] == "309" for e in h.of["at scale"]):
        yield len(h.last_scores) >= SUBMISSIONS, f"only {len(h.last_scores)} submissions were scored"
        yield from ((gap <= STALL, detail) for gap, _, detail in stalls(h))


@promise("80", "Scores are given among 1,000 nodes. The other promises show that they are right.")
def a_thousand_nodes_give_scores(h: History) -> Findings:
    if any(e["about"] == "80" for e in h.of["at scale"]):
        sizes = sorted(len(score["hospitals"]) for score in h.last_scores.values())
        yield len(set(sizes)) > 1 and sizes[-1] + len(h.members) == NODES, f"the scores cover {sizes} hospitals"
