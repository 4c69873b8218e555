"""Scenarios on bundles, embeddings, wide networks and forests, and the judge's checks of those. Promise 4 holds their counts to the records."""
import functools
import random
import signal
import subprocess
import time
from time import sleep

import numpy as np

from consortium import Consortium, each, read, write
from forms import Bundles, Digits, Embeddings, Wards
from history import History
from promises import Findings, counts_are_exact, promise
from scenarios import SHARP_NOISE, Clients, churn, hand_over, scenario
from selftest import caught_by
from workers import add_worker, keep_one_core, trouble


def weather(c: Consortium, clients: Clients, rng: random.Random, rate: float, **load) -> None:
    """Opens the challenges. Under load, a worker is in trouble throughout, while sandboxes and provers are killed, a hospital stays away until
    scores go on without it, disks are lost, and any nodes fail briefly."""
    keep_one_core("h0")
    c.open()
    clients.start_reading()
    add_worker(c, clients, "h0")
    c.back_up(c.members[:1] + c.hospitals)
    each(lambda job: clients.submit(*job, clients.new_model(job[1], load.get("kind"))), [(team, name) for team in c.teams for name in c.challenges])
    lasting = [name for name, terms in c.challenges.items() if not terms["closes"]]
    clients.load(rate, lasting, at_most=8 * len(c.teams), **load)
    troubled = clients.in_background(trouble, c, clients, random.Random(rng.random()), 50)
    with c.fault("without_sandboxes", rng.sample(c.hospitals, 3), [signal.SIGKILL, signal.SIGTERM]):
        each(lambda name: clients.submit("t1", name, clients.new_model(name, load.get("kind")), wait=False), lasting)
        sleep(8)
    with c.fault("killed", rng.sample(c.hospitals, 1)):
        each(lambda name: clients.submit("t0", name, clients.new_model(name, load.get("kind")), deadline=("37", 100)), lasting)
    for how in ("emptied", "rolled_back"):
        with c.fault(how, [c.members[0], rng.choice(c.hospitals)]):
            sleep(2)
        churn(c, rng, 10, members=[1, 2, len(c.members)], hospitals=[0, 1], longest=3)
    troubled.join()


@scenario
def bundles(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Patients have views, series and tokens of their own sizes, in folders and .zip files, with subgroups, noise and a final, while everything fails in turn."""
    c.found(hospitals=10, teams=6)
    c.admit("exact", proof_sample=None, subgroups=True, form=Bundles())
    c.admit("noisy", proof_sample=None, noise=SHARP_NOISE, classes=3, form=Bundles())
    c.admit("closing", proof_sample=None, predicts=["outcome", "grade"], closes=(closes := int(time.time()) + 110), final=True, form=Bundles())
    weather(c, clients, rng, 0.7)
    sleep(max(0, closes - time.time()))


def embed(c: Consortium, challenge: str, folder: str) -> str:
    return subprocess.check_output([c.program, "model", "embed", "encoder.onnx", folder, "--challenge", f"{challenge}.toml"], env=c.environment("setup"), text=True)


@scenario
def frozen_encoder(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Likewise with proved heads on the embeddings of images, and then a handover. Another file, and a table with another encoder's columns, are refused."""
    c.found(hospitals=10, teams=6)
    c.admit("exact", subgroups=True, form=Embeddings(functools.partial(embed, c, "exact")))
    c.admit("noisy", noise=SHARP_NOISE, form=Embeddings(functools.partial(embed, c, "noisy")))
    with open("other.onnx", "wb") as file:
        file.write(c.forms["exact"].encoder.replace(np.float32(-99).tobytes(), np.float32(-98).tobytes()))
    clients.call("embed", "model", "embed", "../other.onnx", "exact-test", "--challenge", "../exact.toml", folder="h1", must_fail="422")
    table = read("h1/exact-test.csv")
    header, rows = table.split("\n", 1)
    write("h1/exact-test.csv", ",".join(f"other_{name}" if place > 3 else name for place, name in enumerate(header.split(","))) + "\n" + rows)
    clients.call("enrol", "hospital", "enrol", c.accepting("h1"), folder="h1", at_node="h1", party="h1", must_fail="422")
    write("h1/exact-test.csv", table)
    weather(c, clients, rng, 0.7)
    hand_over(c, clients, rng, rng.choice(c.members))


def stated_size(path: str) -> int:
    """That of an integer model with one head: a varint after its title, salt and link."""
    with open(path, "rb") as file:
        file.readline()
        digits = file.read(70)[66:]
    return sum((digit & 127) << 7 * place for place, digit in enumerate(digits) if all(earlier > 127 for earlier in digits[:place]))


@scenario
def wide_networks(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Likewise with proved networks of 32 and 64 channels, among twelve members. A hospital then favours the models."""
    c.rogues.add("h9")
    c.found(12, hospitals=10, teams=3)
    c.admit("exact", subgroups=True, form=Digits(c.seed), settings='inference = "required"')
    c.admit("noisy", noise=SHARP_NOISE, form=Digits(c.seed + 1), settings='inference = "required"')
    weather(c, clients, rng, 0.2, kind="linear")
    with c.fault("lying", ["h9"], "favour"):
        clients.submit("t2", "exact", clients.new_model("exact", "linear"), deadline=("24", 120))
    c.history.write("sizes", sizes=[stated_size(path) for path in list(clients.kept.values())])


@scenario
def forests(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Likewise with forests, proved and not, on tables with gaps and categories."""
    c.found(hospitals=10, teams=6)
    c.admit("exact", subgroups=True, form=Wards(c.seed))
    c.admit("noisy", noise=SHARP_NOISE, classes=3, form=Wards(c.seed + 1))
    weather(c, clients, rng, 0.7)


def exact_scores_on(h: History, form: str) -> Findings:
    """The first finding is whether there are any."""
    names = [name for name, terms in h.challenges.items() if terms.get("form") == form and not terms["noise"]]
    for name in names:
        scores = [s for s in h.scores.values() if s["challenge"] == name]
        yield scores, f"{name} has no score, so the scenario shows nothing"
        yield from ((counts_are_exact(h, s, s), f"tally {s['tally']} differs from the clear") for s in scores)


@promise("700", "A model gets every patient at the greatest sides, with zeros and their places. Promise 401 shows that padding changes no mask's score.")
@promise("400", "A patient with several inputs counts once, and a model gets that patient's own values, in order.")
def bundles_are_whole(h: History) -> Findings:
    return exact_scores_on(h, "Bundles")


@promise("500", "A network of 32 and 64 channels is counted exactly. Promises 5, 23 and 24 show that it is proved.")
def wide_networks_are_exact(h: History) -> Findings:
    yield from exact_scores_on(h, "Digits")
    for e in h.of["sizes"]:
        yield min(e["sizes"]) > 2 ** 20 + 16 * Digits.UNITS, f"a model has the size {min(e['sizes'])} and is not wide, so the scenario shows nothing"


@promise("150", "A forest treats gaps and categories as its file does, whether or not it is proved.")
def gaps_and_categories(h: History) -> Findings:
    return exact_scores_on(h, "Wards")


@promise("422", "Only the pinned file is run as an encoder, it gives the right embeddings, and only a score on those names an encoder.")
def encoders(h: History) -> Findings:
    for table in (table for table in h.of["records"] if "embeddings" in table):
        x = np.array(table["x"]) / 1000
        gap = np.abs(np.column_stack([x, np.sqrt(1 - (x * x).sum(1))]) - table["embeddings"]).max()
        yield gap <= 0.0000505, f"the embeddings of {table['hospital']} are up to {gap} from the clear"
    for score in h.scores.values():
        due = "six" if h.challenges[score["challenge"]].get("form") == "Embeddings" else None
        yield score["proof"].get("encoder") == due, f"tally {score['tally']} names the encoder {score['proof'].get('encoder')}"


@caught_by("150", "forests")
@caught_by("400", "bundles")
@caught_by("500", "wide-networks")
def patients_get_their_neighbours_values(h: History) -> None:
    table = h.records["exact", "test", "h0"]
    table["x"] = table["x"][1:] + table["x"][:1]


@caught_by("422", "frozen-encoder")
def a_score_hides_its_encoder(h: History) -> None:
    del next(iter(h.scores.values()))["proof"]["encoder"]
