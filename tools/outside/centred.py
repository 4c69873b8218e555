"""The judge's checks of a sealed final and its centred round, which it works out again in the clear as the specification has it."""
import math
from collections.abc import Iterator

import numpy as np

import models
from history import History, references, seconds
from promises import TITLES, Findings, closing_time, cohort_records, describe, promise, rho_of, share_spent
from selftest import caught_by

STEPS, UNIT, CUT_OFF = 10_000, 1024, 14
TITLES["2301"] = "The template asks for what it needs to know. Promise 3400 shows that it gives a small set a sealed final with a centred round."


def results(h: History) -> Iterator[tuple[dict, dict[int, dict], dict[int, dict], dict[str, dict]]]:
    """For each sealed final: its last board, and by tally what that lists and the scores, and the steps by kind. The spare names no cohort, and has the first round's."""
    for board in (b["answer"] for b in h.last_boards if h.challenges[b["challenge"]].get("sealed")):
        listed = {h.scores[row["ref"]]["tally"]: row for group in board["groups"] for row in group["scores"]}
        steps = {e["kind"]: e | {"hospitals": board["groups"][0]["hospitals"]} if e["kind"] == "spare" else e for e in h.of["step"] if e["challenge"] == board["challenge"]}
        yield board, listed, {tally: h.last_scores[tally] for tally in listed}, steps


def losses(h: History, score: dict) -> tuple[np.ndarray, np.ndarray]:
    """Each record's integer loss under either truth, and its truth."""
    (x, y), edges = cohort_records(h, score), np.array(score["bins"]["edges"])
    bins = (models.logits(h.models[score["model_sha256"]], x) @ [-1, 1] > np.log(edges / (1 - edges))[:, None]).sum(0)
    risks = np.array(score["bins"]["risks"], "f4").astype(float)[bins]
    return np.ceil(np.array([risks, 1 - risks]) ** 2 * STEPS - 2 ** -20).astype(np.int64), y


def cuts(k: int) -> np.ndarray:
    return np.array([-(-k * k * STEPS * STEPS // 393_216) * (2 + j % 2) << j // 2 for j in range(32)])


def halvings(top: int) -> np.ndarray:
    return np.maximum(0, -((top - np.arange(32)) // 4))


def classes_and_losses(h: History, scores: list[dict]) -> tuple[np.ndarray, np.ndarray]:
    """Each record's class, and its loss under each finalist."""
    both, y = np.array([losses(h, score)[0] for score in scores]), losses(h, scores[0])[1]
    spread = (len(scores) * (both ** 2).sum(0) - both.sum(0) ** 2).max(0)
    return np.searchsorted(cuts(len(scores)), spread), both[:, y, np.arange(len(y))]


def signed(step: dict) -> np.ndarray:
    return np.array(step["counts"], float) - CUT_OFF * step["sigma"] * len(step["hospitals"])


def deviation(step: dict) -> float:
    return step["sigma"] * math.sqrt(len(step["hospitals"]))


def is_noise(z: np.ndarray) -> bool:
    """Standard normal draws fail this at most once in 50,000 times, if there are four or more."""
    return np.abs(z).max() < 6 and (0.4 if len(z) >= 32 else 0.02) < np.sqrt(np.mean(z * z)) < (1.8 if len(z) >= 32 else 3)


@promise("2310", "With no leaderboard a submission is only saved, and no hospital is given it before the close.")
def nothing_runs_before_the_close(h: History) -> Findings:
    for name in (name for name, terms in h.challenges.items() if terms.get("sealed")):
        for status in (s for s in [c["answer"] for c in h.confirmed] + list(h.last_statuses.values()) if s["challenge"] == name):
            yield status["stage"] == "entered" and "score" not in status, f"tally {status['tally']} is {status['stage']}"
        for c, score in (pair for pair in h.sightings if pair[1]["challenge"] == name):
            yield score["final"] and min(c["at"], seconds(score["saved"])) >= closing_time(h, name), f"tally {score['tally']} was shown at {h.when(c['at'])}, or is of no final"
        for e in h.of["pried"]:
            yield bool(e["given_by"]) == e["allowed"], f"{e['caller']} asked for the model of tally {e['tally']} before the close, and got it from {e['given_by']}"


@promise("2311", "A team is told which of its submissions counts in a sealed final, and that one is scored.")
def teams_are_told_what_counts(h: History) -> Findings:
    for board, _, scores, _ in results(h):
        for score in scores.values():
            own = [s for s in h.last_statuses.values() if (s["team"], s["challenge"]) == (score["team"], board["challenge"])]
            yield own and all((s["final"]["counts"], s["final"].get("finalist", score["tally"])) == (score["entered"], score["tally"]) for s in own), \
                f"{score['team']} has the finalist {score['tally']} of {score['entered']}, and is told {[s['final'] for s in own]}"
        for c in (c for c in h.confirmed if c["challenge"] == board["challenge"]):
            told = c["answer"]["final"]
            yield told["chosen"] or told["counts"] >= c["answer"]["tally"], f"{describe(h, c)}; it is told that {told['counts']} counts"


@promise("2312", "A sealed final's finalists share its budget equally, and each has a rank and its ties.")
def every_finalist_is_ranked(h: History) -> Findings:
    for _, listed, scores, _ in results(h):
        yield len({score["privacy"]["width"] for score in scores.values()}) == 1, f"the finalists have the widths {[s['privacy']['width'] for s in scores.values()]}"
        for tally, row in listed.items():
            near = [other.get("rank", 0) for other in listed.values() if "centred" in row and "centred" in other
                    and abs(row["centred"]["brier"] - other["centred"]["brier"]) < 2 * row["centred"]["deviation"]]
            first, last = row.get("tied", [row.get("rank", 0)] * 2)
            yield "rank" in row and all(first <= rank <= last for rank in [row["rank"], *near]), f"finalist {tally} is listed as {row}, and noise cannot tell it from the ranks {near}"


@promise("3400", "A centred round keeps the finalists that are not far worse, has one cohort, and stays within the budget. Each step is that of the records, with the noise that was paid for.")
def the_round_is_as_specified(h: History) -> Findings:
    for board, _, scores, steps in results(h):
        terms, cohort = h.challenges[board["challenge"]], {name for score in scores.values() for name in score["hospitals"]}
        yield steps and all(set(step["hospitals"]) == cohort for step in steps.values()), f"the first round covers {sorted(cohort)}, and the steps {[s['hospitals'] for s in steps.values()]}"
        yield share_spent(terms, list(scores.values())) <= 0.25, f"the first round cost {share_spent(terms, list(scores.values())):.4f} of the budget"
        def share(step: dict, sensitivity: float, rho: float = rho_of(terms["noise"]["epsilon"])) -> float:
            return sensitivity ** 2 / (2 * (len(step["hospitals"]) - 1) * step["sigma"] ** 2) / rho
        if lengths := steps.get("lengths"):
            yield lengths["finalists"] == kept(scores), f"the finalists {lengths['finalists']} were kept, and not {kept(scores)}"
            classes, loss = classes_and_losses(h, [scores[tally] for tally in lengths["finalists"]])
            z = (signed(lengths) - UNIT * np.bincount(classes, minlength=32)) / deviation(lengths)
            yield is_noise(z), f"the lengths are {z.round(1)} deviations from the clear"
            yield share(lengths, math.ceil(UNIT * math.sqrt(2))) <= 0.05, f"the lengths cost {share(lengths, UNIT * math.sqrt(2)):.4f} of the budget"
        if sums := steps.get("sums"):
            k, counts = len(sums["finalists"]), np.where(signed(lengths) < 2 * deviation(lengths), 0, signed(lengths)) / UNIT
            top, lost = next((top, lost) for top in range(32) if (lost := counts @ (1 - 0.5 ** halvings(top))) <= len(classes) / 20)
            yield (sums["finalists"], sums["top"]) == (lengths["finalists"], top) and abs(sums["weight"] - len(classes) + lost) <= 1, \
                f"the sums have the top class {sums['top']} and the weight {sums['weight']}, and not {top} and {len(classes) - lost:.1f}"
            noise = signed(sums) - (-(-loss >> halvings(sums["top"])[classes])).sum(1)
            yield is_noise(z := (noise - noise.mean()) / deviation(sums)), f"the sums are {z.round(1)} deviations from the clear"
            cost = share(sums, math.ceil(2 * math.sqrt(cuts(k)[sums["top"]] / k)) + math.ceil(2 * math.sqrt(k)))
            yield 0.6 <= cost <= 0.7, f"the sums cost {cost:.4f} of the budget"


def kept(scores: dict[int, dict]) -> list[int]:
    totals = {tally: score["signed"]["sums"][0]["total"] for tally, score in scores.items() if score["inference_proved"]}
    score, (quartile, median) = next(iter(scores.values())), np.percentile(list(totals.values()), [25, 50])
    in_all = score["signed"]["sums"][0]["sigma"]
    margin = max(math.ceil(16 * in_all) / 4 + CUT_OFF * in_all / math.sqrt(len(score["hospitals"])) + score["withdrawals"]["per_hospital"] * STEPS, 6 * (median - quartile))
    return sorted(tally for tally, total in totals.items() if total <= median + margin)


@promise("3401", "Only one of the sums and the spare is sealed. The spare ranks all if a hospital lies after the first round, and is that of the records.")
def the_sums_or_the_spare(h: History) -> Findings:
    for board, _, scores, steps in results(h):
        due = [e["ranked_with"] for e in h.of["round is due"] if e["challenge"] == board["challenge"]]
        yield [kind for kind in steps if kind != "lengths"] == due == [board["centred_round"].get("ranked_with")], f"{due} was due, and there are {list(steps)}: {board['centred_round']}"
        if spare := steps.get("spare"):
            yield spare["finalists"] == sorted(scores), f"the spare is of {spare['finalists']}"
            noise = signed(spare) - classes_and_losses(h, [scores[tally] for tally in spare["finalists"]])[1].sum(1)
            yield is_noise(z := (noise - noise.mean()) / deviation(spare)), f"the spare is {z.round(1)} deviations from the clear"
            cost = len(scores) * STEPS ** 2 / (2 * (len(spare["hospitals"]) - 1) * spare["sigma"] ** 2) / rho_of(h.challenges[board["challenge"]]["noise"]["epsilon"])
            yield cost <= 0.7, f"the spare cost {cost:.4f} of the budget"


@promise("3402", "No fault changes a centred round's ranks or keeps it from ending, and nobody has a rank before that. Promise 9 shows that no figure is drawn again.")
def ranks_come_last_and_stay(h: History) -> Findings:
    for board, listed, _, steps in results(h):
        ended = max((step["published"] for step in steps.values()), default=math.inf)
        yield board["centred_round"]["ended"] and ended <= h.faults_over + 60, f"the round ended at {h.when(ended)}: {board['centred_round']}"
        for c in (c for c in h.calls if c.get("answer", {}).get("challenge") == board["challenge"] and "groups" in c["answer"]):
            shown = {h.scores[row["ref"]]["tally"]: row for group in c["answer"]["groups"] for row in group["scores"]}
            if c["answer"].get("centred_round", {}).get("ended") or c["command"] == "final wait":
                yield shown == listed and ended <= c["at"], f"{describe(h, c)}; it shows another ranking than the last, or before the last step"
            else:
                yield not any({"rank", "centred"} & row.keys() for row in shown.values()), f"{describe(h, c)}; it shows a rank or the figure for that before the round has ended"


@promise("3403", "Each step has a receipt, and the last gives the ranking, which is the specification's mean of both rounds.")
def the_ranking_follows_from_the_last_step(h: History) -> Findings:
    for _, listed, scores, steps in results(h):
        for last in (step for kind, step in steps.items() if kind != "lengths"):
            figures, score = {tally: score["metrics"]["brier"] for tally, score in scores.items()}, scores[last["finalists"][0]]
            x, y = np.array([figures[tally] for tally in last["finalists"]]), np.array(last["counts"]) / last["weight"] / STEPS
            first, second = score["signed"]["sums"][0]["sigma"] / score["records"], deviation(last) / last["weight"]
            w = 0 if last["kind"] == "spare" else second ** 2 / (first ** 2 + second ** 2)
            due = dict(zip(last["finalists"], x.mean() + w * (x - x.mean()) + (1 - w) * (y - y.mean())))
            shown = {tally: row["centred"]["brier"] for tally, row in listed.items() if "centred" in row}
            yield shown.keys() == due.keys() and all(abs(shown[tally] - due[tally]) < 0.05 * second / STEPS for tally in due), f"the board ranks by {shown}, and not {due}"
            order = [(figures | shown)[tally] for tally in sorted(listed, key=lambda tally: listed[tally].get("rank", 0))]
            yield order == sorted(order), f"the ranks are in the order {order}"
            proved = [{row["tally"]: row["brier"] for row in c["answer"].get("ranking", [])} for c in h.calls if c.get("step") == last["tally"] and "answer" in c]
            yield proved and all(shown.items() <= ranking.items() for ranking in proved), f"the last receipt gives {proved}, and the board {shown}"


@promise("3454", "A hospital's page of acceptance names the centred round, and its audit of a finalist passes with nothing kept.")
def hospitals_know_of_the_round(h: History) -> Findings:
    for e in h.of["page of acceptance"]:
        yield "centred round" in e["text"].lower(), f"the page says {e['text'][:300]!r}"


@promise("3300", "A receipt without proofs of inference is smaller and verifies, but not with the model.")
def lean_receipts(h: History) -> Findings:
    for e in h.of["lean receipt"]:
        yield e["size"] < e["whole"], f"it has {e['size']} bytes, and the whole one {e['whole']}"


def step_of(h: History, kind: str) -> dict:
    return next(e for e in h.of["step"] if e["kind"] == kind)


def rows_of(h: History) -> list[dict]:
    return list(next(results(h))[1].values())


@caught_by("2310", "sealed-final")
def a_finalist_is_scored_before_the_close(h: History) -> None:
    next(c for c in h.calls if any(references(c.get("answer"))))["at"] = h.start


@caught_by("2311", "sealed-final")
def a_team_is_told_that_another_model_counts(h: History) -> None:
    next(iter(h.last_statuses.values()))["final"]["counts"] += 1


@caught_by("2312", "sealed-final")
def a_finalist_has_no_rank(h: History) -> None:
    del rows_of(h)[-1]["rank"]


@caught_by("3400", "sealed-final")
def a_sum_is_not_that_of_the_records(h: History) -> None:
    step_of(h, "sums")["counts"][0] += 20 * round(deviation(step_of(h, "sums")))


@caught_by("3400", "sealed-final")
def the_lengths_have_no_noise(h: History) -> None:
    step = step_of(h, "lengths")
    classes, _ = classes_and_losses(h, [h.last_scores[tally] for tally in step["finalists"]])
    step["counts"] = list(step["counts"] - signed(step) + UNIT * np.bincount(classes, minlength=32))


@caught_by("3400", "sealed-final")
def the_sums_have_another_top_class(h: History) -> None:
    step_of(h, "sums")["top"] -= 1


@caught_by("3400", "sealed-final")
def a_step_lacks_a_hospital(h: History) -> None:
    step_of(h, "sums")["hospitals"].pop()


@caught_by("3401", "sealed-final")
def the_spare_is_sealed_too(h: History) -> list[dict]:
    return [step_of(h, "sums") | {"kind": "spare"}]


@caught_by("3401", "sealed-final-with-a-liar")
def the_spare_is_not_of_the_records(h: History) -> None:
    step_of(h, "spare")["counts"].reverse()


@caught_by("3402", "sealed-final")
def a_rank_is_shown_early(h: History) -> None:
    next(c for c in h.calls if c["command"] == "leaderboard" and any(references(c.get("answer"))))["answer"]["groups"][0]["scores"][0]["rank"] = 9


@caught_by("3402", "sealed-final")
def a_rank_changes(h: History) -> None:
    next(c for c in h.calls if c["command"] == "final wait")["answer"]["groups"][0]["scores"][0]["rank"] += 1


@caught_by("3403", "sealed-final")
def the_first_round_ranks_alone(h: History) -> None:
    for row in (row for row in rows_of(h) if "centred" in row):
        row["centred"]["brier"] = h.scores[row["ref"]]["metrics"]["brier"]


@caught_by("3454", "sealed-final")
def the_page_is_silent(h: History) -> None:
    h.of["page of acceptance"][0]["text"] = "a sealed final"


@caught_by("3300", "sealed-final")
def a_lean_receipt_is_whole(h: History) -> None:
    h.of["lean receipt"][0]["size"] = h.of["lean receipt"][0]["whole"]
