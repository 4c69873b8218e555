"""The commands with which operators found a ledger, and restart one that has lost too many disks.

Version 1 has neither, and does both unasked. Against it these do nothing, so the same scenarios show what it loses."""
import functools
import os
import re
import subprocess
import time

PATIENCE = 120  # seconds for which operators try to agree on a plan


@functools.cache
def has_recovery(program):
    return bool(re.search(r"^\s+recover\b", subprocess.run([program, "member", "--help"], capture_output=True, text=True, check=True).stdout, re.M))


def found(c, member):
    if has_recovery(c.program):
        c.run("member", "found", folder=member)


def recover(c, clients, without=(), pause=0):
    """A quorum of operators signs one plan. They go on without those members, and without a liar that is in their way, but wait for all others.
    The last of them hesitates for `pause` seconds, in which the ledger must stay stopped."""
    if not has_recovery(c.program):
        return
    liars = [m for m in c.members if os.path.exists(f"{m}/lie")]
    *others, last = [m for m in c.members if m not in [*without, *liars]][:c.quorum]
    def ask(member, *flags):
        return clients.call("recover", "member", "recover", *["--without", ",".join(absent)] * bool(absent), *flags, folder=member, member=member, timeout=None)
    began = time.time()
    while time.time() < began + PATIENCE:
        absent = [*without, *liars * (time.time() > began + PATIENCE / 6)]
        plan = answer = ask(last)
        if "nothing to recover" in plan.get("error", ""):
            return
        if "error" not in plan and all("error" not in (answer := ask(m, "--sign", plan["plan"])) for m in others):
            time.sleep(pause)
            ready = [m for m in [*others, last] if c.healthy(m)]
            if "error" not in (answer := ask(last, "--sign", plan["plan"])) or ready:
                c.history.write("plan", began=began, plan=plan["plan"], height=plan["height"], without=list(without), unheard=plan["not_heard"] or [], ready_too_soon=ready)
                return
        time.sleep(1)
    c.history.write("no plan", error=answer["error"])


def doctor(c, member):
    done = subprocess.run([*c.network.enter(member), c.program, "doctor", "member"], cwd=member, env=c.environment(member), capture_output=True, text=True, timeout=180)
    return done.stdout + done.stderr
