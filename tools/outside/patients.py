"""Scenarios in which patients withdraw, and the judge's check of them.

Only a challenge with noise allows that. So each hospital's hundred patients who withdraw are alike, and fall in one count, where the noise can add under fifty."""
import time
from time import sleep

from consortium import each, read, until, write
from lines import narrow
from promises import distance_from_the_clear, left_out, promise, withdrawals_in
from scenarios import churn, scenario
from selftest import caught_by
from workers import add_worker, keep_one_core, note_workers

ROWS = range(100, 10_000, 99)  # a hundred
FAINT_NOISE = {"epsilon": 30, "teams": 12, "scores_per_team": 12, "withdrawals": len(ROWS)}


def make_alike(table, hospital, classes=3):
    number = int(hospital[1:])
    for row in ROWS:
        table["x"][row], table["y"][row] = [90 - 45 * number, 7, -7, 3, 2, 1], number % classes


def allow_faint_noise(c):
    for hospital in c.hospitals[:5]:
        write(f"{hospital}/hospital.toml", "max_epsilon = 30\nallow_look_alike_records = true\n" + read(f"{hospital}/hospital.toml"))


def admit_with_withdrawals(c, **terms):
    allow_faint_noise(c)
    c.admit("patients", classes=3, noise=FAINT_NOISE, hospitals=c.hospitals[:5], sites=dict.fromkeys(c.hospitals, (5000, 5000)), edit=make_alike, **terms)


def withdraw(c, clients, hospital, panel="test", queued=(), paused=False, challenge="patients", rows=ROWS, event="withdrew"):
    """The command is given again until it says that the withdrawal is in force. It must hold from then on, saved or not, since no machine is lost whole.
    queued has the tallies whose reports surely have not left.
    A node that is paused cannot confirm it, and has nothing queued."""
    began, ids = time.time(), [f"patient-{hospital}-{challenge}-{panel}-{row}" for row in rows]
    def is_done():
        error = clients.call("withdraw", "hospital", "withdraw", *ids, folder=hospital, party=hospital, timeout=3).get("error")
        return not error or "that is not yet saved" in error or (paused and error.startswith("the patients are withdrawn"))
    if not until(is_done, 90, step=1):
        raise RuntimeError(f"the patients of {hospital} could not withdraw")
    c.history.write(event, node=hospital, challenge=challenge, final=panel == "final", rows=list(rows), began=began, queued=list(queued))


def score_some(c, clients, rng, count=2, **options):
    return each(lambda team: clients.submit(team, "patients", **options), rng.sample(c.teams, count))


@scenario
def patients_withdraw(c, clients, rng):
    """Under load, patients withdraw at a running hospital that has a worker, and at ones that are killed, paused or cut off with reports due.
    Hospitals then lose their data folders, go back to copies of them, and get their old settings back."""
    c.found(hospitals=5)
    admit_with_withdrawals(c)
    keep_one_core("h0")
    c.open()
    clients.start_reading()
    add_worker(c, clients, "h0")
    c.back_up(c.hospitals)
    settings = {hospital: read(f"{hospital}/hospital.toml") for hospital in c.hospitals}
    clients.load(0.3, at_most=48)
    score_some(c, clients, rng, 6)
    score_some(c, clients, rng, 6, wait=False)
    withdraw(c, clients, "h0")
    score_some(c, clients, rng, 6)
    clients.call("withdraw", "hospital", "withdraw", "patient-h0-patients-test-1", folder="h0", timeout=20, must_fail="521")
    for hospital, how in zip(["h1", "h2", "h3"], rng.sample(["killed", "paused", "cut_off"], 3)):
        with c.fault(how, [hospital]), c.fault("killed", rng.sample(c.members, 1)):
            score_some(c, clients, rng, wait=False)
            withdraw(c, clients, hospital, paused=how == "paused")
        score_some(c, clients, rng)
    for hospital, how in zip(rng.sample(c.hospitals[:4], 4), ["emptied", "rolled_back", "killed", "paused"]):
        with c.fault(how, [hospital]):
            if how in ("killed", "paused"):
                write(f"{hospital}/hospital.toml", settings[hospital])
        score_some(c, clients, rng)
    churn(c, rng, 15, members=[1, 2, 4], hospitals=[0, 1], longest=3)
    note_workers(c)


@scenario
def withdrawals_and_two_losses(c, clients, rng):
    """After a withdrawal, a hospital gets its old settings back and goes on. Only later does it lose its data folder. Another has the two the other way round."""
    c.found(hospitals=5)
    admit_with_withdrawals(c)
    c.open()
    clients.start_reading()
    score_some(c, clients, rng)
    for hospital, losses in [("h0", ["emptied", "killed"]), ("h1", ["killed", "emptied"])]:
        settings = read(f"{hospital}/hospital.toml")
        withdraw(c, clients, hospital)
        for how in losses:
            with c.fault(how, [hospital]):
                if how == "killed":
                    write(f"{hospital}/hospital.toml", settings)
            score_some(c, clients, rng)


def withdraw_with_reports_queued(c, clients, members):
    c.found(members, hospitals=5)
    admit_with_withdrawals(c)
    c.open()
    clients.start_reading()
    for hospital, cut_for in [("h0", 1.2), ("h1", 5)]:
        with c.fault("unreliable", [hospital]):
            with narrow(c, [hospital], up=0.25):
                saved = each(lambda team: clients.submit(team, "patients", clients.new_model("patients", "product"), wait=False), c.teams * 2)
                sleep(8)
                mend = c.begin("cut_off", [hospital])
                sleep(cut_for)
            waiting = [s["tally"] for s in each(lambda s: clients.call("status", "status", s["submission"]), saved, at_once=24) if s["stage"] == "collecting"]
            withdraw(c, clients, hospital, queued=waiting)
            mend()
            clients.drain()


@scenario
def patients_in_a_backlog(c, clients, rng):
    """A hospital that every score needs has reports queued on a narrow line. Its packets are dropped, patients withdraw, and its line is mended at once."""
    withdraw_with_reports_queued(c, clients, 4)


@scenario
def patients_in_fragments(c, clients, rng):
    """Likewise among twelve members."""
    withdraw_with_reports_queued(c, clients, 12)


@scenario
def patients_leave_a_final(c, clients, rng):
    """Patients of a final withdraw before the close at one hospital, and at another that is down while the final waits for it. The first then loses its folder."""
    c.found(hospitals=5, teams=4)
    closes = int(time.time()) + 70
    admit_with_withdrawals(c, closes=closes, final=True)
    c.open()
    clients.start_reading()
    score_some(c, clients, rng, 4)
    withdraw(c, clients, "h0", "final")
    score_some(c, clients, rng)
    with c.fault("killed", ["h1"]):
        with c.fault("emptied", ["h0"]):
            sleep(max(0, closes - time.time()))
        churn(c, rng, 8, members=[1, 4], longest=2)
        withdraw(c, clients, "h1", "final")


@promise("520", "A patient who has withdrawn is in no report that had yet to leave, whatever the hospital then loses, and nobody else is left out.")
def withdrawn_patients(h):
    scores = [s for s in h.scores.values() if s["challenge"] == "patients"]
    for score in scores:
        bound, distance = 4 * score["privacy"]["width"] * len(score["hospitals"]), distance_from_the_clear(h, score, left_out(h, score))
        yield 2 * bound < len(ROWS), f"noise can add {bound} to a count, so the scenario shows nothing"
        yield distance <= bound, f"tally {score['tally']} is {distance} from the clear, without those who withdrew at {[e['node'] for e in left_out(h, score)]}"
    for e in h.of["withdrew"]:
        yield any(e in withdrawals_in(h, score)[0] for score in h.scores.values()), f"no score came after the withdrawal at {e['node']}, so the scenario shows nothing"


@promise("521", "No hospital leaves out more records than the terms allow, and each score says how many those are.")
def withdrawals_are_stated(h):
    for score in (s for s in h.scores.values() if s["challenge"] == "patients"):
        stated = score.get("withdrawals", {})
        yield (stated.get("per_hospital"), stated.get("in_all")) == (len(ROWS), len(ROWS) * len(score["hospitals"])), f"tally {score['tally']} states {stated}"


@caught_by("520", "patients-withdraw")
def a_withdrawal_has_no_effect(h):
    return [{**h.of["withdrew"][0], "node": "h4"}]
