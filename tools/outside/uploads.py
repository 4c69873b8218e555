"""Scenarios with a model of over 128 MiB, and with small models among bulky ones, and the judge's checks of those."""
import random
import time

from consortium import Consortium, each, read, write
from history import History, seconds
from lines import narrow, start_for_large_models
from promises import Findings, promise
from scenarios import Clients, churn, fronts_for, scenario
from selftest import caught_by


def claim(c: Consortium, clients: Clients, team: str, tally: int) -> None:
    """The team signs another's submission as its own, and sends it to every member with no file."""
    from tallyboard.v1 import api_pb2, entry_pb2, state_pb2  # only a scenario's own process has the stubs

    from decryption import Receipt
    clients.call("receipt", "receipt", tally, "--out", "receipts/claimed.receipt", must_work="222")
    with open("receipts/claimed.receipt", "rb") as file:
        submission = entry_pb2.Submission.FromString(Receipt(file.read()).tally.submission.payload)
    submission.expires_ms, submission.day = int(time.time() + 600) * 1000, int(time.time() // 86400)
    identity = fronts_for(c).identities[team]
    request = api_pb2.SubmitRequest(submission=identity.sign(submission))
    answers = each(lambda member: clients.ask(member, "Submit", request, state_pb2.StateProof, timeout=15, identity=identity), c.members * 2, at_once=4)
    c.history.write("claimed", team=team, saved=any(answers))
    clients.used_teams.add(team)


@scenario
def very_large_model(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A model of 140 MB is sent while members fail, and one then loses its disk. Another team submits that model's hash."""
    c.found(hospitals=5, teams=3)
    c.admit("three", classes=3, settings="max_model_bytes = 150000000")
    for hospital in c.hospitals:
        write(f"{hospital}/hospital.toml", "allow_large_models = true\n" + read(f"{hospital}/hospital.toml"))
    c.open()
    clients.start_reading()
    clients.load(0.3, teams=["t2"], kind="linear")
    model = clients.new_model("three", size=140_000_000)
    failing = clients.in_background(churn, c, rng, 10, members=[1], longest=3)
    saved = clients.submit("t0", "three", model, timeout=180, deadline=("222", 240))
    failing.join()
    claim(c, clients, "t1", saved["tally"])
    with c.fault("emptied", rng.sample(c.members, 1)):
        pass


@scenario
def small_among_bulky(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Eight models of 8 MB are saved, which one hospital's line needs a minute for. A proved model and one of 0.9 MB come next."""
    start_for_large_models(c, clients, 4, hospitals=5, teams=10)
    def send(team: str, size: int) -> int:
        return clients.submit(team, "shipped", clients.new_model("shipped", "linear", size), wait=False)["tally"]
    with c.fault("unreliable", ["h0"]), narrow(c, ["h0"], down=8):
        bulky = each(lambda team: send(team, 8_000_000), c.teams[2:], at_once=8)
        c.history.write("sizes mixed", bulky=bulky, small=[send("t0", 0), send("t1", 900_000)])
        clients.drain()


@promise("900", "A model of up to 1 MiB does not wait for larger ones to reach the hospitals.")
def small_models_overtake(h: History) -> Findings:
    for e in h.of["sizes mixed"]:
        for small in (h.last_scores[tally] for tally in e["small"]):
            meanwhile = [tally for tally in e["bulky"] if seconds(small["saved"]) < seconds(h.last_scores[tally]["published"]) <= seconds(small["published"])]
            yield len(meanwhile) <= 2, f"tally {small['tally']} waited while {meanwhile} were scored"


@caught_by("900", "small-among-bulky")
def models_come_in_order(h: History) -> None:
    e = h.of["sizes mixed"][0]
    h.last_scores[e["small"][0]]["published"] = max(h.last_scores[tally]["published"] for tally in e["bulky"])


@promise("222", "A large model is saved like any other, and only by a team that has the file.")
def only_with_the_file(h: History) -> Findings:
    for e in h.of["claimed"]:
        yield not e["saved"] and all(status["team"] != e["team"] for status in h.last_statuses.values()), f"{e['team']} has saved a model of which it knew only the hash"


@caught_by("222", "very-large-model")
def a_hash_is_enough(h: History) -> None:
    h.of["claimed"][0]["team"] = "t0"
