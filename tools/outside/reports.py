"""Scenarios in which many receipts go through decryption.py, and the judge's checks of each hospital's own report. Noise hides nothing from those."""
import collections
import itertools
import math
import random
from collections.abc import Iterator
from pathlib import Path
from time import sleep

import numpy as np

import models
from consortium import Consortium, each, until
from history import History
from patients import withdraw
from promises import Findings, aimers, promise, standard_noise, withdrawals_in
from ristretto import words
from scenarios import SHARP_NOISE, SHIPPED_NOISE, Clients, churn, expect, fronts_for, scenario
from selftest import caught_by
from workers import add_worker, keep_one_core


@scenario
def second_verifier(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Among twelve members, three send false shares, a hospital forges proofs, and the key is dealt anew. A dozen receipts then go through a verifier of our own."""
    c.rogues |= {"m0", "m1", "m2", "h3"}
    c.found(12, hospitals=10, teams=6)
    c.admit("noisy", noise=SHIPPED_NOISE)
    c.admit("exact", classes=3, subgroups=True)
    c.open()
    clients.start_reading()
    clients.to_examine = 12
    clients.load(0.3, at_most=16)
    with c.fault("lying", sorted(c.rogues), "cheat"):
        clients.submit("t0", "noisy", deadline=("318", 100))
    clients.approve(rng.sample(c.members, c.quorum), "reshare", **expect("48", None))
    churn(c, rng, 15, members=[1, 3, 12], hospitals=[0, 1], longest=3)
    clients.call("receipt", "receipt", clients.submit("t1", "noisy")["tally"], "--out", "receipts/true.receipt", must_work="5")
    from decryption import forgeries_that_pass  # it needs the stubs
    c.history.write("forgeries", passed=forgeries_that_pass("receipts/true.receipt"))


@scenario
def false_fragments(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Three members of twelve spoil every fragment that they pass on. Every record is proved, so that reports are too long to travel whole."""
    from decryption import Receipt  # it needs the stubs
    c.rogues |= set(rng.sample([f"m{i}" for i in range(12)], 3))
    c.found(12, hospitals=5, teams=4)
    c.admit("noisy", noise=SHIPPED_NOISE, subgroups=True, proof_sample=14000)
    c.open()
    clients.start_reading()
    with c.fault("lying", sorted(c.rogues), "cheat"):
        for team in c.teams:
            clients.submit(team, "noisy", clients.new_model("noisy", "network"), deadline=("303", 40))
    c.history.write("report sizes", sizes=[len(report) for path in Path("receipts").iterdir() for report in Receipt(path.read_bytes()).signed_reports])


@promise("303", "No f members change a report that travels in fragments, or keep it from a quorum. Promises 14, 18 and 53 show the most of that.")
def reports_travel_in_fragments(h: History) -> Findings:
    for e in h.of["report sizes"]:
        yield min(e["sizes"]) * len(h.members) > 256 << 10, f"a report has only {min(e['sizes'])} bytes, so the scenario shows nothing"


@scenario
def one_patient_at_a_time(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Single patients withdraw while reports are being made, at hospitals that also fail and lose their disks. One has a worker. Noise hides that in a score, so thirty are decrypted report by report."""
    c.found(hospitals=5)
    terms = dict(noise=SHARP_NOISE | {"withdrawals": 10}, sites=dict.fromkeys(c.hospitals, (600, 400)))
    c.admit("binned", **terms)
    c.admit("grouped", classes=3, subgroups=True, **terms)
    keep_one_core("h0")
    c.open()
    clients.start_reading()
    add_worker(c, clients, "h0")
    c.back_up(c.hospitals)
    clients.to_examine = 30
    for row, hospital in zip(rng.sample(range(1000), 12), itertools.cycle(c.hospitals[:3])):
        name = rng.choice(list(c.challenges))
        sent = [clients.in_background(clients.submit, team, name) for team in rng.sample(c.teams, 3)]
        sleep(rng.uniform(0, 1))
        how = rng.choice(["unreliable", "unreliable", "unreliable", "cut_off", "killed", "emptied", "rolled_back"])
        with c.fault(how, [hospital]):
            withdraw(c, clients, hospital, challenge=name, rows=[row])
        for thread in sent:
            thread.join(120)
    for name in c.challenges:
        clients.submit("t0", name)


@scenario
def reports_made_again(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Members read two hospitals' reports and drop them, while those lose a patient, their disks, and another patient. So they see several reports on one tally."""
    from tallyboard.v1 import api_pb2, entry_pb2  # only a scenario's own process has the stubs

    from decryption import Receipt
    c.found(hospitals=5, teams=2)
    c.admit("three", classes=3, noise=SHARP_NOISE | {"withdrawals": 10}, sites=dict.fromkeys(c.hospitals, (600, 400)))
    fronts, unheard, versions = fronts_for(c), {"h0", "h1"}, collections.defaultdict(set)
    pass_on = fronts.false_request
    def drop(hospital: str, member: str, content: bytes) -> bytes:
        if report := api_pb2.Request.FromString(content).report:
            report = entry_pb2.Report.FromString(entry_pb2.Signed.FromString(report).payload)
            versions[hospital, report.tally].add(report.proved)
            if hospital in unheard:
                return api_pb2.Request(fragment=b"lost").SerializeToString()
        return pass_on(hospital, member, content)
    fronts.false_request = drop
    fronts.put_between(c.members, unheard)
    c.open()
    clients.start_reading()
    with c.fault("unreliable", sorted(unheard)):
        tallies = [clients.submit("t0", "three", clients.new_model("three", kind), wait=False)["tally"] for kind in ("network", "product")]
        def await_versions(count: int) -> None:
            until(lambda: all(len(versions[key]) >= count for key in itertools.product(unheard, tallies)), 20)
        for count, row in enumerate(rng.sample(range(1000), 2), 1):
            await_versions(count)
            c.begin("emptied", ["h1"])()
            each(lambda hospital, row=row: withdraw(c, clients, hospital, challenge="three", rows=[row]), unheard)
        await_versions(3)
        with c.fault("killed", sorted(unheard)):
            unheard.clear()
        clients.drain()
    blocks = tuple(clients.blocks_of("m0", clients.call("consortium", "consortium", "show")["height"]))
    for (hospital, tally), reports in list(versions.items()):
        clients.call("receipt", "receipt", tally, "--out", path := Path(f"receipts/{hospital}-{tally}.receipt"), must_work="5")
        receipt = Receipt(path.read_bytes())
        c.history.write("versions", node=hospital, tally=tally, reports=[{"proved": report.hex(), **receipt.decrypt(report, receipt.key_shares(blocks))} for report in reports])
    clients.submit("t1", "three")
    clients.to_examine = 3


def opened(h: History) -> Iterator[tuple[dict, dict]]:
    """Each receipt that was examined, with its score."""
    return ((e, h.last_scores[e["tally"]]) for e in h.of["examined"])


def tables_of(model: dict, score: dict, table: dict, rows: list[int], parts: int, binned: bool) -> np.ndarray:
    """Those rows' table in each part, twice as `models.histograms` has it."""
    x, y, sites = (np.array(table[column])[rows] for column in ("x", "y", "site"))
    def twice(keep: np.ndarray) -> list[np.ndarray]:
        given = model, x[keep], y[keep]
        return models.histograms(*given, score["bins"]["edges"], score["bins"].get("cuts")) if binned else [models.matrix(*given)] * 2
    return np.stack([twice(keep) for keep in [sites >= 0, sites == 0, sites == 1][:parts]], axis=1)


def is_between(counts: object, tables: np.ndarray) -> bool:
    least, most = tables.cumsum(-1)
    shown = np.reshape(counts, least.shape).cumsum(-1)
    return (least <= shown).all() and (shown <= most).all()


@promise("5")
def a_second_verifier_agrees(h: History) -> Findings:
    for e, _ in opened(h):
        yield not e["flaw"], f"the receipt of tally {e['tally']} fails a second verifier: {e['flaw']}"
    for e in h.of["forgeries"]:
        yield not e["passed"], f"the second verifier passes a false {e['passed']}, so it shows nothing"


@promise("4")
def scores_show_the_plaintext(h: History) -> Findings:
    for e, score in opened(h):
        parts = [score, *(score.get("subgroups") or [])]
        if score["privacy"]["kind"] == "noisy":
            shown = np.ravel([part["signed"].get("histogram") or part["signed"]["matrix"] for part in parts]) + len(score["hospitals"]) * (4 * score["privacy"]["width"] + e["withdrawals"])
        else:
            shown = [count for part in parts for row in part["matrix"] + (part.get("histogram") or []) for count in row]
        yield list(shown) == e["counts"], f"tally {e['tally']} shows other counts than its receipt decrypts to"


@promise("53", "Only the model's true counts on the enrolled records are summed: each report, decrypted by itself, is exact.")
def each_report_is_true(h: History) -> Findings:
    for e, score in opened(h):
        model, parts = h.models[score["model_sha256"]], 1 + len(score.get("subgroups") or [])
        for name, report in e["reports"].items():
            table, lanes = h.panel(score)[name], len(report["lanes"])
            rows = list(range(len(table["y"])))
            for field in filter(report.get, ("matrices", "histograms")):
                yield is_between(report[field], tables_of(model, score, table, rows, parts, field == "histograms")), f"the {field} of {name} in tally {e['tally']} differ from the clear"
            right = [models.matrix(model, table["x"][lane::lanes], table["y"][lane::lanes]).trace() if rows[lane:] else 0 for lane in range(lanes)]
            yield report["lanes"] == right, f"the lanes of {name} in tally {e['tally']} differ from the clear"


@promise("520")
def exactly_the_withdrawn_are_left_out(h: History) -> Findings:
    for e, score in (pair for pair in opened(h) if pair[0]["withdrawals"]):
        model, parts = h.models[score["model_sha256"]], 1 + len(score.get("subgroups") or [])
        for name, report in e["reports"].items():
            must, may = ([w["rows"] for w in some if w["node"] == name] for some in withdrawals_in(h, score))
            taken = e["withdrawals"] - np.array(report["adjustments"])
            choices = [list(itertools.chain(*must, *may[:count])) for count in range(len(may) + 1)]
            yield (any(is_between(taken, tables_of(model, score, h.panel(score)[name], rows, parts, bool(report["histograms"]))) for rows in choices),
                   f"in tally {e['tally']}, {name} takes off {taken[:len(taken) // parts].sum()} patients, who are not the {len(choices[0])} to {len(choices[-1])} that had withdrawn")


@promise("82")
def each_hospital_adds_its_own_noise(h: History) -> Findings:
    z, draws = [], collections.Counter()
    for e, score in opened(h):
        width = score["privacy"].get("width", 0)
        for noise in (report["noise"] for name, report in e["reports"].items() if report["noise"] and name not in aimers(h, score)):
            z += [(draw - 4 * width) / math.sqrt(4 * width * (width + 1) / 3) for draw in noise]
            draws[tuple(noise)] += 1
            yield len(noise) < 16 or draws[tuple(noise)] == 1, f"a report of tally {e['tally']} has the same noise as another"
    yield from standard_noise(z)


@promise("21", "A hospital never reuses randomness, nor sends a ciphertext that has none.")
def randomness_is_fresh(h: History) -> Findings:
    seen = {bytes(8).hex()}
    for e, _ in opened(h):
        for name, report in e["reports"].items():
            before = len(seen)
            seen.update(report["randomness"])
            yield len(seen) == before + len(report["randomness"]), f"in tally {e['tally']}, {name} repeats some randomness"


@promise("21")
def no_randomness_serves_two_counts(h: History) -> Findings:
    """Their difference would be in the clear. Nor may two proofs share a mask."""
    for e in h.of["versions"]:
        name, split = f"the reports of {e['node']} on tally {e['tally']}", 2 * len(e["reports"][0]["randomness"])
        yield len(e["reports"]) > 1, f"{name} are one, so the scenario shows nothing"
        for first, second in itertools.combinations([words(bytes.fromhex(report["proved"])) for report in e["reports"]], 2):
            ciphertexts = {pair for report in (first, second) for pair in zip(report[:split:2], report[1:split:2])}
            yield len(dict(ciphertexts)) == len(ciphertexts), f"{name} hide different counts with the same randomness"
            yield not set(first[split:]) & set(second[split:]), f"{name} have proofs with a part in common"


@promise("84", "Neither a restart nor a lost disk gives a hospital's report a second draw of noise.")
def one_draw_for_the_same_patients(h: History) -> Findings:
    for e in h.of["versions"]:
        for first, second in itertools.combinations(e["reports"], 2):
            if first["adjustments"] == second["adjustments"]:
                yield first["noise"] == second["noise"], f"{e['node']} drew two noises for the same counts of tally {e['tally']}"


@promise("27")
def fewer_shares_are_not_the_key(h: History) -> Findings:
    for e, _ in opened(h):
        yield not e.get("fewer_shares_give_the_key"), f"t − 1 shares give the key of tally {e['tally']}"


def noisy_report(h: History) -> dict:
    return next(report for e in h.of["examined"] for report in e["reports"].values() if report["noise"])


@caught_by("53", "second-verifier")
def one_record_is_in_another_bin(h: History) -> None:
    counts = noisy_report(h)["histograms"]
    counts[counts.index(max(counts))] -= 1


@caught_by("4", "second-verifier")
def a_noisy_count_is_off_by_one(h: History) -> None:
    next(score for _, score in opened(h) if "signed" in score)["signed"]["histogram"][0][0] += 1


@caught_by("21", "second-verifier")
def two_ciphertexts_share_their_randomness(h: History) -> None:
    noisy_report(h)["randomness"][0] = noisy_report(h)["randomness"][1]


@caught_by("82", "second-verifier")
def hospitals_share_their_noise(h: History) -> None:
    for report in (report for e in h.of["examined"] for report in e["reports"].values() if report["noise"]):
        report["noise"] = noisy_report(h)["noise"]


@caught_by("520", "one-patient-at-a-time")
def one_patient_stays_in(h: History) -> list[dict]:
    return [{**h.of["withdrew"][0], "node": "h4"}]


@caught_by("21", "reports-made-again")
@caught_by("84", "reports-made-again")
def other_noise_has_the_same_randomness(h: History) -> None:
    reports = h.of["versions"][0]["reports"]
    reports.append({**reports[0], "proved": reports[0]["proved"][:64] + "0" * 64 + reports[0]["proved"][128:], "noise": []})
