"""Scenarios in which hospitals' operators enrol, change their minds and make mistakes, and the judge's check of what they withdraw."""
from pathlib import Path
from time import sleep

from consortium import Consortium, each, read, until, write
from history import History, seconds
from lines import narrow
from promises import first_sent, promise, whose
from scenarios import SHARP_NOISE, Clients, churn, expect, scenario
from selftest import caught_by


def enrol(clients, hospital, *flags, **notes):
    return clients.call("enrol", "hospital", "enrol", *flags, folder=hospital, party=hospital, at_node=hospital, timeout=10, **notes)


def rejoin(clients, hospital, challenge, settings):
    write(f"{hospital}/hospital.toml", settings)
    clients.call("enrol", "hospital", "rejoin", challenge, folder=hospital, party=hospital, at_node=hospital, timeout=10, must_work="349")
    enrol(clients, hospital, must_work="349")


@scenario
def enrolment(c, clients, rng):
    """Running hospitals hold half of an export while a challenge opens. They enrol the whole later, each with a list of teams, through cuts and outages."""
    c.found(hospitals=10, teams=3)
    c.admit("noisy", noise=SHARP_NOISE)
    c.open()
    clients.start_reading()
    clients.load(0.3, ["noisy"], teams=["t2"])
    late = c.hospitals[5:]
    with c.fault("paused", late):
        c.admit("exact")
        whole = {h: read(f"{h}/exact-test.csv") for h in late}
        for hospital, text in whole.items():
            write(f"{hospital}/exact-test.csv", "".join(text.splitlines(True)[:100]))
            write(f"{hospital}/hospital.toml", 'require_approval = true\napproved_teams = ["t0"]\n', "a")
    with c.fault("killed", late[:1]), c.fault("emptied", late[1:2]):
        sleep(1)
    sleep(10)
    c.history.write("enrolled", asked=[], shown=c.run("challenge", "show", "exact")["hospitals"] or [])
    c.open("exact", late=late)
    clients.submit("t0", "exact", deadline=("302", 40))
    for hospital, text in whole.items():
        write(f"{hospital}/exact-test.csv", text)
    accepting = {hospital: c.accepting(hospital) for hospital in late}
    with c.fault("cut_off", late[:1]):
        enrol(clients, late[0], accepting[late[0]], must_fail="302")
    enrol(clients, late[1], must_fail="302")
    enrol(clients, late[1], accepting[late[0]], must_fail="302")
    c.history.write("enrolled", asked=c.hospitals[:5], shown=c.run("challenge", "show", "exact")["hospitals"])
    enrolling = clients.in_background(each, lambda h: until(lambda: "error" not in enrol(clients, h, accepting[h]), 120), late, at_once=1)
    while enrolling.is_alive():
        churn(c, rng, 1, members=[1, 2, 4], longest=3)
    with c.fault("cut_off", late):  # so only what the commands posted can keep the team out
        c.history.write("enrolled", asked=c.hospitals, shown=c.run("challenge", "show", "exact")["hospitals"])
    until(lambda: all(map(c.healthy, late)), 60)
    score = clients.wait(clients.submit("t0", "exact", wait=False, deadline=("302", 60)))["score"]
    c.history.write("enrolled", asked=c.hospitals, shown=score["hospitals"])
    clients.submit("t1", "exact", must_be=("302", "not_allowed"), **expect("124", "not_allowed"))


@scenario
def withdrawals(c, clients, rng):
    """A hospital owes reports while it is cut off, and withdraws in one way after another. It then restarts, loses its disk, or has a mistake in its settings."""
    c.found(hospitals=10, teams=4)
    exact, unproved = "allow_exact_counts = true", "allow_unproved_models = true"
    ways = {"retired": (None, exact, f"{exact}\nreport = false"), "exact": (None, exact, ""), "unproved": (SHARP_NOISE, unproved, ""),
            "epsilon": (SHARP_NOISE, unproved, f"{unproved}\nmax_epsilon = 1"), "removed": (None, None, None)}
    for name, (noise, _, _) in ways.items():
        c.admit(name, noise=noise)
    c.open()
    clients.start_reading()
    each(lambda name: clients.submit("t0", name, clients.new_model(name, "linear")), ways)
    def withdraw(name, hospital, sequel):
        path, (_, old, new) = f"{hospital}/hospital.toml", ways[name]
        top, *tables = read(path).split("[[challenge]]")
        tables = [t if f'name = "{name}"' not in t else old and t.replace(old, new) for t in tables]
        write(path, "[[challenge]]".join([top, *filter(None, tables)]))
        if sequel == "mistake":
            sleep(6)
            write(path, "report = flase\n", "a")
        elif sequel:
            c.begin(sequel, [hospital])()
    hospital = rng.choice(c.hospitals)
    settings = read(f"{hospital}/hospital.toml")
    with c.fault("unreliable", [hospital]):
        for name, sequel in zip(rng.sample(list(ways), len(ways)), [None, "killed", "emptied", None, "mistake"]):
            with c.fault("cut_off", [hospital]):
                c.history.write("withdrawal", node=hospital, challenge=name, sequel=sequel)
                owed = clients.submit("t1", name, clients.new_model(name, "linear"), wait=False)
                withdraw(name, hospital, sequel)
            clients.submit("t2", name, clients.new_model(name, "linear"), deadline=("37", 100))
            clients.wait(owed)
        sleep(10)
        c.history.write("consent given again")
        rejoin(clients, hospital, "retired", settings)


def withdraw_with_a_backlog(c, clients, members, cut_for=5):
    c.found(members, hospitals=5, teams=4)
    c.admit("exact", subgroups=True)
    c.open()
    clients.start_reading()
    settings = read("h0/hospital.toml")
    with c.fault("unreliable", ["h0"]):
        with narrow(c, ["h0"], up=0.25):
            each(lambda team: clients.submit(team, "exact", clients.new_model("exact", "product"), wait=False), c.teams * 5)
            sleep(8)
            mend = c.begin("cut_off", ["h0"])
            sleep(cut_for)  # in which whatever the members hold is counted
        before = clients.call("consortium", "consortium", "show")["height"]
        write("h0/hospital.toml", settings.replace("[[challenge]]\n", "[[challenge]]\nreport = false\n"))
        mend()
        sleep(30)
        after = clients.call("consortium", "consortium", "show")["height"]
        rejoin(clients, "h0", "exact", settings)
    clients.in_background(note_seals, c, clients, before, after)


def note_seals(c: Consortium, clients: Clients, before: int, after: int) -> None:
    """A score that was sealed before a withdrawal may be published after it, so it is the height of the seal that counts."""
    from decryption import Receipt  # it needs the stubs
    def height_of_seal(saved: dict) -> int:
        clients.call("wait", "status", saved["submission"], "--wait", "--receipt", path := Path(f"receipts/backlog-{saved['tally']}.receipt"), waits=True, submission=saved["submission"])
        return Receipt(path.read_bytes()).tally.seal.at.height
    c.history.write("backlog withdrawn", before=before, after=after, seals=each(height_of_seal, clients.saved))


@scenario
def withdrawn_backlog(c, clients, rng):
    """A hospital that every score needs has reports queued on a narrow line. Its packets are dropped, it withdraws, and its line is mended."""
    withdraw_with_a_backlog(c, clients, 4)


@scenario
def withdrawn_in_a_blink(c, clients, rng):
    """Likewise, but the cut is so short that its connections outlast it."""
    withdraw_with_a_backlog(c, clients, 4, cut_for=1.2)


@scenario
def withdrawn_backlog_of_12(c, clients, rng):
    """Likewise with the longer cut, among twelve members."""
    withdraw_with_a_backlog(c, clients, 12)


@promise("302", "Only its operator's command enrols a hospital's records, and one that succeeds has put them on the ledger with their policy.")
def enrolled_by_command(h):
    for e in h.of["enrolled"]:
        yield set(e["shown"]) == set(e["asked"]), f"at {h.when(e['at'])} the operators of {e['asked']} had enrolled, and the ledger shows {e['shown']}"


@promise("349", "Consent that is withdrawn in the settings holds at once, even at a hospital that is cut off.")
def withdrawn_at_once(h):
    for e in h.of["backlog withdrawn"]:
        yield not any(e["before"] < height <= e["after"] for height in e["seals"]) and max(e["seals"]) > e["after"], \
            f"a hospital had withdrawn from height {e['before']} to {e['after']}, and the scores that needed it were sealed at {sorted(e['seals'])}"
    sent = first_sent(h)
    for e in h.of["withdrawal"]:
        until_then = h.of["consent given again"][0]["at"]
        for score in h.scores.values():
            if score["challenge"] == e["challenge"] and sent[whose(score)] > e["at"] and seconds(score["published"]) < until_then - 1:
                yield e["node"] not in score["hospitals"], f"tally {score['tally']} names {e['node']}, which had withdrawn from {e['challenge']} (and then: {e['sequel']})"


@caught_by("302", "enrolment")
def node_enrols_unasked(h):
    h.of["enrolled"][0]["shown"] = ["h0"]


@caught_by("349", "withdrawn-in-a-blink")
def a_queued_report_gets_through(h: History) -> None:
    e = h.of["backlog withdrawn"][0]
    e["seals"][0] = e["after"] = max(e["after"], e["before"] + 1)


@caught_by("349", "withdrawals")
def report_after_a_withdrawal(h):
    for score in h.scores.values():
        score["hospitals"] = h.setup["hospitals"]
