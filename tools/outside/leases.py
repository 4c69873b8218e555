"""Scenarios in which hospitals' leases run out, or nearly do. Promises 14 and 114 show that nobody is left out without cause, or for longer than that lasts."""
import random
from time import sleep

from consortium import Consortium, each
from lines import narrow
from promises import RETURN_WAIT, TITLES
from scenarios import SHARP_NOISE, Clients, churn, hand_over, scenario

TITLES["104"] = "A hospital that a quorum cannot hear costs one wait, and one that delivers nothing at most the stall time."
TITLES["288"] = "No one hospital sets the pace of all scores."
STALL = 20  # seconds


def start_with_short_leases(c: Consortium, clients: Clients) -> None:
    c.found(hospitals=10)
    c.admit("noisy", noise=SHARP_NOISE, settings=f'stall = "{STALL}s"')
    c.admit("exact", subgroups=True, settings=f'stall = "{STALL}s"')
    c.open()
    clients.start_reading()


def send_both(clients: Clients, team: str, promise: str, seconds: float) -> None:
    each(lambda job: clients.submit(team, job[0], clients.new_model(*job), deadline=(promise, seconds)), [("noisy", "linear"), ("exact", "product")])


@scenario
def lapsed_leases(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Among too few hospitals for misses, one says that it works and delivers nothing, also after it restarts or loses its disk, and through a handover.
    It mends its ways, and does it again. Last, it falls silent twice, and only the first time may a score wait for its return."""
    c.rogues.add("h2")
    start_with_short_leases(c, clients)
    teams = iter(c.teams * 2)
    for how in ("killed", "emptied"):
        with c.fault("lying", ["h2"], "stall"):
            send_both(clients, next(teams), "104", STALL + 20)
            send_both(clients, next(teams), "288", STALL - 5)
            with c.fault(how, ["h2"]):
                sleep(1)
            if how == "emptied":
                hand_over(c, clients, rng, rng.choice(c.members))
            sleep(5)
            send_both(clients, next(teams), "288", STALL - 5)
        clients.load(0.4, teams=c.teams[6:], at_most=18).join()
    with c.fault("cut_off", ["h2"]):
        send_both(clients, next(teams), "104", STALL + 10)  # it waits five sixths of that for a return
    clients.load(0.4, teams=c.teams[6:], at_most=6).join()
    with c.fault("cut_off", ["h2"]):
        send_both(clients, next(teams), "104", STALL - 5)


@scenario
def renewed_leases(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """No hospital fails. Two have uplinks on which a burst takes several stall times, and the members have no quorum for longer than one."""
    start_with_short_leases(c, clients)
    c.history.write("overload")
    with narrow(c, ["h0", "h7"], up=0.4):
        each(lambda team: clients.submit(team, "noisy", wait=False), c.teams * 6, at_once=12)
        sleep(STALL)
        with c.fault(rng.choice(["killed", "paused"]), rng.sample(c.members, 2)):
            sleep(STALL + 5)
        churn(c, rng, STALL, members=[1], longest=4)
        clients.drain()


@scenario
def only_unproved_reports(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A hospital reaches four members of seven, so it gets no coin. Unproved models keep coming, on which it can report, and proved ones must not wait for it."""
    c.found(7, hospitals=15, teams=6)
    c.admit("noisy", noise=SHARP_NOISE)
    c.open()
    clients.start_reading()
    clients.submit("t0", "noisy")
    with c.fault("half_cut", rng.sample(c.hospitals, 1), rng.sample(c.members, 3)):
        clients.load(1, teams=c.teams[1:], kind="product")
        for seconds in (RETURN_WAIT + 25, 25, 25):
            clients.submit("t0", "noisy", clients.new_model("noisy", "linear"), deadline=("104", seconds))
        clients.load_over.set()
