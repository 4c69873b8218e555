"""Scenarios in which hospitals have workers on other machines, and the judge's check of them. A worker's fault is no fault of its hospital,
so promises 4, 7 and 14 hold each score to be exact, prompt and over everyone."""
import os
import re
import shutil
import signal
import time
from time import sleep

from consortium import API_PORT, each, read, until, write
from promises import promise
from scenarios import BRIEF_FAULTS, SHARP_NOISE, churn, scenario

READY = re.compile(r"hospital worker add \S+ ([0-9a-f]{64})")


def keep_one_core(hospital):
    """So that it lends its workers all that they can take."""
    write(f"{hospital}/hospital.toml", re.sub(r"(?m)^cores = \d+", "cores = 1", read(f"{hospital}/hospital.toml")))


def add_worker(c, clients, hospital):
    worker = f"w{len(c.workers)}"
    os.makedirs(worker)
    c.network.add(worker)
    c.workers[worker] = hospital
    c.history.write("worker", node=worker, hospital=hospital)
    introduce(c, clients, worker)
    return worker


def introduce(c, clients, worker):
    known = len(READY.findall(read(f"{worker}/log"))) if os.path.exists(f"{worker}/log") else 0
    c.start(worker)
    until(lambda: len(READY.findall(read(f"{worker}/log"))) > known, 30)
    hospital = c.workers[worker]
    clients.call("worker add", "hospital", "worker", "add", f"{c.network.address[worker]}:{API_PORT}", READY.findall(read(f"{worker}/log"))[-1],
                 folder=hospital, at_node=hospital, timeout=None, must_work="442")


def trouble(c, clients, rng, seconds):
    """Faults of workers and of their provers, one after another."""
    deadline = time.time() + seconds
    while time.time() < deadline:
        some = rng.sample(sorted(c.workers), rng.randint(1, len(c.workers)))
        how = rng.choice([*BRIEF_FAULTS, "slowed", "half_cut", "without_sandboxes", "without_sandboxes", "new key"])
        details = {"slowed": [0.1], "half_cut": [c.hospitals], "without_sandboxes": [[rng.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])]]}
        if how == "new key":
            with c.fault("killed", some[:1]):
                shutil.rmtree(c.data(some[0]))
                introduce(c, clients, some[0])
        else:
            with c.fault(how, some, *details.get(how, [])):
                sleep(rng.uniform(0.3, 8))
        sleep(rng.uniform(1, 7))


def note_workers(c):
    for worker in c.workers:
        files = [os.path.join(folder, name) for folder, _, names in os.walk(worker) for name in names]
        c.history.write("worked", node=worker, jobs=read(f"{worker}/log").count("computed a job"), ids_in=[path for path in files if os.path.isfile(path) and "patient-h" in read(path)])


def start_with_workers(c, clients):
    c.found(hospitals=10)
    c.admit("noisy", noise=SHARP_NOISE, training=c.hospitals[:5])
    c.admit("exact", subgroups=True)
    each(keep_one_core, c.hospitals[:2])
    c.open()
    clients.start_reading()
    for hospital in ("h0", "h0", "h1"):
        add_worker(c, clients, hospital)
    def burst():
        while not clients.load_over.wait(9):  # only a hospital that is busy lends anything
            each(lambda team: clients.submit(team, "exact", wait=False), c.teams[len(clients.saved) % 3::3])
    clients.load(0.4, at_most=50)
    clients.in_background(burst)


@scenario
def sick_workers(c, clients, rng):
    """Two hospitals' workers and their provers are killed, paused, slowed, cut off and wiped, one of them for long. No hospital or member fails."""
    start_with_workers(c, clients)
    clients.in_background(clients.train, "t0", "noisy", rounds=30, exact=True)
    sleep(20)
    trouble(c, clients, rng, 90)
    with c.fault(rng.choice(["paused", "cut_off"]), c.workers):
        sleep(40)
    sleep(20)
    clients.load_over.set()
    note_workers(c)


@scenario
def workers_and_sick_nodes(c, clients, rng):
    """Likewise while members fail, and the workers' own hospitals fail, lose their disks and have their provers stopped."""
    start_with_workers(c, clients)
    sleep(20)
    troubled = clients.in_background(trouble, c, clients, type(rng)(rng.random()), 100)
    c.back_up(c.hospitals[:2])
    while troubled.is_alive():
        churn(c, rng, 5, members=[1, 2, 4], longest=3)
        how, *details = rng.choice([["killed"], ["paused"], ["emptied"], ["rolled_back"], ["without_sandboxes", [signal.SIGSTOP]]])
        with c.fault(how, [rng.choice(c.hospitals[:2])], *details):
            sleep(rng.uniform(1, 4))
        sleep(8)
    clients.load_over.set()
    note_workers(c)


@promise("442", "A worker keeps no patient's id.")
def no_ids_at_workers(h):
    for e in h.of["worked"]:
        yield not e["ids_in"], f"patients' ids are in {e['ids_in']}"


@promise("441", "Workers compute jobs. Promises 4, 7 and 14 show that their faults cost seconds and no count.")
def workers_work(h):
    if h.of["worked"]:
        yield sum(e["jobs"] for e in h.of["worked"]) > 0, "no worker computed a job, so the scenario shows nothing"
