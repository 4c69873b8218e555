"""Scenarios in which parties change their minds, come late or send what the rules refuse, and the judge's checks of what the ledger made of that."""
import random
import shutil
import time
from pathlib import Path

from consortium import Consortium, each, read, until, write
from history import History
from promises import TITLES, Findings, describe, promise
from scenarios import SHARP_NOISE, Clients, churn, scenario, usual_start
from selftest import caught_by

DAY, CHOICES_A_DAY = 86400, 64 << 10  # in seconds, and in bytes


def approve_a_title(clients: Clients, member: str, challenge: str, *flags: str, **notes) -> None:
    clients.approve([member], "amend", challenge, "--title", "corrected", *flags, **notes)


@scenario
def second_thoughts(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """An organiser invites others' keys as its teams. A member withdraws an approval, which a stranger sends again. Members fail in between."""
    from signers import Signer, card  # it needs the stubs
    usual_start(c, clients, hospitals=5, teams=3)
    clients.load(0.3)
    signer = Signer(clients)
    c.run("keygen", "team", "outsider", "--dir", "teams")
    for owner in ("h0/h0", "m0/m0", "teams/outsider"):
        taken = card(f"{owner}.card")
        signer.post("50", f"an invitation with the key of {owner}", signer.invitation("exact", {"name": "taken", "key": taken.key, "team_signature": taken.team_signature}), due=False)
    signer.post("50", "a true invitation", signer.invitation("exact", card("teams/outsider.card")), due=True)
    first, second, third = rng.sample(c.members, 3)
    approve_a_title(clients, first, "exact", passes=("50", False))
    approval = signer.entries("approve")[-1]
    approve_a_title(clients, first, "exact", "--withdraw", must_work="50")
    for how, nodes in [("killed", c.members), ("emptied", [first])]:
        c.begin(how, nodes)()
        until(lambda: all(map(c.healthy, c.members)), 60)
        signer.post("50", "an approval that was withdrawn", approval, due=False)
    approve_a_title(clients, second, "exact", passes=("50", False))
    approve_a_title(clients, third, "exact", passes=("50", True))


@scenario
def stale_requests(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Approvals that are six and eight days old get a second. Refused invitations and submissions are sent again once they could count, some after their expiry."""
    from signers import Signer, card  # it needs the stubs
    c.begin_before_midnight(DAY // 2)  # a submission names its day
    present = int(read("clocks/all"))
    c.set_clocks({"all": present - 8 * DAY})
    c.found(hospitals=5, teams=1)
    for name in ("eight", "six"):
        c.admit(name, classes=3, proof_sample=None)
    c.open()
    for name, days_left in [("eight", 6), ("six", 0)]:
        for flags in [[], ["--withdraw"]] * 2:  # an approval lapses by its block's time, and the first block after a stop has the time of the stop
            approve_a_title(clients, "m2", name, *flags, must_work="50")
        approve_a_title(clients, "m0", name, passes=("281", False))
        with c.fault("killed", c.members + c.hospitals):
            c.set_clocks({"all": present - days_left * DAY})
        until(lambda: all(map(c.healthy, c.members)), 60)
    clients.start_reading()
    approve_a_title(clients, "m1", "eight", passes=("281", False))
    approve_a_title(clients, "m1", "six", passes=("281", True))
    approve_a_title(clients, "m0", "eight", passes=("281", True))
    c.run("keygen", "team", "t1", "--dir", "teams")
    c.teams.append("t1")
    signer, now = Signer(clients), time.time()
    models = {due: clients.new_model("six", "linear") for due in (False, True)}
    kept = {due: (signer.invitation("later", card("teams/t1.card"), expiry), signer.submission("t1", "six", models[due], expiry=expiry)) for due, expiry in [(False, now + 20), (True, now + 600)]}
    def send(possible: bool) -> None:
        for due, (invitation, submission) in kept.items():
            signer.post("281", "an invitation that was kept", invitation, due=due and possible)
            signer.submit("281", submission, Path(f"models/{models[due]}.onnx").read_bytes(), due=due and possible)
    send(possible=False)
    c.run("challenge", "invite", "six", "teams/t1.card", "--key", "organiser.key")
    write("later.toml", read("six.toml").replace('"six"', '"later"'))
    clients.approve(c.members[:2], "admit", "challenge", "../later.toml", must_work="281")
    with c.fault("killed", c.members):  # so that the ledger's last block is from before the expiry
        time.sleep(max(0, now + 21 - time.time()))
    until(lambda: all(map(c.healthy, c.members)), 60)
    send(possible=True)
    clients.submit("t1", "six", models[True])
    churn(c, rng, 5, members=[1, 4], longest=2)


@scenario
def late_for_a_final(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A hospital that has run the teams' models tries to enrol for the final, also from an empty folder. One team chooses without end, and another after the close."""
    from signers import Signer  # it needs the stubs
    c.found(hospitals=6, teams=3)
    closes = int(time.time()) + 120
    c.admit("exact", closes=closes, final=True)
    c.admit("lasting", closes=closes + DAY, final=True)
    c.challenges["lasting"]["final"] = False  # it is a day off, so the survey must not ask for its board
    whole = read("h5/hospital.toml")
    without = whole.replace('final_records = "exact-final.csv"\n', "")
    write("h5/hospital.toml", without)
    c.begin("unreliable", ["h5"])  # it has records for the final, and will not be in it
    c.open()
    clients.start_reading()
    saved = each(lambda team: clients.submit(team, "exact"), [*c.teams, "t0"], at_once=3)
    choosing = clients.in_background(Signer(clients).choose_without_end, [clients.submit("t2", "lasting") for _ in range(2)], 3 * CHOICES_A_DAY)
    def try_to_enrol(how: str) -> None:
        with c.fault(how, ["h5"]):
            write("h5/hospital.toml", whole)
            clients.call("late enrol", "hospital", "enrol", c.accepting("h5"), folder="h5", at_node="h5", challenge="exact", enrols_for_the_final="h5", must_be=("66", "closed"))
            write("h5/hospital.toml", without)
    try_to_enrol("killed")
    try_to_enrol("emptied")
    time.sleep(max(0, closes + 0.1 - time.time()))
    clients.call("late choice", "final", "choose", saved[0]["tally"], "--key", "teams/t0.key", challenge="exact", must_be=("66", "closed"))
    try_to_enrol("killed")
    choosing.join()
    churn(c, rng, 5, members=[1, 4], longest=2)
    c.history.write("not for the final", node="h5")


@scenario
def records_set_free(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Two challenges are withdrawn, one of them before it opens. Hospitals offer the records of each to a later challenge."""
    c.found(hospitals=5, teams=2)
    for name in ("used", "unopened"):
        c.admit(name, noise=SHARP_NOISE)
    c.open("used")
    clients.submit("t0", "used")
    c.admit("later", noise=SHARP_NOISE, edit=lambda table, hospital: table.update(c.tables["unopened", "test", hospital]))
    accepting = {hospital: c.accepting(hospital) for hospital in c.hospitals}
    def offer(name: str, **notes) -> None:
        for hospital in c.hospitals:
            shutil.copy(f"{hospital}/{name}-test.csv", f"{hospital}/later-test.csv")
            clients.call("enrol again", "hospital", "enrol", accepting[hospital], folder=hospital, at_node=hospital, **notes)
    with c.fault("unreliable", c.hospitals):
        offer("unopened", must_fail="43")
        for name in ("used", "unopened"):
            clients.approve(c.members[:2], "amend", name, "--withdraw-challenge", must_work="338")
        churn(c, rng, 5, members=[1, 4], hospitals=[2], longest=2)
        for hospital in c.hospitals:
            tables = read(f"{hospital}/hospital.toml").split("\n[[challenge]]\n")
            write(f"{hospital}/hospital.toml", "\n[[challenge]]\n".join(t for t in tables if not t.startswith('name = "unopened"')))
        offer("used", must_fail="336")
        offer("unopened", must_work="338")
        del c.challenges["unopened"]
        c.open("later")
    clients.start_reading()
    clients.submit("t1", "later", deadline=("338", 40))


def outcomes(h: History, about: str) -> Findings:
    for e in (e for e in h.of["posted"] if e["about"] == about):
        yield e["counted"] == e["due"], f"at {h.when(e['at'])}, {e['what']} {'counted' if e['counted'] else 'did not count'}"
    for c in (c for c in h.calls if c.get("passes") and c["passes"][0] == about):
        yield [motion["passed"] for motion in c.get("answer", {}).get("motions", [])] == [c["passes"][1]], f"{describe(h, c)}; {c.get('answer')}"


@promise("50", "An organiser cannot take another party's key for a team. An approval can be withdrawn, and not replayed.")
def keys_and_approvals(h: History) -> Findings:
    return outcomes(h, "50")


@promise("281", "A refused request does not count once it has expired, and an approval lapses after a week.")
def requests_expire(h: History) -> Findings:
    return outcomes(h, "281")


@promise("282", "The blocks hold no entry that was refused, and at most 64 KiB of a team's choices for a day.")
def no_junk_is_kept(h: History) -> Findings:
    for e in (e for e in h.of["posted"] if not e["due"]):
        yield not e["counted"], f"the ledger has kept {e['what']}"
    for e in h.of["endless choices"]:
        yield CHOICES_A_DAY / 2 < e["bytes"] <= CHOICES_A_DAY * (1 + e["at"] // DAY - e["began"] // DAY), f"the blocks hold {e['bytes']} bytes of one team's choices"


@promise("66", "No hospital enrols for a final once it could fetch a model, and no choice counts after the close.")
def finals_stay_blind(h: History) -> Findings:
    for e in h.of["not for the final"]:
        cohorts = [s["hospitals"] for s in h.last_scores.values() if s["final"]]
        yield cohorts and all(e["node"] not in cohort for cohort in cohorts), f"{e['node']} came too late, and the final has the cohorts {cohorts}"


TITLES["338"] = "The records of a challenge that is withdrawn before it opens are free again."


@caught_by("50", "second-thoughts")
@caught_by("281", "stale-requests")
def what_was_refused_counts(h: History) -> None:
    next(e for e in h.of["posted"] if not e["due"])["counted"] = True


@caught_by("282", "late-for-a-final")
def choices_have_no_end(h: History) -> None:
    h.of["endless choices"][0]["bytes"] *= 3


@caught_by("66", "late-for-a-final")
def a_latecomer_is_in_the_final(h: History) -> None:
    next(s for s in h.last_scores.values() if s["final"])["hospitals"].append("h5")


@caught_by("64", "late-for-a-final")
def an_enrolment_is_refused_before_any_model_or_the_close(h: History) -> None:
    next(c for c in h.calls if c["command"] == "late enrol").update(sent=h.start, at=h.start)
