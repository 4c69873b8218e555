"""Sealed finals on the template's own terms, with faults at each step of the centred round. centred.py judges them."""
import glob
import json
import os
import random
import re
import subprocess
import time
from pathlib import Path

import numpy as np

import models
from consortium import Consortium, each, timestamp, until, write
from patients import withdraw
from scenarios import Clients, churn, expect, fronts_for, scenario

NAME, TEAMS, HOSPITALS, RECORDS_EACH = "sealed", 7, 7, 300
TIME_TO_REPORT = 15  # seconds, in which the hospitals that are up can finish a step


def admit_by_the_template(c: Consortium, clients: Clients, closes: int, settings: str) -> None:
    """Only the names, the sample, the close and those settings are ours. Hospitals keep their defaults."""
    rng, asked = np.random.default_rng([c.seed, 2310]), ["challenge", "template", "--records", str(HOSPITALS * RECORDS_EACH)]
    clients.call("template", *asked, timeout=None, must_fail="2301")
    template = subprocess.run([c.program, *asked, "--prevalence", "0.5", "--teams", str(TEAMS), "--closes", timestamp(closes)], capture_output=True, text=True, check=True).stdout
    for key, value in dict(name=NAME, features=models.FEATURES, label="outcome", classes=["c0", "c1"]).items():
        template = re.sub(rf"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", template)
    write(f"{NAME}.toml", f'sample = "{NAME}-sample.csv"\n{settings}\n{template}')
    write(f"{NAME}-sample.csv", models.csv(models.records(rng, 400, 2), "public"))
    c.challenges[NAME] = dict(name=NAME, classes=2, noise={"epsilon": 8, "teams": TEAMS, "scores_per_team": 0}, proof_sample=1, subgroups=False, closes=closes, final=True, sealed=True,
                              hospitals=c.hospitals, min_hospitals=5, bins=32, predicts=[], same_records_as=None, images=False, form=None, threshold=0, has_loss=True)
    c.history.write("challenge", **c.challenges[NAME])
    c.history.write("loss", challenge=NAME, rule="brier")
    each(lambda m: c.run("member", "admit", "challenge", f"../{NAME}.toml", folder=m), c.members[:c.f + 1])
    for hospital in c.hospitals:
        table = c.tables[NAME, "final", hospital] = models.records(rng, RECORDS_EACH + int(rng.integers(-80, 81)), 2)
        write(f"{hospital}/{NAME}-test.csv", models.csv(table, f"patient-{hospital}-{NAME}-final"))
        c.history.write("records", challenge=NAME, panel="final", hospital=hospital, **table)
        write(f"{hospital}/hospital.toml", f'\n[[challenge]]\nname = "{NAME}"\nrecords = "{NAME}-test.csv"\n', "a")
    page = subprocess.run([c.program, "hospital", "check"], cwd="h0", env=c.environment("setup"), capture_output=True, text=True)
    c.history.write("page of acceptance", text=" ".join((page.stdout + page.stderr).split()))


def enter(clients: Clients, team: str, rng: random.Random, sign: int = 1, **notes) -> dict:
    """A model near the true one, as teams' last are, or with a sign of −1 its opposite. Its bins leave no record in doubt."""
    weights = [[sign / 64, -sign / 64], [-sign / 64, sign / 64]] + [[0, rng.choice([-1, 0, 0, 1]) / 64] for _ in models.FEATURES[2:]]
    model = clients.new_model(NAME, "linear", changes=lambda _: {"weights": weights, "bias": [0, rng.randrange(-41, 42, 2) / 128], "own_bins": True})
    return clients.submit(team, NAME, model, wait=False, **notes)


def up_to_the_close(c: Consortium, clients: Clients, rng: random.Random, settings: str = "") -> int:
    """Each team enters two models while members fail, and one goes back to its first. The last team's are far worse than the others'."""
    from pry import Pryer  # it needs the stubs
    closes = int(time.time()) + 90
    admit_by_the_template(c, clients, closes, settings)
    c.open()
    clients.start_reading(board_pause=1)
    firsts = each(lambda team: enter(clients, team, random.Random(f"{c.seed} {team}"), -1 if team == c.teams[-1] else 1), c.teams)
    Pryer(clients, fronts_for(c).identities).ask_for_model(firsts[0], allowed=["m0"], barred=["h0", None])
    late = expect("64", None, "closed")
    for team in c.teams:
        clients.in_background(enter, clients, team, random.Random(rng.random()), -1 if team == c.teams[-1] else 1, **late)
    clients.in_background(clients.choose, firsts[0], closes - 12)
    clients.in_background(clients.call, "final wait", "final", "wait", "--challenge", NAME, party="t1", waits=True, timeout=600, must_work="3402")
    churn(c, rng, closes - 16 - time.time(), members=[1, 1, 2, 4], hospitals=[0, 1], longest=3)
    return closes


def steps_published(clients: Clients) -> int:
    """The first round counts as one."""
    shown = clients.call("final", "final", "show", "--challenge", NAME, timeout=10)
    return (shown.get("published", 0) == TEAMS) + len(shown.get("centred_round", {}).get("published_steps") or [])


def collect_the_result(c: Consortium, clients: Clients) -> None:
    from decryption import Receipt  # it needs the stubs
    board = clients.call("final wait", "final", "wait", "--challenge", NAME, "--receipts", "receipts/final", allow=240, must_work="3403")
    for number in board.get("centred_round", {}).get("published_steps") or []:
        path = Path(f"receipts/final/{NAME}-{number}.receipt")
        clients.call("verify step", "verify", path, timeout=None, step=number, must_work="3403")
        receipt = Receipt(content := bytearray(path.read_bytes()))
        content[random.Random(c.seed + number).randrange(len(content))] ^= 1
        Path("forged.receipt").write_bytes(content)
        clients.call("verify forged", "verify", "forged.receipt", timeout=None, must_fail="3403")
        tally, step = receipt.tally, receipt.tally.step
        c.history.write("step", challenge=NAME, tally=number, kind=["", "lengths", "sums", "spare"][step.kind], finalists=list(step.finalists), top=step.top, weight=step.weight,
                        sigma=tally.noise_width, hospitals=receipt.hospitals, counts=list(tally.result.counts), published=tally.result.at.time_ms / 1000)
    first = min(int(re.search(r"(\d+)\.receipt", path)[1]) for path in glob.glob("receipts/final/*.receipt"))
    clients.call("hospital audit", "hospital", "audit", first, folder="h0", at_node="h0", timeout=None, must_work="3454")
    model = clients.file_of(c.run("status", first))
    clients.call("lean receipt", "receipt", first, "--without-inference", "--out", "lean.receipt", must_work="3300")
    clients.call("lean receipt", "verify", "lean.receipt", timeout=None, must_work="3300")
    clients.call("verify forged", "verify", "lean.receipt", "--model", model, timeout=None, must_fail="3300")
    c.history.write("lean receipt", size=os.path.getsize("lean.receipt"), whole=os.path.getsize(f"receipts/final/{NAME}-{first}.receipt"))


@scenario
def sealed_final(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """The template's sealed final. One absent hospital after another holds up each of its three parts, in which everyone loses power, disks are emptied, and a member lies.
    A patient withdraws before each step."""
    c.rogues.add("m1")
    c.found(hospitals=HOSPITALS, teams=TEAMS, disk="ext4")
    closes = up_to_the_close(c, clients, rng)
    gates = rng.sample(c.hospitals, 3)
    end_absence = c.begin("killed", gates[:1])
    time.sleep(max(0, closes - time.time()))
    for done, (gate, following) in enumerate(zip(gates, [gates[1:2], gates[2:], []]), 1):
        others = [hospital for hospital in c.hospitals if hospital != gate]
        time.sleep(rng.uniform(0, 1))
        with c.fault("without_power", c.members + others):
            time.sleep(1)
        with c.fault("emptied", [rng.choice(c.members), *rng.sample(others, 2)]):
            time.sleep(1)
        until(lambda others=others: all(map(c.healthy, others)), 60)
        time.sleep(TIME_TO_REPORT)
        if done > 1:  # noise hides one patient, but its hospital must still be able to answer, and truly
            withdraw(c, clients, gate, "final", challenge=NAME, rows=[rng.randrange(200)], event="withdrew before a step")
        end_last_absence, end_absence = end_absence, c.begin("killed", following)
        with c.fault("lying", ["m1"], "mislead" if done == 2 else "cheat"):
            c.wipe(gate)
            end_last_absence()
            if not until(lambda done=done: steps_published(clients) >= done, 40, step=1):  # the next to be absent had not reported yet
                end_absence()
                end_absence = c.begin("killed", [])
    end_absence()
    c.history.write("round is due", challenge=NAME, ranked_with="sums")
    churn(c, rng, 5, members=[4], longest=1)
    collect_the_result(c, clients)


@scenario
def sealed_final_with_a_liar(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A hospital is honest in the first round and forges its proofs after it, while members are killed and one loses its disk. Its patience is 90 s."""
    liar, gate = rng.sample([f"h{i}" for i in range(1, HOSPITALS)], 2)
    c.rogues.add(liar)
    c.found(hospitals=HOSPITALS, teams=TEAMS)
    closes = up_to_the_close(c, clients, rng, 'final_patience = "90s"')
    with c.fault("killed", [gate]):
        time.sleep(max(0, closes - time.time()) + 2 * TIME_TO_REPORT)
        end_lie = c.begin("lying", [liar], "cheat")
        time.sleep(2)
    until(lambda: steps_published(clients), 60, step=1)
    with c.fault("emptied", rng.sample(c.members, 1)):
        churn(c, rng, 8, members=[0, 3], longest=2)
    c.history.write("round is due", challenge=NAME, ranked_with="spare")
    collect_the_result(c, clients)
    end_lie()
