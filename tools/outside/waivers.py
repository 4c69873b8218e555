"""A scenario in which teams waive their bins, and the judge's check of such scores, which `--force` can cause in any scenario."""
import random

from consortium import Consortium, each
from history import History
from promises import NEED_BINS, Findings, promise, single_scores, waived, whose
from scenarios import SHARP_NOISE, Clients, churn, scenario
from selftest import caught_by


@scenario
def waived_bins(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Two challenges have no sample. Two teams bring bins, and two send their models with --force and none, while nodes fail."""
    c.found(hospitals=6, teams=4)
    for name, noise in [("noisy", SHARP_NOISE), ("exact", None)]:
        c.admit(name, noise=noise, proof_sample=None, images=True, subgroups=not noise)
    c.open()
    clients.start_reading()
    def submit(team: str) -> None:
        for name in [*c.challenges] * 2:
            clients.submit(team, name, clients.new_model(name, changes=lambda _: {"own_bins": team in c.teams[:2]}))
    clients.in_background(each, submit, c.teams)
    churn(c, rng, 15, members=[0, 1], hospitals=[0, 1], longest=3)


@promise("111")
def no_figure_rests_on_waived_bins(h: History) -> Findings:
    for score in single_scores(h):
        warnings = [c.get("without_bins", False) for c in h.submits if (c["team"], c["challenge"], c["model"]) == whose(score)]
        if not score.get("bins", {}).get("unfitted"):
            if "bins" in score and warnings:
                yield not all(warnings), f"tally {score['tally']} was sent without bins, and does not say so"
            continue
        yield waived(h, score), f"tally {score['tally']} has no bins, though it had some or a sample, or its team was not warned"
        for shown in (part["metrics"] for part in [score, *(score.get("subgroups") or [])]):
            yield all(shown.get(figure) is None and figure not in shown.get("enclosures", {}) and shown.get("left_out", {}).get(figure) for figure in NEED_BINS), \
                f"tally {score['tally']} has no bins, and shows {shown}"
    for board in (board["answer"] for board in h.last_boards if board["answer"]["rank_by"] in NEED_BINS):
        for listed in (listed for group in board["groups"] for listed in group["scores"] if waived(h, h.scores[listed["ref"]])):
            yield "rank" not in listed and listed.get("not_ranked"), f"tally {h.scores[listed['ref']]['tally']} has no bins, and is listed as {listed}"


def an_exact_score(h: History, without_bins: bool) -> dict:
    return next(s for s in h.last_scores.values() if s["challenge"] == "exact" and waived(h, s) == without_bins)


@caught_by("111", "waived-bins")
def bins_are_waived_unasked(h: History) -> None:
    for call in h.submits:
        call.pop("without_bins", None)


@caught_by("111", "waived-bins")
def a_figure_rests_on_placeholders(h: History) -> None:
    an_exact_score(h, without_bins=True)["metrics"]["auroc"] = 0.5


@caught_by("111", "waived-bins")
def placeholders_pass_for_bins(h: History) -> None:
    del next(s for s in h.scores.values() if s["challenge"] == "noisy" and waived(h, s))["bins"]["unfitted"]


@caught_by("111", "waived-bins")
def a_score_without_bins_has_a_rank(h: History) -> None:
    listed = (listed for board in h.last_boards for group in board["answer"]["groups"] for listed in group["scores"])
    next(one for one in listed if waived(h, h.scores[one["ref"]]))["rank"] = 1


@caught_by("61", "waived-bins")
def a_score_with_bins_has_no_auroc(h: History) -> None:
    an_exact_score(h, without_bins=False)["metrics"]["auroc"] = None


@caught_by("61", "waived-bins")
def a_score_without_bins_has_a_wrong_accuracy(h: History) -> None:
    an_exact_score(h, without_bins=True)["metrics"]["accuracy"] += 0.01


@caught_by("61", "waived-bins")
def bins_are_waived_though_there_is_a_sample(h: History) -> None:
    h.challenges["exact"]["images"] = False


@caught_by("61", "waived-bins")
def bins_that_a_team_brought_are_waived(h: History) -> None:
    h.models[an_exact_score(h, without_bins=True)["model_sha256"]]["own_bins"] = True
