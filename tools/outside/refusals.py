"""A scenario with sets that a hospital must refuse to enrol and terms that members must refuse to admit, and the judge's check that each refusal left no trace."""
import functools
import random
import time

from consortium import Consortium, each, read, timestamp, write
from history import History
from promises import TITLES, Findings, promise
from scenarios import SHARP_NOISE, Clients, expect, scenario
from selftest import caught_by

# Each flaw's promise, what the error must name, the challenge, the file, and what is replaced in it. A hospital enrols its sound sets all the same, so each has one flaw.
FLAWS = [("86", "allow_exact_counts", "exact", "hospital.toml", {"allow_exact_counts =": "#"}),
         ("86", "max_epsilon", "loose", "hospital.toml", {"max_epsilon =": "#"}),
         ("289", "allow_unproved_models", "first", "hospital.toml", {"allow_unproved_models =": "#"}),
         ("420", "allow_large_models", "large", "hospital.toml", {"allow_large_models =": "#"}),
         ("113", 'column "id"', "exact", "exact-test.csv", {"exact-test-7,": "exact-test-70,"}),
         ("113", "exact-test.csv", "loose", "loose-test.csv", {"loose-test-7,": "exact-test-7,"}),
         ("292", "outcome", "exact", "exact-test.csv", {",c0\n": ",0\n", ",c1\n": ",1\n"}),
         ("292", "site", "exact", "exact-test.csv", {",east,": ",0,", ",west,": ",1,"})]


def try_to_enrol(c: Consortium, clients: Clients, hospital: str) -> None:
    """The file is then put back."""
    about, cause, challenge, name, changes = FLAWS[c.hospitals.index(hospital)]
    sound = read(f"{hospital}/{name}")
    write(f"{hospital}/{name}", functools.reduce(lambda text, change: text.replace(*change), changes.items(), sound))
    error = clients.call("enrol", "hospital", "enrol", c.accepting(hospital), folder=hospital, at_node=hospital, party=hospital).get("error")
    c.history.write("refusal", about=about, cause=cause, error=error, on_the_ledger=hospital in (c.run("challenge", "show", challenge)["hospitals"] or []))
    write(f"{hospital}/{name}", sound)


@scenario
def refused_sets(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """While a member is down, hospitals try to enrol without each consent, with a patient twice, and with its own codes. Each set is then mended and scored.
    A later final on the same records tries to close first."""
    c.found(hospitals=len(FLAWS), teams=2)
    closes = int(time.time()) + 120
    c.admit("exact", subgroups=True)
    c.admit("loose", noise=SHARP_NOISE | {"epsilon": 8.5})
    c.admit("large", noise=SHARP_NOISE, settings=f"max_model_bytes = {2 ** 27 + 1}")
    c.admit("first", noise=SHARP_NOISE | {"leaves": 0.5}, closes=closes, final=True)
    for hospital in c.hospitals:
        write(f"{hospital}/hospital.toml", "max_epsilon = 8.5\nallow_large_models = true\n" + read(f"{hospital}/hospital.toml"))
    with c.fault("killed", [rng.choice(c.members)]):
        each(functools.partial(try_to_enrol, c, clients), c.hospitals)
    c.open()
    clients.start_reading()
    each(lambda name: clients.submit("t0", name, **expect("64", None, "closed")), c.challenges)
    later = read("first.toml").replace('"first"', '"later"').replace("leaves", "takes").replace(timestamp(closes), timestamp(closes - 1))
    write("later.toml", 'same_records_as = "first"\n' + later)
    for member in c.members[:c.f + 1]:
        error = clients.call("admit", "member", "admit", "challenge", "../later.toml", folder=member, party=member, member=member).get("error")
    c.history.write("refusal", about="337", cause="close", error=error, on_the_ledger="error" not in clients.call("challenge", "challenge", "show", "later"))
    time.sleep(max(0, closes - time.time()))


def refusals(about: str, h: History) -> Findings:
    for e in (e for e in h.of["refusal"] if e["about"] == about):
        yield e["cause"] in (e["error"] or "") and "patient-h" not in e["error"], f"a refusal should name {e['cause']} and no patient, and says {e['error']}"
        yield not e["on_the_ledger"], f"what should be refused for its {e['cause']} is on the ledger"


for number, title in [("86", "A hospital joins no challenge without noise unless it allows that, and none above its max_epsilon."), ("289", TITLES["289"]),
                      ("420", "A hospital runs large models only if it allows that."), ("113", "No patient's id is enrolled twice."),
                      ("292", "A hospital's own code for a class or a subgroup is refused."), ("337", "No later final on the same records is admitted with an earlier close.")]:
    promise(number, title)(functools.partial(refusals, number))


@caught_by("86", "refused-sets")
def a_refused_set_is_enrolled(h: History) -> None:
    next(e for e in h.of["refusal"] if e["about"] == "86")["on_the_ledger"] = True
