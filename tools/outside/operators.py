"""The commands with which operators found a ledger, and restart one that has lost too many disks.

Version 1 has neither, and does both unasked. Against it these do nothing, so the same scenarios show what it loses."""
import functools
import os
import re
import subprocess
import time

PATIENCE = 120  # seconds for which operators try to agree on a plan


@functools.cache
def help_of(*command):
    return subprocess.run([*command, "--help"], capture_output=True, text=True, check=True).stdout


def has_recovery(program):
    return bool(re.search(r"^\s+recover\b", help_of(program, "member"), re.M))


def found(c, member):
    if has_recovery(c.program):
        c.run("member", "found", folder=member)


def ask(clients, member, without, *flags, **notes):
    words = ["member", "recover", *["--without", ",".join(without)] * bool(without), *flags]
    return clients.call("recover", *words, folder=member, at_node=member, member=member, timeout=None, **notes)


def recover(c, clients, without=(), pause=0, loses=False):
    """A quorum of operators signs one plan. They go on without those members, and without a liar that is in their way, but wait for all others.
    The last of them hesitates for `pause` seconds, in which the ledger must stay stopped.

    They state that nothing is lost only if they leave no survivor out, and the scenario does not say that it `loses` what only the lost disks held."""
    if not has_recovery(c.program):
        return
    liars = [m for m in c.members if os.path.exists(f"{m}/lie")]
    *others, last = [m for m in c.members if m not in [*without, *liars]][:c.quorum]
    flags = ["--nothing-lost"] * (not without and not loses and "--nothing-lost" in help_of(c.program, "member", "recover"))
    began = time.time()
    while time.time() < began + PATIENCE:
        absent = [*without, *liars * (time.time() > began + PATIENCE / 6)]
        plan = answer = ask(clients, last, absent, *flags)
        if "nothing to recover" in plan.get("error", ""):
            return
        if "error" not in plan and all("error" not in (answer := ask(clients, m, absent, *flags, "--sign", plan["plan"])) for m in others):
            time.sleep(pause)
            ready = [m for m in [*others, last] if c.healthy(m)]
            if "error" not in (answer := ask(clients, last, absent, *flags, "--sign", plan["plan"])) or ready:
                c.history.write("plan", began=began, plan=plan["plan"], height=plan["height"], time=plan["time"], without=list(without),
                                unheard=plan["not_heard"] or [], ready_too_soon=ready)
                return plan
        time.sleep(1)
    c.history.write("no plan", error=answer["error"])


def follow_advice(c, clients):
    """Each operator whose member says so moves its folder aside. Then they recover the ledger with everyone, if it needs that."""
    def says(member):
        return c.get(member, "/health/ready")[1] if member in c.processes else c.last_words(member)
    told = [m for m in c.members if re.search(r"move \S+ aside", says(m))]
    with c.fault("restored", told, "moved_aside"):
        pass
    recover(c, clients)
    c.await_wholeness(c.members)


def doctor(c, member):
    done = subprocess.run([*c.network.enter(member), c.program, "doctor", "member"], cwd=member, env=c.environment(member), capture_output=True, text=True, timeout=180)
    return " ".join((done.stdout + done.stderr).split())  # it wraps its lines anywhere
