"""The guides' shortest way to a first score, and an organiser's rehearsal. With the judge's checks of both."""
import os
import random
import shutil

from consortium import Consortium, each, read, until, write
from history import History
from promises import Findings, promise
from scenarios import SHARP_NOISE, Clients, scenario
from selftest import caught_by


@scenario
def first_scores(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Four members, six hospitals, an organiser and two teams start from nothing, with codes in place of cards. A member is down from the admissions on."""
    commands, run = [], c.run
    def counted(*words: object, **where: str) -> dict:
        """Each party has profiles of its own. Starting a node is the flag --run of the command before."""
        commands.append(" ".join(map(str, words[:2])))
        answer = run(*words, **where)
        write("no-profiles.toml", "")
        return answer
    c.run = counted
    c.name_parties(members=4, hospitals=6, teams=2)
    for member in c.members:
        c.make_key(member)
    c.run("consortium", "create", "valley", *[f"{m}/{m}.card" for m in c.members], "--out", "trust.json")
    for member in c.members:
        c.run("member", "init", "--key", f"{member}.key", "--monitor", c.monitor(member), folder=member)
        c.start(member)
    until(lambda: all(map(c.healthy, c.members)), 90)
    c.run("member", "invite", "--count", 7, folder="m0")
    *codes, organisers = read("m0/invitations.txt").split()
    each(os.makedirs, [*c.hospitals, "teams"])
    c.run("keygen", "organiser", "organiser")
    c.admit("first", noise=SHARP_NOISE, settings='inference = "required"', approvers=0)
    requests = [c.run("challenge", "propose", "first.toml", organisers)["fingerprint"]]
    for hospital, code in zip(c.hospitals, codes):
        c.network.add(hospital)
        os.remove(f"{hospital}/hospital.toml")
        requests.append(c.run("hospital", "ask", code, "--name", hospital, "--cores", 2, "--monitor", c.monitor(hospital), "--join", "first=first-test.csv", folder=hospital)["fingerprint"])
    away, *approvers = rng.sample(c.members, 3)
    with c.fault("killed", [away]):
        for member in approvers:
            c.run("member", "requests", folder=member)
            c.run("member", "admit", "request", *requests, folder=member)
        each(c.enrol, c.hospitals)
        each(c.start, c.hospitals)
        c.run("challenge", "codes", "make", "first", "--count", 2, "--key", "organiser.key")
        c.run("challenge", "open", "first", "--key", "organiser.key")
        clients.start_reading()
        for team, code in zip(c.teams, read("codes.txt").split()):
            shutil.copy(c.run("join", code, "--name", team)["key"], f"teams/{team}.key")
            commands.append("submit")
            clients.submit(team, "first", clients.new_model("first", "linear"), must_work="522")
    c.history.write("journey", commands=commands)


@promise("522", "A consortium gets to its first scores in 41 commands.")
def few_commands(h: History) -> Findings:
    for e in h.of["journey"]:
        yield len(e["commands"]) <= 41 and len(h.last_scores) == 2, f"{len(h.last_scores)} scores took {len(e['commands'])} commands"


@scenario
def rehearsal(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Two hospitals keep one feature in another unit. An organiser rehearses, and real hospitals check the same records: before and after those two correct their files."""
    c.found(hospitals=5, teams=1)
    odd, column = rng.sample(c.hospitals, 2), rng.randrange(2, 6)
    def change_the_unit(table: dict, hospital: str) -> None:
        for row in table["x"] if hospital in odd else []:
            row[column] = 18 * row[column] + 2000
    c.admit("exact")
    c.open()
    settings = {hospital: read(f"{hospital}/hospital.toml") for hospital in c.hospitals}
    with c.fault("killed", c.hospitals):
        c.admit("draft", noise=SHARP_NOISE, settings='inference = "required"', edit=change_the_unit)
        del c.challenges["draft"]
        os.makedirs("records")
        def rehearse(name: str, unusual: list[str]) -> None:
            def refuses(hospital: str) -> bool:
                shutil.copy(f"{hospital}/draft-test.csv", f"records/{hospital}.csv")
                write(f"{hospital}/hospital.toml", f'{settings[hospital]}[[challenge]]\nname = "{name}"\nrecords = "draft-test.csv"\n')
                return "error" in clients.call("check", "hospital", "check", folder=hospital, party=hospital)
            refusing = list(filter(refuses, c.hospitals))
            found = c.run("up", "--challenge-file", f"{name}.toml", "--records-dir", "records", "--check")
            c.history.write("rehearsal", terms=name, named=sorted(found["reasons"] or []), refusing=refusing, unusual=sorted(unusual))
        rehearse("draft", odd)
        for hospital in odd:
            header, *rows = [line.split(",") for line in read(f"{hospital}/draft-test.csv").splitlines()]
            for row in rows:
                row[header.index(f"f{column}")] = str((int(row[header.index(f"f{column}")]) - 2000) // 18)
            write(f"{hospital}/draft-test.csv", "".join(",".join(row) + "\n" for row in [header, *rows]))
        rehearse("draft", [])
        for hospital, text in settings.items():
            write(f"{hospital}/hospital.toml", text)
    clients.start_reading()
    clients.submit("t0", "exact")


@promise("524", "A rehearsal names the hospitals that would refuse. Their own checks agree.")
def rehearsals_are_true(h: History) -> Findings:
    for e in h.of["rehearsal"]:
        yield e["named"] == e["refusing"] == e["unusual"], f"on the {e['terms']} terms {e['unusual']} stand out, the rehearsal names {e['named']}, and {e['refusing']} refuse"


@caught_by("524", "rehearsal")
def a_rehearsal_misses_one(h: History) -> None:
    h.of["rehearsal"][0]["named"].pop()
