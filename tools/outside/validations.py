"""Validation studies of a model that hospitals run by themselves, and the judge's checks of those and of their reports."""
import hashlib
import json
import random
import time
from pathlib import Path

import numpy as np

import models
from consortium import Consortium, each, read, write
from history import History
from promises import Findings, cohort_records, describe, promise
from scenarios import Clients, churn, scenario
from selftest import caught_by

TITLE = "Risk <script>alert(1)</script> & more"
FILES = ("report.html", "report.json", "report.csv")


def csv(model: dict, table: dict, id_prefix: str) -> str:
    risks = 1 / (1 + np.exp(models.logits(model, table["x"]) @ [1, -1]))
    return "id,risk,site,outcome\n" + "".join(f"{id_prefix}-{i},{risk:.6f},{models.SUBGROUPS[site]},c{y}\n" for i, (risk, site, y) in enumerate(zip(risks, table["site"], table["y"])))


def admit_a_study(c: Consortium, clients: Clients, name: str, noise: dict | None) -> str:
    """As the guide has it. Hospitals run one model of ours in every study, so that the judge can hold the score as it does any other. Returns its hash."""
    rng = np.random.default_rng([c.seed, 3500, len(c.challenges)])
    c.challenges[name] = dict(name=name, classes=2, noise=noise, proof_sample=1, subgroups=True, closes=None, final=False, external=True, hospitals=c.hospitals,
                              min_hospitals=5, bins=0, predicts=[], same_records_as=None, images=False, form=None, threshold=0, has_loss=False)
    c.history.write("challenge", **c.challenges[name])
    model = next(iter(clients.files), None) or clients.new_model(name, "linear", changes=lambda _: {"weights": [[1 / 64, -1 / 64], [0, 1 / 64]] + [[0, 0]] * 4, "own_bins": False})
    write(f"{name}-sample.csv", "".join(line.split(",")[1] + "\n" for line in csv(clients.files[model], models.records(rng, 1000, 2), "public").splitlines()))
    write(f"{name}.toml", "\n".join([
        f'name = "{name}"', f'title = "{TITLE}"', 'organiser = "organiser.card"', 'external_model = { name = "Our risk", version = "1.0" }', 'features = ["risk"]', 'label = "outcome"',
        'classes = ["c0", "c1"]', f'sample = "{name}-sample.csv"', "noise = " + ("{ " + ", ".join(f"{k} = {v}" for k, v in noise.items()) + " }" if noise else '"off"'),
        f'subgroups = [{{ column = "site", values = {json.dumps(models.SUBGROUPS)} }}]', ""]))
    each(lambda m: c.run("member", "admit", "challenge", f"../{name}.toml", folder=m), c.members[:c.f + 1])
    for hospital in c.hospitals:
        table = c.tables[name, "test", hospital] = models.records(rng, int(rng.integers(300, 700)), 2)
        write(f"{hospital}/{name}-test.csv", csv(clients.files[model], table, f"patient-{hospital}-{name}-test"))
        c.history.write("records", challenge=name, panel="test", hospital=hospital, **table)
        write(f"{hospital}/hospital.toml", f'\n[[challenge]]\nname = "{name}"\nrecords = "{name}-test.csv"\nallow_exact_counts = {json.dumps(not noise)}\n', "a")
    return model


def enrol_bad_predictions(c: Consortium, clients: Clients, path: str) -> None:
    true = read(path)
    for row, column, value in [(57, 1, ""), (112, 1, "1.25"), (169, 1, "-0.01"), (230, 0, true.splitlines()[9].split(",")[0])]:
        rows = [line.split(",") for line in true.splitlines()]
        rows[row][column] = value
        write(path, "".join(",".join(cells) + "\n" for cells in rows))
        clients.call("bad prediction", "hospital", "enrol", c.accepting("h0"), folder="h0", party="h0", row=row)
    write(path, true)


def ask_for_the_score(clients: Clients, name: str, model: str) -> dict:
    for _ in range(3):
        answer = clients.call("submit", "submit", "--challenge", name, "--key", "teams/t0.key", party="t0", team="t0", challenge=name, model=model)
        if answer.get("reason") != "unreachable":
            break
    clients.used_teams.add("t0")
    clients.originals[answer["model_sha256"]] = model
    clients.history.write("converted", model=model, sent_as=answer["model_sha256"])
    return answer


def write_reports(clients: Clients, saved: dict, rng: random.Random) -> None:
    name, receipt = saved["challenge"], Path(f"receipts/{saved['challenge']}.receipt")
    clients.call("wait", "status", saved["submission"], "--wait", "--receipt", receipt, party="t0", submission=saved["submission"], allow=120)
    content = bytearray(receipt.read_bytes())
    content[rng.randrange(len(content))] ^= 1
    Path("forged.receipt").write_bytes(content)
    for folder, source in [("first", receipt), ("second", receipt), ("forged", "forged.receipt")]:
        clients.call("verify forged" if folder == "forged" else "report", "report", source, "--out", f"{name}-{folder}", timeout=None, **{"must_fail" if folder == "forged" else "must_work": "3502"})
    digests = {folder: [hashlib.sha256(path.read_bytes()).hexdigest() for file in FILES if (path := Path(f"{name}-{folder}", file)).exists()] for folder in ("first", "second", "forged")}
    page = read(f"{name}-first/report.html")
    clients.history.write("report", tally=saved["tally"], digests=digests, figures=json.loads(read(f"{name}-first/report.json"))["figures"],
                          has_markup="<script>alert" in page, has_title="alert(1)" in page, says_not_proved="not proved" in " ".join(page.lower().split()))


@scenario
def validation(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Two studies of an external model, with the guide's noise and with none. While their scores wait, everyone loses power and disks are emptied. A member lies throughout the rest."""
    c.rogues.add("m1")
    c.found(hospitals=7, teams=1, disk="ext4")
    external = {name: admit_a_study(c, clients, name, noise) for name, noise in [("study", {"epsilon": 8, "teams": 1, "scores_per_team": 1}), ("exact", None)]}
    enrol_bad_predictions(c, clients, "h0/study-test.csv")
    c.open()
    clients.start_reading()
    Path("recalibrated.onnx").write_bytes(models.onnx_file({"kind": "linear", "weights": [[0, 4]], "bias": [0, -2]}))
    for words in (["recalibrated.onnx"], ["--bins", "bins-32.json"]):
        clients.call("another model", "submit", *words, "--challenge", "exact", "--key", "teams/t0.key", "--force", party="t0", must_fail="3500")
    order = rng.sample(c.hospitals, 7)
    with c.fault("killed", order[4:]):  # so that four have reported, and the tallies still wait
        saved = [ask_for_the_score(clients, name, model) for name, model in external.items()]
        time.sleep(rng.uniform(0, 2))
        with c.fault("without_power", c.members + order[:4]):
            time.sleep(1)
        with c.fault("emptied", [rng.choice(c.members), order[0]]):
            time.sleep(1)
        end_lie = c.begin("lying", ["m1"], "mislead")
    for one in saved:
        write_reports(clients, one, rng)
    end_lie()
    churn(c, rng, 5, members=[1, 4], longest=2)
    for name, model in external.items():
        ask_for_the_score(clients, name, model)


@promise("3500", "A validation scores only the enrolled risks, and its score and report say that running the model is not proved. Promise 4 shows that the counts are those of the risks.")
def only_the_enrolled_risks(h: History) -> Findings:
    for name in (name for name, terms in h.challenges.items() if terms.get("external")):
        yield len([s for s in h.last_statuses.values() if s["challenge"] == name]) == 1, f"{name} has not just one submission"
        for score in (s for s in h.scores.values() if s["challenge"] == name):
            yield not score["inference_proved"] and score["proof"].get("external_model"), f"tally {score['tally']} states {score['proof']}"
    for e in h.of["report"]:
        yield e["says_not_proved"], f"the report of tally {e['tally']} does not say what is not proved"


@promise("3501", "A risk that is missing or outside 0 to 1, or a patient who is repeated, is refused by its row.")
def bad_predictions(h: History) -> Findings:
    for c in (c for c in h.calls if c["command"] == "bad prediction"):
        yield any(f" {c['row'] + first}" in c.get("error", "") for first in (0, 1)), f"{describe(h, c)}; the mistake is in row {c['row']}"


def figures_in_the_clear(h: History, score: dict) -> dict[str, list[float]]:
    """Of the step model, twice as `models.histograms` has it."""
    def figures(table: np.ndarray) -> dict[str, float]:
        risks, (n, events) = np.array(score["bins"]["risks"]), (table.sum(0), table[1].sum())
        intercept = 0.0
        for _ in range(30):
            fitted = 1 / (1 + (1 - risks) / risks * np.exp(-intercept))
            intercept += (events - n @ fitted) / (n @ (fitted * (1 - fitted)))
        return {"prevalence": events / n.sum(), "mean_risk": n @ risks / n.sum(), "observed_to_expected": events / (n @ risks), "calibration_intercept": intercept}
    both = [figures(table) for table in models.histograms(h.models[score["model_sha256"]], *cohort_records(h, score), score["bins"]["edges"])]
    return {figure: sorted(one[figure] for one in both) for figure in both[0]}


@promise("3502", "A report is written only from a valid receipt, is the same each time, keeps text as text, and has the figures of the records.")
def reports_are_true(h: History) -> Findings:
    for e in h.of["report"]:
        digests, score = e["digests"], h.last_scores[e["tally"]]
        yield len(digests["first"]) == len(FILES) and digests["first"] == digests["second"] and not digests["forged"], f"the reports of tally {e['tally']} are {digests}"
        yield e["has_title"] and not e["has_markup"], f"the report of tally {e['tally']} lacks its title, or has it as markup"
        for figure, (least, most) in figures_in_the_clear(h, score).items():
            line = next(line for line in e["figures"] if line["figure"] == figure)
            # Six deviations of the noise in all counts together, as a share of the records. No figure here moves over six times as far.
            slack = 1e-6 + 6 * 6 * score["privacy"]["sigma"] * np.sqrt(np.size(score["histogram"])) / score["records"] / (1 if figure == "calibration_intercept" else 3)
            yield least - slack <= line["value"] <= most + slack, f"the report of tally {e['tally']} has {line}, and the records give {least} to {most}"


@caught_by("3500", "validation")
def running_the_model_is_said_to_be_proved(h: History) -> None:
    next(iter(h.scores.values()))["inference_proved"] = True


@caught_by("3501", "validation")
def a_refusal_names_no_row(h: History) -> None:
    next(c for c in h.calls if c["command"] == "bad prediction")["error"] = "a risk is missing"


@caught_by("3502", "validation")
def a_forged_receipt_gets_a_report(h: History) -> None:
    h.of["report"][0]["digests"]["forged"] = ["00"]


@caught_by("3502", "validation")
def a_figure_is_not_that_of_the_records(h: History) -> None:
    next(line for line in h.of["report"][-1]["figures"] if line["figure"] == "observed_to_expected")["value"] += 0.01
