"""Scenarios in which a consortium of version 1 is upgraded as the guide says, under faults, and the judge's check of what it had published."""
import glob
import os
import subprocess
from time import sleep

import operators
from consortium import each, read, until
from history import references
from promises import describe, promise
from scenarios import SHARP_NOISE, churn, scenario, usual_start
from selftest import caught_by

VERSION_1 = "821eeec4"


def provide(checkout, built, work):
    """Puts version 1 where scenarios look for it."""
    folder = work / "version-1"
    if built:
        return os.symlink(built.resolve(), folder)
    (folder / "bin").mkdir(parents=True)
    subprocess.run(["tar", "-x", "-C", folder], input=subprocess.check_output(["git", "archive", VERSION_1], cwd=checkout), check=True)
    subprocess.run(["go", "build", "-trimpath", "-ldflags=-s -w", "-o", "bin/", "./cmd/tallyboard..."], cwd=folder, check=True)
    os.symlink(checkout / "bin/lib", folder / "bin/lib")


def start_all(c):
    def start_members(others, ends):
        each(c.start, others + c.hospitals[6:])
        for end in ends:
            end()
    return start_members


def upgrade_with_work_pending(c, clients, rng, members, start_members, recovered=False):
    new, c.program = c.program, os.path.abspath("../version-1/bin/tallyboard")
    c.asks_for_acceptance = False
    usual_start(c, clients, members=members, hospitals=10, teams=6)
    c.asks_for_acceptance = True
    def everyone_submits(**options):
        each(lambda job: clients.submit(*job, **options), [(team, name) for team in c.teams[:3] for name in ("noisy", "exact")])
    def boards(when):
        for name in c.challenges:
            clients.call("leaderboard", "leaderboard", "--challenge", name, party="reader", challenge=name, final=False, upgrade=when)
    everyone_submits()
    behind, *others = rng.sample(c.members, members)
    ends = [c.begin("killed", [behind]), c.begin("killed", c.hospitals[:1])]
    everyone_submits()  # these are due a second score
    boards("before")
    receipts = glob.glob("receipts/*.receipt")
    ends.append(c.begin("killed", c.hospitals[1:6]))
    everyone_submits(wait=False)  # these have some reports of version 1
    sleep(3)
    end_doubt = c.begin("unreliable", c.members + c.hospitals)
    c.kill(others + c.hospitals[6:-1])  # the last hospital's operator is late
    c.programs[c.hospitals[-1]], c.program = c.program, new
    c.history.write("upgrade")
    c.may_exit.add(c.hospitals[-1])
    start_members(others, ends)
    churn(c, rng, 6, members=[1, members], longest=2)
    with c.fault("stopped", c.hospitals[-1:]):
        c.programs.clear()
    c.may_exit.clear()
    end_doubt()
    boards("after")
    each(lambda path: clients.call("verify", "verify", path, timeout=None, without_model=True, must_work="304"), receipts)
    clients.load(0.5, at_most=30)
    *lost, hospital = rng.sample(c.members, c.f) + rng.sample(c.hospitals, 1)
    with c.fault("emptied", [*lost, hospital]):
        sleep(1)
    if recovered:  # which lost nothing, so its operator lets it run once and then brings the challenges back, as operations.md says
        until(lambda: "retired" in read(f"{hospital}/log"), 20)
        for name in c.challenges:
            clients.call("enrol", "hospital", "rejoin", name, folder=hospital, party=hospital, at_node=hospital, must_work="304")
    c.admit("later", noise=SHARP_NOISE)
    c.open("later")
    clients.submit("t0", "later", deadline=("304", 60))
    churn(c, rng, 20, members=[1, c.f + 1], hospitals=[0, 1], longest=4)


@scenario
def upgrade(c, clients, rng):
    """Version 1 is killed with scores pending and a member behind. The new members are killed as they first start, and one has lost its disk."""
    def start_members(others, ends):
        with c.fault("emptied", others[:1]):
            for _ in range(3):
                each(c.start, others[1:] + c.hospitals[6:])
                sleep(rng.uniform(0.05, 1))
                c.kill(others[1:] + c.hospitals[6:-1])
            each(c.start, others[1:] + c.hospitals[6:])
            for end in ends:
                end()
    upgrade_with_work_pending(c, clients, rng, 4, start_members)


@scenario
def upgrade_on_copies(c, clients, rng):
    """Likewise among seven, most of whom start the new program on a copy of their folder, so the operators must recover a ledger of version 1."""
    def start_members(others, ends):
        c.back_up(others)
        c.begin("restored", others, "rolled_back")()
        each(c.start, c.hospitals[6:])
        for end in ends:
            end()
        operators.recover(c, clients)
        c.await_wholeness(c.members)
    upgrade_with_work_pending(c, clients, rng, 7, start_members, recovered=True)


@promise("304", "An upgrade from version 1 keeps every score's figures, rank and receipt, and scores what was pending. Promises 2, 7 and 9 show the most of that.")
def ranks_outlast_an_upgrade(h):
    def tables(board):
        return [[h.scores[s["ref"]]["tally"] for s in group["scores"] if "rank" in s] for group in board["answer"]["groups"]]
    boards = {(c["challenge"], c["upgrade"]): c for c in h.calls if "upgrade" in c}
    for (name, when), board in boards.items():
        yield "answer" in board, describe(h, board)
        if when == "after" and "answer" in board:
            still_listed = {h.scores[ref]["tally"] for ref in references(board["answer"]["groups"])}  # and not replaced by a second score
            for old in ([tally for tally in table if tally in still_listed] for table in tables(boards[name, "before"])):
                yield not old or any([tally for tally in new if tally in old] == old for new in tables(board)), f"{name} ranked {old}, and then {tables(board)}"


@caught_by("304", "upgrade")
def old_scores_lose_their_ranks(h):
    for board in (c for c in h.calls if c.get("upgrade") == "after"):
        for score in (s for group in board["answer"]["groups"] for s in group["scores"]):
            score.pop("rank", None)
