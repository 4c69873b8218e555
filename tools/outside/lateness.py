"""A scenario in which a team times hospitals' reports while patients withdraw, and the judge's check that it learns nothing."""
import random
import statistics
import time

from consortium import Consortium, each
from history import History
from patients import withdraw
from promises import Findings, promise
from scenarios import SHARP_NOISE, Clients, scenario
from selftest import caught_by
from workers import keep_one_core


def time_reports(clients: Clients, saved: dict) -> dict[int, float]:
    """When each seat's report was first vouched for, in seconds since the submission was saved, as any reader of the blocks sees it."""
    from tallyboard.v1 import entry_pb2, state_pb2  # only a scenario's own process has the stubs
    blocks = [state_pb2.Block.FromString(block) for block in clients.blocks_of("m0", clients.call("consortium", "consortium", "show")["height"])][saved["saved_height"] - 1:]
    return {report.seat: (block.time_ms - blocks[0].time_ms) / 1000 for block in reversed(blocks) for entry in block.entries
            for report in entry_pb2.Entry.FromString(entry_pb2.Signed.FromString(entry).payload).vouch.reports if report.tally == saved["tally"]}


@scenario
def timed_withdrawals(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Five hospitals of one size run a model whose slot is long. Three times, a patient withdraws at one of them past the middle of it."""
    c.found(hospitals=5, teams=1)
    c.admit("timed", classes=3, noise=SHARP_NOISE | {"withdrawals": 10}, proof_sample=None, sites=dict.fromkeys(c.hospitals, (25_000, 25_000)))
    each(keep_one_core, c.hospitals)
    for hospital in c.hospitals:  # in the order of their seats
        c.enrol(hospital)
    c.open()
    clients.start_reading()
    c.history.write("overload")
    clients.to_examine, usual = 5, 0
    for hospital in [None, *rng.sample(c.hospitals, 3)]:
        with c.fault("unreliable", c.hospitals):  # which are slow on purpose
            saved = clients.submit("t0", "timed", clients.new_model("timed", "slow"), wait=False)
            if hospital:
                time.sleep(usual * 0.55)
                withdraw(c, clients, hospital, challenge="timed", rows=[rng.randrange(50_000)])
            clients.wait(saved)
        times = time_reports(clients, saved)
        usual = min(times.values())
        if hospital:
            c.history.write("report times", node=hospital, its=times.pop(c.hospitals.index(hospital)), others=list(times.values()))
    clients.submit("t0", "timed", clients.new_model("timed", "linear"))


@promise("860", "A patient's withdrawal makes no model run again, so it makes no report late.")
def no_report_is_late_for_a_withdrawal(h: History) -> Findings:
    """A run that starts over is late by over half. A busy machine makes any one hospital late, but seldom the same one that had the withdrawal."""
    if h.of["report times"]:
        lateness = [e["its"] / max(e["others"]) - 1 for e in h.of["report times"]]
        yield statistics.median(lateness) < 0.25, f"after a withdrawal, reports came {', '.join(f'{late:.0%}' for late in lateness)} later than any other hospital's"


@caught_by("860", "timed-withdrawals")
def runs_start_over(h: History) -> None:
    for e in h.of["report times"]:
        e["its"] = 1.5 * max(e["others"])
