"""Hospitals that ask to join with a member's code, and the judge's check of that."""
import os
from time import sleep

from consortium import each, read, until, write
from growth import grow, shrink
from promises import promise
from scenarios import SHARP_NOISE, churn, expect, scenario

CONTACT = "Dr Quillfeather, extension 4711"


def ask(c, clients, folder, name, code, **notes):
    os.makedirs(folder, exist_ok=True)
    return clients.call("ask", "hospital", "ask", code, "--name", name, "--contact", CONTACT, "--cores", 2, "--monitor", c.monitor(name), folder=folder, party=folder, timeout=30, **notes)


@scenario
def joining_by_code(c, clients, rng):
    """Five latecomers ask to join under load, while members are away or lose their requests. A thief has one's code. Between the first approval and the last,
    four members become seven, so that two approvals are too few. The hospitals then enrol and report, and three members leave."""
    c.found(hospitals=10, outsiders=5)
    late = c.hospitals[5:]
    for hospital in late:
        os.makedirs(hospital)
        c.network.add(hospital)
    c.admit("noisy", noise=SHARP_NOISE)
    c.admit("exact", subgroups=True)
    challenges = {hospital: read(f"{hospital}/hospital.toml") for hospital in late}
    each(lambda hospital: os.remove(f"{hospital}/hospital.toml"), late)
    c.open(late=late)
    clients.start_reading()
    clients.load(0.25, at_most=60)
    inviter, away, forgetful, approver = rng.sample(c.members, 4)
    c.run("member", "invite", "--count", 5, folder=inviter)
    codes = dict(zip(late, read(f"{inviter}/invitations.txt").split()))
    def all_ask():
        return [answer["fingerprint"] for answer in each(lambda hospital: ask(c, clients, hospital, hospital, codes[hospital], must_work="523"), late)]
    def approve(members):
        clients.approve(members, "admit", "request", *fingerprints, **expect("523", None))
    def cannot_enrol():
        clients.call("enrol", "hospital", "enrol", folder=late[0], party=late[0], timeout=10, must_fail="523")
    with c.fault("killed", [away]):
        fingerprints = all_ask()
    for hospital in late:
        write(f"{hospital}/hospital.toml", challenges[hospital], "a")
    ask(c, clients, "thief", late[0], codes[late[0]], must_be=("523", "conflict"))  # only the one that was away takes that
    with c.fault("emptied", [forgetful]):
        sleep(1)
    with c.fault("killed", c.members):
        sleep(1)
    until(lambda: all(map(c.healthy, c.members)), 60)
    cannot_enrol()
    blocks = clients.blocks_of(inviter, clients.read_from(inviter, "exact").state_proof.certificate.checkpoint.height)
    c.history.write("requests", public=any(text.encode() in block for block in blocks for text in [CONTACT, *fingerprints]), same=all_ask() == fingerprints)
    approve([approver])
    newcomers = grow(c, clients, rng, 7)
    all_ask()
    approve(newcomers[:1])
    cannot_enrol()
    approve([inviter])
    each(c.enrol, late)
    each(c.start, late)
    shrink(c, clients, rng, 4)
    churn(c, rng, 10, members=[1, 4], longest=3)
    sleep(35)  # so that no fault excuses a smaller cohort
    c.history.write("joined", hospitals=late, tally=clients.submit("t0", "exact", deadline=("7", 60)).get("tally"))


@promise("523", "A request to join admits nobody and makes nothing public, and a hospital that f+1 members admit is scored on its own key.")
def requests_to_join(h):
    for e in h.of["requests"]:
        yield not e["public"] and e["same"], f"the blocks hold a request: {e['public']}; hospitals that asked again kept their keys: {e['same']}"
    for e in h.of["joined"]:
        yield set(e["hospitals"]) <= set(h.last_scores.get(e["tally"], {}).get("hospitals", [])), f"tally {e['tally']} lacks some of {e['hospitals']}"
