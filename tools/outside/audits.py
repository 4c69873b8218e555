"""An auditor that keeps its progress, is killed as it works, and goes on. With the judge's check of that."""
import contextlib
import random
import signal
import subprocess
import threading

from promises import describe, promise
from scenarios import expect


def audit(clients, **notes):
    return clients.call("audit that goes on", "audit", "--progress", "audited", party="auditor", timeout=30, allow=600, **notes)


@contextlib.contextmanager
def auditing(c, clients):
    """Throughout, audits are killed or interrupted, and every third runs to its end. The last comes once the faults inside are over."""
    over, rng = threading.Event(), random.Random(c.seed)
    def go_on():
        while not over.wait(3):
            for number in (signal.SIGKILL, signal.SIGINT):
                process = subprocess.Popen([c.program, "audit", "--progress", "audited"], env=c.environment("auditor"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                over.wait(rng.uniform(0.05, 2))
                process.send_signal(number)
                process.wait(60)
            audit(clients, **expect("461", None))
    thread = clients.in_background(go_on)
    yield
    over.set()
    thread.join()
    audit(clients, must_work="461", last=True)


@promise("461", "An audit goes on from where an earlier one ended, though others were killed in between, and passes an honest history.")
def audits_go_on(h):
    reached = 0
    for c in (c for c in h.calls if c["command"] == "audit that goes on" and "answer" in c):
        resumed = c["answer"].get("resumed_at", 0)
        yield c["answer"]["passed"] and reached <= resumed <= c["answer"]["height"], f"{describe(h, c)}; it went on from {resumed}, and the last had reached {reached}"
        reached = c["answer"]["height"]
