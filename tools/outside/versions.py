"""Scenarios with programs that are too old and machines that are unfit, and the judge's checks of what they say."""
import hashlib
import json
import os
import random
import subprocess

from consortium import Consortium, each, read, shell, until, write
from history import History
from promises import Findings, promise
from scenarios import Clients, scenario, usual_start
from selftest import caught_by
from storage import files_under


@scenario
def upgrade_left_undone(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Under load, each node in turn is stopped, and started with version 1, then on a folder of a version to come, and then as it was. Version 1's client is tried too."""
    usual_start(c, clients, hospitals=5, teams=4)
    clients.load(0.5)
    old = os.path.abspath("../version-1/bin/tallyboard")
    def attempt(program: str, *words: str, node: str = ".") -> None:
        def contents() -> dict:
            return {path: hashlib.sha256(path.read_bytes()).digest() for path in files_under(c.data(node))}
        before, place = contents(), [] if node == "." else c.network.enter(node)
        done = subprocess.run([*place, program, *words], cwd=node, env=c.environment("old"), capture_output=True, text=True, timeout=90)
        c.history.write("too old", words=words, status=done.returncode, says=(done.stdout + done.stderr)[-600:], untouched=contents() == before)
    saved = clients.submit("t0", "noisy")
    clients.call("receipt", "receipt", saved["tally"], "--out", "new.receipt", must_work="122")
    attempt(old, "verify", "new.receipt")
    attempt(old, "leaderboard", "--challenge", "noisy", "--timeout", "10s")
    for node in c.members + rng.sample(c.hospitals, 2):
        with c.fault("stopped", [node]):
            attempt(old, c.role(node), "run", node=node)
            present = read(f"{c.data(node)}/VERSION")
            write(f"{c.data(node)}/VERSION", "99\n")
            attempt(c.program, c.role(node), "run", node=node)
            write(f"{c.data(node)}/VERSION", present)
        until(lambda node=node: c.healthy(node), 60)
    clients.approve(c.members, "rules", 99, must_fail="122")


@promise("122", "Nodes restart one at a time under load. Whatever is too old says to upgrade, and leaves a newer folder untouched.")
def old_programs_say_so(h: History) -> Findings:
    for e in h.of["too old"]:
        yield e["status"] == 1 and "upgrade" in e["says"].lower() and e["untouched"], f"{e['words']} ended with {e['status']}, {'left' if e['untouched'] else 'changed'} its folder, and said {e['says']!r}"


@caught_by("122", "upgrade-left-undone")
def an_old_program_writes(h: History) -> None:
    h.of["too old"][-1]["untouched"] = False


@scenario
def unfit_machines(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A member's and a hospital's operators ask `doctor`: when all is well, with no runtime, a key that others can read, a full disk, no quorum and a wrong clock."""
    usual_start(c, clients, hospitals=5, teams=2, disk="small")
    clients.load(0.2)
    nodes = ["m0", "h0"]
    def examine(node: str, *due: str, **variables: str) -> None:
        done = subprocess.run([*c.network.enter(node), c.program, "doctor", c.role(node), "--json"], cwd=node, env=c.environment(node) | variables, capture_output=True, timeout=180)
        answer = json.loads(done.stdout)
        failed = [finding["check"] for finding in (answer["findings"] if done.returncode else answer) if finding["verdict"] == "fail"]
        c.history.write("doctor", node=node, due=due, failed=failed, status=done.returncode, ready=c.healthy(node))
    shell("mount", "-o", "remount,size=16g", c.data("m0"))  # a member's `doctor` wants more room than these disks have
    each(examine, nodes)
    examine("h0", "runtime", "sandbox", TALLYBOARD_ONNXRUNTIME="missing.so")
    for node in nodes:
        os.chmod(f"{node}/{node}.key", 0o644)
        examine(node, "key")
        os.chmod(f"{node}/{node}.key", 0o600)
    c.set_clocks({"m0": 30})
    examine("m0", "clock")
    c.set_clocks({})
    with c.fault("killed", c.members[2:]):
        examine("m0", "reachability", "ledger")
        until(lambda: not c.healthy("h0"), 60)
        examine("h0", "reachability")
    shell("mount", "-o", "remount,size=200m", c.data("m0"))
    with c.fault("full", nodes):
        each(lambda node: examine(node, "disk"), nodes)


@promise("76", "Each of `doctor`'s checks of a machine can fail, and no node is ready without a quorum. Every scenario runs the guides' commands.")
def doctors_find_faults(h: History) -> Findings:
    for e in h.of["doctor"]:
        yield set(e["due"]) <= set(e["failed"]) and e["status"] == bool(e["due"]), f"at {e['node']} the checks {e['failed']} failed, and {e['due']} should have"
        if "reachability" in e["due"]:
            yield not e["ready"], f"{e['node']} was ready with no quorum"


@caught_by("76", "unfit-machines")
def a_full_disk_passes(h: History) -> None:
    h.of["doctor"][-1]["failed"] = []
