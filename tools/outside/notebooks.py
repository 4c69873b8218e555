"""A scenario in which a team uses the Python package, and the judge's checks of that. The libraries' own predictions are the truth."""
import json
import os
import random
import subprocess
from pathlib import Path

import numpy as np

from consortium import Consortium, read
from history import History
from promises import Findings, promise
from scenarios import Clients, churn, scenario
from selftest import caught_by

TARGETS = {"label": [], "number": ["stay"], "labels": ["outcome", "second"], "mixed": ["outcome", "stay"]}


@scenario
def python_notebook(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """While nodes fail, a team submits classifiers and regressors of scikit-learn, XGBoost and LightGBM, each twice and with its features in another order. It makes mistakes too."""
    c.found(hospitals=5, teams=2)
    c.admit("exact")
    for name, predicts in TARGETS.items():
        c.admit(name, predicts=predicts)
    c.open()
    for name in TARGETS:  # so that no other check reads scores of models that it cannot work out
        del c.challenges[name]
    clients.start_reading()
    clients.load(0.2, teams=["t1"])
    checkout = os.environ["OUTSIDE_CHECKOUT"]
    with open("notebook.out", "w") as out, open("notebook.log", "w") as log:
        process = subprocess.Popen([f"{checkout}/.cache/venv/bin/python", "-P", Path(__file__).with_name("notebook.py")], stdout=out, stderr=log,
                                   env=c.environment("t0") | {"PYTHONPATH": f"{checkout}/python/src", "TALLYBOARD_PROGRAM": c.program})
    while process.poll() is None:
        churn(c, rng, 1, members=[1], hospitals=[0, 0, 1], longest=2)
    if process.returncode:
        raise RuntimeError(read("notebook.log")[-2000:])
    for line in read("notebook.out").splitlines():
        c.history.write(**json.loads(line))


def as_the_library_predicts(h: History, challenges: list[str]) -> Findings:
    """Rounding may change the class of 0.5% of the records, and an error by 2%."""
    for e in (e for e in h.of["library's model"] if e["challenge"] in challenges):
        gap = np.abs(np.subtract(e["shown"], e["due"])).sum() / np.sum(e["due"])
        yield gap <= (0.02 if e["label"] == "stay" else 2 * 0.005), f"{e['model']} has {e['shown']} for {e['label']}, and its library gives {e['due']}"


@promise("75", "A classifier from scikit-learn, XGBoost or LightGBM scores as that library predicts.")
def classifiers(h: History) -> Findings:
    return as_the_library_predicts(h, ["label"])


@promise("333", "Regressors, a model of several labels and a dict of models score as their libraries predict.")
def other_models(h: History) -> Findings:
    return as_the_library_predicts(h, ["number", "labels", "mixed"])


@promise("326", "In Python the same model takes one submission, and every error is a TallyboardError. Promise 75 shows that features are matched by name.")
def cells_can_run_again(h: History) -> Findings:
    for e in h.of["cell run again"]:
        yield len(set(e["numbers"])) == 1, f"one model became the submissions {e['numbers']}"
    for e in h.of["mistake in Python"]:
        yield e["outcome"] == "TallyboardError", f"{e['what']} gave {e['outcome']}"


@caught_by("75", "python-notebook")
@caught_by("333", "python-notebook")
def classes_are_swapped(h: History) -> None:
    for e in h.of["library's model"]:
        e["shown"] = np.flip(e["shown"]).tolist()


@caught_by("326", "python-notebook")
def a_second_run_takes_quota(h: History) -> None:
    h.of["cell run again"][0]["numbers"][1] += 1
