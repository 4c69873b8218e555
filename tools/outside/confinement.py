"""A scenario in which a hospital's operator asks the kernel about its provers, and the judge's check of those."""
import contextlib
import glob
import os
import random
import re

from consortium import Consortium, read
from history import History
from promises import Findings, promise
from scenarios import Clients, scenario, usual_start
from selftest import caught_by


def describe_provers(parent: int) -> list[dict]:
    provers = []
    for child in (child for listing in glob.glob(f"/proc/{parent}/task/*/children") for child in read(listing).split()):
        with contextlib.suppress(OSError):  # it has ended
            if "prover" in read(f"/proc/{child}/cmdline"):
                provers.append(dict(files=[os.path.realpath(path) for path in glob.glob(f"/proc/{child}/fd/*")],
                                    limits=re.findall(r"Max (?:address space|data size) +(\d+)", read(f"/proc/{child}/limits")),
                                    filtered=all("Seccomp:\t2" in read(path) for path in glob.glob(f"/proc/{child}/task/*/status"))))
    return provers


@scenario
def confined_provers(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """After each proved score, every hospital's provers are looked at. Hospitals restart in between."""
    usual_start(c, clients, hospitals=5, teams=2)
    for team, name in zip(c.teams, c.challenges):
        c.begin("killed", rng.sample(c.hospitals, 2))()
        clients.submit(team, name, clients.new_model(name, "network"))
        for hospital in c.hospitals:
            c.history.write("provers", node=hospital, provers=describe_provers(c.processes[hospital].pid))


@promise("440", "A prover is a process of its own, with a filter on its system calls, a limit on its memory, and none of the hospital's files.")
def provers_are_confined(h: History) -> Findings:
    for e in h.of["provers"]:
        yield e["provers"], f"{e['node']} has proved a score, and has no prover"
        for prover in e["provers"]:
            own_files = [path for path in prover["files"] if f"/{e['node']}/" in path and not path.endswith("(deleted)")]
            yield prover["filtered"] and prover["limits"] and not own_files, f"{e['node']} has the prover {prover}"


@caught_by("440", "confined-provers")
def a_prover_inherits_the_key(h: History) -> None:
    h.of["provers"][0]["provers"][0]["files"].append("/h0/h0.key")
