"""Scenarios in which members are added and removed under load and faults, and the judge's checks of that."""
import glob
import os
import re
import time
from time import sleep

import operators
from audits import auditing
from consortium import each, until
from disasters import draw_strike, recover_with_everyone
from promises import describe, promise
from scenarios import SHARP_NOISE, churn, expect, scenario, usual_start
from selftest import caught_by
from upgrades import start_all, upgrade_with_work_pending


def show(clients):
    return clients.call("consortium", "consortium", "show", timeout=10)


def change_size(c, clients, rng, after, words, meanwhile):
    """A quorum approves a change, and nodes fail as it is carried out. Returns once the new members are in office and whole."""
    began, before, leavers = time.time(), list(c.members), set(c.members) - set(after)
    c.may_exit |= leavers
    clients.approve(rng.sample([m for m in before if m in c.processes], c.quorum), *words, **expect("480", None))
    meanwhile()
    for nodes in (rng.sample(after, 1), rng.sample(after, len(after) // 2), after):
        sleep(rng.uniform(0, 1.5))
        with c.fault(rng.choice(["killed", "paused"]), nodes):
            sleep(rng.uniform(0.3, 2))
    shown = []
    until(lambda: shown.append(show(clients)) or {m["name"] for m in shown[-1].get("members", [])} == set(after), 120, step=1)
    c.members[:] = after
    c.f, c.quorum = (len(after) - 1) // 3, 2 * len(after) // 3 + 1
    c.least_quorum = min(c.least_quorum, c.quorum)
    c.await_wholeness([m for m in after if not os.path.exists(f"{m}/lie")])
    c.history.write("resize", began=began, members=after, shown=[m["name"] for m in shown[-1].get("members", [])], threshold=shown[-1].get("threshold"))
    until(lambda: not leavers & set(c.processes), 60)
    c.history.write("removed", still_running=sorted(leavers & set(c.processes)))
    c.kill(leavers)


def what_to_expose(c, clients, words):
    """What the operators are told to name, on being refused."""
    errors = [answer.get("error", "") for answer in clients.approve([m for m in c.members if m in c.processes][:c.quorum], *words)]
    return re.findall(r"--expose (\S+)", " ".join(errors))[-1:]


def removal_of(c, clients, leavers):
    words, size = ["remove", *leavers], len(c.members) - len(leavers)
    if 2 * size // 3 + 1 <= c.f:
        words += [f"--expose={names}" for names in what_to_expose(c, clients, words)]
    return words


def grow(c, clients, rng, size):
    newcomers = [f"m{100 + len(c.network.address) + i}" for i in range(size - len(c.members))]
    for newcomer in newcomers:
        c.make_key(newcomer)
        c.init_member(newcomer, "--join", f"{newcomer}.card")
    def a_newcomer_loses_its_disk():
        sleep(rng.uniform(0, 3))
        with c.fault("restored", rng.sample(newcomers, 1), "emptied"):
            pass
    words = ["add", *(f"../{m}/{m}.card" for m in newcomers)]
    if (size - 1) // 3 >= c.least_quorum:  # the operators must be refused, and then do as they are told
        advice = what_to_expose(c, clients, words)
        c.history.write("outgrown", named=",".join(advice).split(","), running=[name for name, terms in c.challenges.items() if not terms["closes"]])
        words += [f"--expose={names}" for names in advice]
    change_size(c, clients, rng, c.members + newcomers, words, a_newcomer_loses_its_disk)
    return newcomers


def shrink(c, clients, rng, size, keep=()):
    """A founder stays, so that the first trust file serves. Up to f of those who leave are dead."""
    keep = {next(m for m in c.members if m in c.founders), *keep}
    leavers = rng.sample([m for m in c.members if m not in keep], len(c.members) - size)
    stayers, dead = [m for m in c.members if m not in leavers], leavers[:rng.randint(0, c.f)]
    c.begin("killed", dead)(for_good=True)
    change_size(c, clients, rng, stayers, removal_of(c, clients, leavers), lambda: None)


def newcomers_are_needed(c, clients, rng, challenge="noisy"):
    """The f oldest members are down, but for one founder."""
    with c.fault("killed", c.members[1:c.f + 1]):
        clients.in_background(clients.submit, rng.choice(c.teams), challenge, deadline=("480", 60)).join(65)


def verify_old_receipts(clients):
    """With the first trust file, and with one that knows of every change."""
    updated = clients.trust_only(*clients.consortium.members)
    paths = sorted(glob.glob("receipts/*.receipt"))
    for flags in ([], ["--trust", updated]):
        each(lambda path, flags=flags: clients.call("verify", "verify", path, *flags, timeout=None, without_model=True, must_work="480"), paths)


@scenario
def four_seven_twelve_and_back(c, clients, rng):
    """Under load, faults and an audit that goes on, four members become seven, twelve, seven, four and five. A job trains, and a challenge opens among twelve."""
    usual_start(c, clients, hospitals=5, training=5)
    clients.load(0.8, ["noisy", "exact"], at_most=180)
    clients.in_background(clients.train, "t0", "noisy", rounds=60, exact=True)
    sleep(5)
    with auditing(c, clients):
        for size in (7, 12):
            grow(c, clients, rng, size)
            newcomers_are_needed(c, clients, rng)
        c.admit("later", noise=SHARP_NOISE)
        c.open("later")
        clients.call("challenge", "challenge", "show", "noisy", least_threshold=3)
        for size in (7, 4):
            shrink(c, clients, rng, size)
            newcomers_are_needed(c, clients, rng, "later")
        clients.approve(c.members[:1], "remove", c.members[-1], must_fail="480")
        grow(c, clients, rng, 5)
        clients.call("challenge", "challenge", "show", "later", least_threshold=3)  # though twelve opened it
    verify_old_receipts(clients)


@scenario
def removal_with_stayers_down(c, clients, rng):
    """Twelve become four in one step. Two of the four are down as that is approved, and one of them comes back on an empty disk.
    Those who have left are then gone with their disks, and all that they had vouched for must be served."""
    usual_start(c, clients, members=12, hospitals=5)
    clients.load(0.8)
    stayers = ["m0", *rng.sample(c.members[1:], 3)]
    leavers, ends = [m for m in c.members if m not in stayers], [c.begin("killed", stayers[2:3]), c.begin("restored", stayers[3:], "emptied")]
    sleep(15)
    def bring_back():
        sleep(20)
        c.history.write("removal waits", members=len(show(clients).get("members", [])), of=12)
        for end in ends:
            end()
    change_size(c, clients, rng, stayers, removal_of(c, clients, leavers), bring_back)
    newcomers_are_needed(c, clients, rng)
    verify_old_receipts(clients)


@scenario
def growth_and_disasters(c, clients, rng):
    """Four become seven, and all four founders then go back to backups from before that. A drawn disaster follows. Seven become four, and have another."""
    c.serves_pages = True
    usual_start(c, clients, hospitals=5, teams=6)
    clients.load(0.15, at_most=50)
    each(lambda team: clients.submit(team, "noisy"), c.teams)
    founders = list(c.members)
    for member in founders:
        clients.call("backup", "member", "backup", "backup", folder=member, at_node=member, timeout=None, must_work="19")
    with auditing(c, clients):
        newcomers = grow(c, clients, rng, 7)
        each(lambda team: clients.submit(team, "exact"), c.teams)
        with c.fault("unreliable", c.members):
            with c.fault("killed", newcomers):
                c.begin("restored", founders, "rolled_back")()
                sleep(15)
                clients.submit("t0", "exact", wait=False, party="a new machine", tries=1, timeout=10, must_fail="344")
            sleep(10)
            operators.recover(c, clients)
            c.await_wholeness(c.members)
        recover_with_everyone(c, clients, *draw_strike(c, clients, rng, "noisy")[1:])
        shrink(c, clients, rng, 4)
        recover_with_everyone(c, clients, *draw_strike(c, clients, rng, "noisy")[1:])
        newcomers_are_needed(c, clients, rng)
    verify_old_receipts(clients)


@scenario
def restores_across_changes(c, clients, rng):
    """After each change of size, f members and a hospital come back on copies from before it, or from before the one before. One hospital sleeps through both."""
    usual_start(c, clients, hospitals=10)
    clients.load(0.7, at_most=180)
    sleep(5)
    c.back_up(c.members + c.hospitals[:1])
    with c.fault(rng.choice(["killed", "paused"]), c.hospitals[-1:]):
        newcomers = grow(c, clients, rng, 10)
        with c.fault("rolled_back", rng.sample(c.members[:4], c.f) + c.hospitals[:1]):
            sleep(1)
        c.back_up(newcomers)
        newcomers_are_needed(c, clients, rng)
        shrink(c, clients, rng, 5)
    for member in rng.sample(c.members, 3):
        with c.fault("rolled_back", [member, c.hospitals[0]]):
            sleep(1)
        newcomers_are_needed(c, clients, rng)
    verify_old_receipts(clients)


@scenario
def upgrade_and_growth(c, clients, rng):
    """Four members of version 1 are upgraded, and become seven and then four others, but for one. Version 1's receipts must still verify."""
    upgrade_with_work_pending(c, clients, rng, 4, start_all(c))
    with auditing(c, clients):
        newcomers = grow(c, clients, rng, 7)
        newcomers_are_needed(c, clients, rng)
        shrink(c, clients, rng, 4, keep=newcomers)
        with c.fault("emptied", c.members[:1]):  # the last who had run version 1
            sleep(1)
        newcomers_are_needed(c, clients, rng)
        churn(c, rng, 10, members=[1, 4], longest=3)
    verify_old_receipts(clients)


@promise("480", "A quorum can add members, or remove them down to four. The threshold is the quorum, and every receipt verifies against the first trust file.")
def changes_of_size(h):
    for e in h.of["resize"]:
        yield set(e["shown"]) == set(e["members"]) and e["threshold"] == 2 * len(e["members"]) // 3 + 1, \
            f"at {h.when(e['at'])} the members should be {e['members']}, and are {e['shown']}, with the threshold {e['threshold']}"
    for e in h.of["outgrown"]:
        yield set(e["running"]) <= set(e["named"]), f"growth lets f members decrypt {e['running']}, and the operators were warned of {e['named']}"
    for e in h.of["removed"]:
        yield not e["still_running"], f"at {h.when(e['at'])}, a minute after their removal, {e['still_running']} still run"


@promise("481", "A removal waits for a quorum of those who stay. Promise 19 shows that they hold everything.")
def removals_wait(h):
    for e in h.of["removal waits"]:
        yield e["members"] == e["of"], f"with half of those who stay down, there were {e['members']} members"


@promise("482", "A challenge states the least threshold that its key ever had, if that is below the present one.")
def least_thresholds(h):
    for c in (c for c in h.calls if "least_threshold" in c):
        yield c.get("answer", {}).get("least_threshold") == c["least_threshold"], f"{describe(h, c)}; it states {c.get('answer', {}).get('least_threshold')}"


@caught_by("1", "four-seven-twelve-and-back")
def a_quorum_of_four_signs_among_twelve(h):
    next(read for read in h.reads if h.eras_in(read["sent"], read["at"]) == [h.eras[2]])["signers"] = 8


@caught_by("480", "four-seven-twelve-and-back")
def threshold_stays_behind(h):
    h.of["resize"][0]["threshold"] = 3


@caught_by("461", "four-seven-twelve-and-back")
def audit_starts_again(h):
    next(c for c in h.calls if c.get("last"))["answer"]["resumed_at"] = 0
