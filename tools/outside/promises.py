"""The judge: a pure function from a history to findings. The numbers are those of docs/promises.md.

Each check yields (whether the promise held, what was seen) for every occasion on which it could have been broken."""
import bisect
import collections
import itertools
import math
from collections.abc import Iterable

import numpy as np

import jobs
import models
import targets
from history import History, references, seconds

Finding = collections.namedtuple("Finding", "promise held detail")
Findings = Iterable[tuple[object, str]]
TITLES, CHECKS = {}, []
QUOTA = 20
STALL = 30  # seconds for which work may wait with nothing done, while a quorum and every hospital are up
RETURN_WAIT = 50  # seconds for which a score that would be narrow waits for a hospital that has just gone
GONE = 6 * 3600  # seconds of absence, which are the default patience, after which a hospital is gone
TWO_TURNS = 10  # seconds; members take one report in 5 s from a hospital that has sent many false ones
LOSSES = {"mae", "clipped_mae", "brier", "log_loss", "cost"}  # of which less is better
NEED_BINS = {"auroc", "average_precision", "brier"}
UNKNOWN = {"unreachable", "hung", "crashed"}  # outcomes of a call that are no refusal


def promise(name, title=None):
    """A further check of a promise needs no title."""
    def register(function):
        TITLES[name] = title or TITLES[name]
        CHECKS.append((name, function))
        return function
    return register


def check(events, only=None):
    h = History(events)
    findings = [Finding(name, bool(held), detail) for name, function in CHECKS if only in (None, name) for held, detail in function(h)]
    return findings + list(expectations(h))


def summary(events):
    h = History(events)
    lies = sum(c.get("answer", {}).get("lie_count", 0) for c in h.closing("consortium"))
    return (f"{len(h.last_statuses)} saved, {len(h.last_scores)} scores, {len(h.faults)} faults, {lies} lies, "
            f"longest stall {max((gap for gap, _, _ in stalls(h)), default=0):.0f} s")


def expectations(h):
    """What a scenario said must happen to one call."""
    for c in h.calls:
        if "expect" in c and c.get("reason") not in UNKNOWN:
            outcome = c["reason"] or "an error with no reason" if "error" in c else None
            yield Finding(c["expect"]["promise"], outcome in c["expect"]["reasons"], f"{describe(h, c)}; expected one of {c['expect']['reasons']}")
        elif "expect" in c and None not in c["expect"]["reasons"] and any(within(period, c) for period in h.working_periods()):
            yield Finding(c["expect"]["promise"], False, f"{describe(h, c)}; with a quorum up throughout, expected one of {c['expect']['reasons']}")
        if "must_fail" in c:
            yield Finding(c["must_fail"], "error" in c, describe(h, c))
        if "must_work" in c:
            yield Finding(c["must_work"], "answer" in c, describe(h, c))
        if "must_be" in c:
            yield Finding(c["must_be"][0], c.get("reason") == c["must_be"][1], f"{c['words'][0]}: {describe(h, c)}; expected {c['must_be'][1]}")
        if "unscored" in c:
            yield Finding(c["unscored"], c.get("answer", {}).get("stage") == "collecting", f"{describe(h, c)}; it is {c.get('answer', {}).get('stage')}")
        if "deadline" in c:
            name, limit = c["deadline"]
            score = h.last_scores.get(c.get("answer", {}).get("tally"))
            took = h.published(score) - c["sent"] if score else math.inf
            yield Finding(name, took <= limit, f"{describe(h, c)}; its score took {took:.0f} s")


def describe(h, c):
    outcome = f"{c['reason']}: {c['error'][:200]}" if "error" in c else f"tally {c['answer']['tally']}" if "tally" in c["answer"] else "ok"
    return f"{c['command']} {c.get('team') or c.get('member') or ''} from {h.when(c['sent'])} to {h.when(c['at'])}: {outcome}"


def within(period, event):
    return period[0] <= event["sent"] and event["at"] <= period[1]


def first_sent(h):
    """When each team first sent each model to each challenge."""
    return {(c["team"], c["challenge"], c["model"]): c["sent"] for c in sorted(h.submits, key=lambda c: -c["sent"])}


def whose(status):
    return status["team"], status["challenge"], status["model_sha256"]


def is_first(score):
    return not score["final"] and not score.get("rescores")


def is_entered(h: History, status: dict) -> bool:
    """Whether a submission is rightly saved only for a final, since its challenge has no leaderboard. Promise 65 gives its team a finalist."""
    return status["stage"] == "entered" and h.challenges[status["challenge"]].get("sealed", False)


def is_pair(h, shown):
    return "against" in h.models.get(shown["model_sha256"], {})


def single_scores(h):
    """All but pairs, which have no tables, and which comparisons.py judges."""
    return [score for score in h.scores.values() if not is_pair(h, score)]


def revoked(h):
    return {e["node"] for e in h.of["revoked"]}


def set_aside(h):
    """The tallies whose setting aside f+1 members approved, or may have."""
    approvers = collections.defaultdict(set)
    for c in h.calls:
        if c["command"] == "set-aside" and ("answer" in c or c["reason"] in UNKNOWN):
            approvers[c["tally"]].add(c["member"])
    return {tally for tally, members in approvers.items() if len(members) > h.setup["f"]}


def closing_time(h, challenge):
    times = [h.challenges[challenge]["closes"]] + [e.get("closes") for e in h.of["amended"] if e["challenge"] == challenge]
    return max(filter(None, times), default=math.inf)


def withdrawals_in(h, score):
    """The withdrawals of patients that a score must leave out, and those that it may, since their hospital's report may have left before them."""
    ours = [e for e in h.of["withdrew"] if (e["challenge"], e["final"]) == (score["challenge"], score["final"]) and e["node"] in score["hospitals"]]
    if not ours:
        return [], []
    asked = max(first_sent(h)[whose(score)], closing_time(h, score["challenge"]) if score["final"] else 0)
    shown = min(c["at"] for c, s in h.sightings if s["tally"] == score["tally"])
    def in_time(e):
        queued = score["tally"] in e["queued"] and h.published(score) > e["at"]  # the hospital was cut off until then, so an earlier score's report had left
        return e["at"] <= asked or queued or any(f["node"] == e["node"] and f["surely_from"] <= asked and e["at"] <= f["surely_until"] for f in h.faults)
    return [e for e in ours if in_time(e)], [e for e in ours if not in_time(e) and e["began"] < shown]


def distance_from_the_clear(h, score, without):
    records = cohort_columns(h, score, ["x", "y"], without=without)
    return np.abs(score["signed"]["matrix"] - models.matrix(h.models[score["model_sha256"]], *records.values())).max()


def left_out(h, score):
    """The withdrawals that a score must leave out, and of those that it may, the ones that fit it best."""
    if score["tally"] not in h.left_out:
        must, may = withdrawals_in(h, score)
        choices = [[*must, *some] for count in range(len(may) + 1) for some in itertools.combinations(may, count)]
        h.left_out[score["tally"]] = min(choices, key=lambda choice: distance_from_the_clear(h, score, choice)) if may else must
    return h.left_out[score["tally"]]


def cohort_columns(h, score, columns, site=None, without=None):
    names = list(set(score["hospitals"]))
    tables = [h.panel(score)[name] for name in names]
    sites = np.concatenate([t["site"] for t in tables])
    keep = sites == site if site is not None else sites >= 0
    for e in left_out(h, score) if without is None else without:
        keep[sum(len(t["site"]) for t in tables[:names.index(e["node"])]) + np.array(e["rows"])] = False
    return {column: np.concatenate([t[column] for t in tables])[keep] for column in columns}


def cohort_records(h, score, site=None):
    return tuple(cohort_columns(h, score, ["x", "y"], site).values())


def predicts(h, score):
    return h.challenges[score["challenge"]].get("predicts")


def has_one_risk(score):
    return "bins" in score and len(score["matrix"]) == 2


def waived(h, score):
    """Whether a score's team brought no bins, its challenge has no sample to fit any on, and both the client and the score said so. waivers.py judges what such a score shows."""
    terms = h.challenges[score["challenge"]]
    had_neither = not h.models[score["model_sha256"]]["own_bins"] and (terms["images"] or terms["form"])
    was_warned = any(c.get("without_bins") and (c["team"], c["challenge"], c["model"]) == whose(score) for c in h.submits)
    return bool(had_neither and was_warned and score.get("bins", {}).get("unfitted"))


def target_tables(h, score, part, site=None):
    """For each of several targets: its name, its table as shown, the field that has its counts, and the least and most that those can be."""
    records = cohort_columns(h, score, ["x", "y", *targets.COLUMNS], site)
    for name, terms, table in zip(predicts(h, score), score["tables"], part["tables"], strict=True):
        yield name, table, "matrix" if name == "grade" else "histogram", *targets.tables(h.models[score["model_sha256"]], name, records, terms)


def counts_are_exact(h, score, part, site=None):
    if predicts(h, score):
        return all((least.cumsum(1) <= np.cumsum(table[field], 1)).all() and (np.cumsum(table[field], 1) <= most.cumsum(1)).all() and part["records"] == least.sum()
                   for _, table, field, least, most in target_tables(h, score, part, site))
    model, (x, y) = h.models[score["model_sha256"]], cohort_records(h, score, site)
    if part["records"] != len(y) or part["matrix"] != models.matrix(model, x, y).tolist():
        return False
    if not has_one_risk(score):
        return True
    least, most = (counts.cumsum(1) for counts in models.histograms(model, x, y, score["bins"]["edges"], score["bins"].get("cuts")))
    shown = np.array(part["histogram"]).cumsum(1)
    return (least <= shown).all() and (shown <= most).all()


def noisy_scores(h):
    """Each score that should have noise, with its true counts, its noise, and how many records lie on an edge."""
    for score in single_scores(h):
        if h.challenges[score["challenge"]]["noise"] and predicts(h, score):
            for _, table, field, true, other in target_tables(h, score, score):
                yield score, true.ravel(), (table["signed"][field] - true).ravel(), np.abs(true - other).sum()
        elif h.challenges[score["challenge"]]["noise"] and "signed" in score:
            model, (x, y) = h.models[score["model_sha256"]], cohort_records(h, score)
            if has_one_risk(score):
                true, other = models.histograms(model, x, y, score["bins"]["edges"], score["bins"].get("cuts"))
                yield score, true.ravel(), (score["signed"]["histogram"] - true).ravel(), np.abs(true - other).sum()
            else:
                true = models.matrix(model, x, y)
                yield score, true.ravel(), (score["signed"]["matrix"] - true).ravel(), 0


def most_noise(score):
    """The most that noise can add to a count. A study's is counted in 1,024ths of a record, and rounded."""
    widths = score["privacy"]["width"] * len(score["hospitals"])
    return 14 * widths / 1024 + 0.5 if score["privacy"].get("study") else 4 * widths


def aimers(h, score):
    """The hospitals in a score that aim their noise. They do so from the opening until all is published."""
    return {e["node"] for e in h.of["lie"] if e["how"] == "skew"} & set(score["hospitals"])


def spread(h, score):
    """The standard deviation of a score's noise: the stated one, but that each hospital which aims its own is four widths from the middle."""
    sigma, width = score["privacy"]["sigma"], score["privacy"]["width"]
    return math.sqrt(sigma ** 2 + len(aimers(h, score)) * (16 * width ** 2 - 4 * width * (width + 1) / 3))


def stalls(h):
    """For each time that work waited in a working period: the longest wait with nothing done, and when that began."""
    aside, periods = set_aside(h), h.working_periods()
    published = sorted(h.published(s) for s in h.last_scores.values())
    saved = sorted(c["at"] for c in h.confirmed)
    end = max(c["at"] for c in h.calls if not c.get("closing"))
    saving = sorted(saved + published) if h.of["overload"] else saved  # a full queue takes more only as it empties
    waits = [("saved", c["sent"], c["at"], saving) for c in h.submits if "answer" in c or c["reason"] in UNKNOWN]
    for c in h.confirmed:
        score = h.last_scores.get(c["answer"]["tally"])
        if is_entered(h, c["answer"]):  # so it waits only from the close, and for its team's finalist
            score = next((s for s in h.last_scores.values() if (s["team"], s["challenge"]) == (c["team"], c["challenge"])), None)
            waits.append(("published", closing_time(h, c["challenge"]), h.published(score) if score else end, published))
        elif c["answer"]["tally"] not in aside and h.last_boards:
            waits.append(("published", c["at"], h.published(score) if score else end, published))
    for (what, a, b, done), (start, stop) in itertools.product(waits, periods):
        a, b = max(a, start), min(b, stop)
        if a < b:
            times = [a, *done[bisect.bisect(done, a):bisect.bisect(done, b)], b]
            gap, began = max((later - earlier, earlier) for earlier, later in zip(times, times[1:]))
            yield gap, began, f"nothing was {what} for {gap:.0f} s from {h.when(began)}, with a quorum and all hospitals up"


# The requirements

@promise("1", "A submission is saved only once 2f+1 members have committed it.")
def saved_by_a_quorum(h):
    sent = first_sent(h)
    for start, end in h.outages():
        early = [c for c in h.confirmed if start <= sent[c["team"], c["challenge"], c["model"]] and c["at"] <= end]
        yield not early, f"with no quorum up: {[describe(h, c) for c in early]}"
    for read in h.reads:
        yield read["signers"] >= min(era.quorum for era in h.eras_in(read["sent"], read["at"])), f"{read['member']} gave a state with {read['signers']} signers"
    for e in h.of["receipt"]:
        yield is_a_quorum(h, e["certifiers"], e["at"]), f"the receipt of tally {e['tally']} has the signatures of {e['certifiers']}"


@promise("2", "A saved submission is never lost.")
def never_lost(h):
    for c in h.confirmed:
        last = h.last_statuses.get(c["answer"]["submission"], {})
        same = all(last.get(k) == c["answer"][k] for k in ("tally", "team", "challenge", "model_sha256", "saved", "saved_height"))
        if any("answer" in s and s["team"] == c["team"] for s in h.closing("team status")):  # no answer at all is promise 7's
            yield same, f"{describe(h, c)}; in the end its team is shown {last or 'nothing'}"


@promise("3", "All members show the same order.")
def one_order(h):
    states, boards = {}, {}
    for read in sorted(h.reads, key=lambda r: -len(r["rows"])):
        yield states.setdefault(read["height"], read["state"]) == read["state"], f"{read['member']} gave another state at height {read['height']}"
        rows = boards.setdefault(read["challenge"], read["rows"])
        yield rows[:len(read["rows"])] == read["rows"], f"{read['member']} gave other rows at height {read['height']}"
    numbers = {}
    for shown in [c["answer"] for c in h.confirmed] + list(h.scores.values()):
        yield numbers.setdefault(shown["tally"], shown["submission"]) == shown["submission"], f"two submissions have the number {shown['tally']}"
    digests = {e["member"]: e["digest"][:8] for e in h.of["blocks"] if e["given"] == e["wanted"]}
    yield len(set(digests.values())) <= 1, f"the members' blocks differ: {digests}"


@promise("4", "A score is exactly the sum over the hospitals that it names.")
def exactly_the_sum(h):
    for score in single_scores(h):
        if not h.challenges[score["challenge"]]["noise"]:
            yield counts_are_exact(h, score, score), f"tally {score['tally']} ({h.models[score['model_sha256']]['kind']}) differs from the clear"
    along, length = 0, 0
    for score, true, noise, doubtful in noisy_scores(h):
        bound = most_noise(score) + doubtful
        enrolled = true.sum() + sum(len(e["rows"]) for e in left_out(h, score))
        yield np.abs(noise).max() <= bound and score["records"] == enrolled, f"tally {score['tally']} is {np.abs(noise).max()} from the clear; noise can add {bound}"
        if not doubtful:
            along, length = along + noise @ true / spread(h, score), length + true @ true
    if length:
        yield abs(along) < 6 * math.sqrt(length), f"the noise follows the true counts, by {along / math.sqrt(length):.1f} standard deviations"


@promise("5", "Every score has a receipt whose proofs hold.")
def proofs_hold(h):
    for c in h.calls:
        if c.get("reason") == "bad_receipt" and c["command"] != "verify forged":
            yield False, describe(h, c)
        elif c["command"] in ("wait", "verify") and "score" in c.get("answer", {}) and not c.get("without_model"):
            score = h.scores[c["answer"]["score"]["ref"]]
            yield c["answer"]["inference_checked"] == score["inference_proved"], f"the proofs of inference of tally {score['tally']} were not checked"


@promise("6", "A score never covers fewer than K hospitals.")
def at_least_k(h):
    for score in h.scores.values():
        names = score["hospitals"]
        yield len(names) == len(set(names)) >= h.challenges[score["challenge"]]["min_hospitals"], f"tally {score['tally']} covers {names}"


@promise("306", "Without enough hospitals a score stays pending: none names a hospital that could not report.")
def no_absent_hospital_is_named(h):
    sent, shown = first_sent(h), {}
    for c, score in h.sightings:
        shown[score["tally"]] = min(c["at"], shown.get(score["tally"], math.inf))
    for fault, score in itertools.product(h.faults, h.scores.values()):
        if fault["node"] in h.setup["hospitals"] and fault["surely_from"] <= sent.get(whose(score), 0) and shown[score["tally"]] <= fault["surely_until"]:
            yield fault["node"] not in score["hospitals"], f"tally {score['tally']} names {fault['node']}, which was {fault['how']} throughout"


def has_no_safe_cohort(h, challenge):
    """Whether under K hospitals remain, or a score covers one that is gone among under 2K. Another sum would then differ from that one by under K."""
    terms = h.challenges[challenge]
    hospitals, k = set(terms["hospitals"]), terms["min_hospitals"]
    summed = {name for s in h.scores.values() if not s["final"] and h.first_on_its_records(s["challenge"]) == h.first_on_its_records(challenge) for name in s["hospitals"]}
    return len(hospitals - h.gone) < k or (len(hospitals) < 2 * k and bool(summed & hospitals & h.gone))


@promise("7", "Scores publish while t members are up: nothing stalls, and nothing is pending for ever.")
def scores_publish(h):
    for gap, _, detail in stalls(h):
        yield gap <= STALL, detail
    excused = 0
    for status in h.last_statuses.values():
        if status["stage"] == "collecting" and has_no_safe_cohort(h, status["challenge"]):
            excused += 1
            yield status.get("held"), f"tally {status['tally']} can have no cohort, and does not say why"
        elif status["stage"] != "set aside" and not is_entered(h, status):
            yield status["stage"] == "published", f"tally {status['tally']} is left {status['stage']}: {status.get('held') or status.get('waits_for')}"
    for c in h.closing("team status") + h.closing("leaderboard") + h.closing("consortium"):
        yield "answer" in c and c["answer"].get("pending", 0) <= excused, f"in the end, {c.get('answer', {}).get('pending')} pending; {describe(h, c)}"


@promise("8", "Without t members, scores wait and are never guessed.")
def never_guessed(h):
    sent = first_sent(h)
    for start, end in h.outages():
        guessed = [s["tally"] for c, s in h.sightings if start <= sent.get(whose(s), 0) and c["at"] <= end]
        yield not guessed, f"tallies {guessed} were scored while no quorum was up"


def only_adds(old, new):
    if isinstance(old, dict) and isinstance(new, dict):
        return all(key in new and only_adds(value, new[key]) for key, value in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(old) == len(new) and all(map(only_adds, old, new))
    return old == new


@promise("9", "A score, once shown, never changes or disappears.")
def never_changes(h):
    read_at_last = {(c["challenge"], c["final"]) for c in h.last_boards}
    by_an_older_program = {e["ref"] for e in h.of["score"] for upgrade in h.of["upgrade"] if e["at"] < upgrade["at"]}  # a newer one may show more of a score
    for ref, score in h.scores.items():
        last = h.last_scores.get(score["tally"])
        if (score["challenge"], score["final"]) in read_at_last:
            yield last == score or (ref in by_an_older_program and only_adds(score, last)), f"tally {score['tally']} " + (f"changed in {[k for k in score if score[k] != last.get(k)]}" if last else "is not on the last board")
    for board in (c for c in h.calls if c["command"] == "leaderboard" and "answer" in c):
        shown = {s["tally"] for c, s in h.sightings if c["at"] < board["sent"] and (s["challenge"], s["final"]) == (board["challenge"], board["final"])}
        missing = shown - {h.scores[ref]["tally"] for ref in references(board["answer"])}
        yield not missing, f"the board at {h.when(board['sent'])} lacks tallies {sorted(missing)}, which had been shown"


@promise("10", "A team has 20 submissions a day, and no more; a refusal for that is true.")
def quota(h):
    days = collections.defaultdict(dict)
    for status in [c["answer"] for c in h.confirmed] + list(h.last_statuses.values()) + list(filter(is_first, h.scores.values())):
        days[status["team"], status["saved"][:10]][status["submission"]] = seconds(status["saved"])
    for (team, day), saved in days.items():
        yield len(saved) <= QUOTA, f"{team} had {len(saved)} saved on {day}"
    for c in h.submits:
        if c.get("reason") == "quota":
            used = max((sum(t <= c["at"] for t in saved.values()) for (team, _), saved in days.items() if team == c["team"]), default=0)
            yield used >= QUOTA, f"{describe(h, c)}; it had used {used}"
    for c in h.closing("team status"):
        if "answer" in c:
            resets = seconds(c["answer"]["quota_resets"])
            used = sum(t >= resets - 86400 for (team, _), saved in days.items() if team == c["team"] for t in saved.values())
            yield c["answer"]["quota_left"] == (0 if c["team"] in revoked(h) else QUOTA - used), f"{c['team']} has {used} saved, and is told that {c['answer']['quota_left']} are left"


@promise("11", "No record and no hospital's result is found in plaintext outside it.")
def no_plaintext(h):
    return nothing_is_found(h, "members", "teams", "hospitals")


def nothing_is_found(h, *among):
    for search in (e for e in h.of["search"] if e["among"] in among):
        yield not search["found"], f"found {search['found'][:5]}"


@promise("307", "No hospital's folder holds another's records or results. Promise 328 shows that it is told only its own.")
def nothing_of_another_hospital(h):
    yield from nothing_is_found(h, "hospitals")
    for search in (e for e in h.of["search"] if e["among"] == "hospitals"):
        yield search["at_home"], "the search does not even find hospitals' own records, so it shows nothing"


@promise("308", "A slow or paused member freezes nothing.")
def no_member_freezes_scores(h):
    for gap, began, detail in stalls(h):
        if any(f["how"] == "paused" and f["node"] in h.members and f["surely_from"] <= began + gap / 2 <= f["surely_until"] for f in h.faults):
            yield gap <= STALL, detail


@promise("12", "Dropouts expose no hospital: no combination of sums covers fewer than K.")
def no_subtraction(h):
    panels = collections.defaultdict(set)
    for score in h.scores.values():
        panels[score["challenge"], score["final"]].add(frozenset(score["hospitals"]))
    return exposures(h, panels | training_cohorts(h))


def exposures(h, panels):
    names = h.setup["hospitals"]
    for (challenge, _), cohorts in panels.items():
        sums = np.array([[name in cohort for name in names] for cohort in cohorts], float)
        rank = np.linalg.matrix_rank(sums)
        # A combination lies within a set of hospitals exactly if the sums lose rank without those.
        # Of K or more that are always together, one is left without any K − 1, so those need not be tried.
        k = h.challenges[challenge]["min_hospitals"]
        rare = [i for i in range(len(names)) if (sums.T == sums[:, i]).all(1).sum() < k]
        exposed = [[names[i] for i in few] for few in itertools.combinations(rare, min(len(rare), k - 1))
                   if np.linalg.matrix_rank(np.delete(sums, few, 1)) < rank]
        yield not exposed, f"the {len(cohorts)} cohorts of {challenge} combine to a sum within {exposed[:1]}"


def training_sets(h, challenge):
    return {hospital: table for (*at, hospital), table in h.records.items() if at == [challenge, "training"]}


def training_cohorts(h):
    panels = collections.defaultdict(set)
    for job in h.of["job"]:
        for summed in job.get("sums") or []:
            panels[job["challenge"], "training"].add(frozenset(summed["hospitals"]))
    return panels


def is_a_quorum(h, names, since):
    return any(set(names) <= set(era.members) and len(set(names)) >= era.quorum for era in h.eras_in(since))


@promise("27", "Each score is decrypted with the signed shares of t members, and any t will do.")
def t_shares(h):
    for e in h.of["receipt"]:
        saved = seconds(h.last_scores[e["tally"]]["saved"]) if e["tally"] in h.last_scores else h.start
        yield is_a_quorum(h, e["sharers"], saved), f"tally {e['tally']} was decrypted by {e['sharers']}"


@promise("26", "A training job ends through faults, with the model that the records give.")
def training(h):
    for job in h.of["job"]:
        if not job.get("stopped"):
            yield job["verified"] and job["rounds"] == job["terms"]["rounds"], f"a job ended after {job['rounds']} rounds: {job['error']}"
        if job["exact"] and job["risks"]:
            tables = training_sets(h, job["challenge"])
            if len(tables) < 2 * h.challenges[job["challenge"]]["min_hospitals"]:  # every round covers them all, whatever the receipt says
                job = {**job, "sums": [{"hospitals": list(tables), "sigma": 0}] * (job["terms"]["rounds"] + 1)}
            weights = jobs.replay(job, tables)[0]
            gap = np.abs(1 / (1 + np.exp(-np.array(job["probe"]) / job["terms"]["scale"] @ weights[:-1] - weights[-1])) - job["risks"]).max()
            yield gap < 0.002, f"the trained model's risks are up to {gap:.4f} from those of one trained in the clear"
        elif job["risks"]:
            yield 0 < job["epsilon"] <= 2, f"a job of epsilon 2 states {job['epsilon']}"


@promise("310", "Nothing that teams are given, or can ask the ledger for, holds a test record.")
def teams_see_no_record(h):
    return nothing_is_found(h, "teams")


@promise("311", "Each hospital in a score has committed to its whole set, once and for all, and has signed a report with a proof.")
def commitments(h):
    first = {}
    for e in (e for e in h.of["receipt"] if e["tally"] in h.last_scores):
        score = h.last_scores[e["tally"]]
        yield collections.Counter(e["reporters"]) == collections.Counter(score["hospitals"]), f"tally {e['tally']} names {score['hospitals']}, and has reports of {e['reporters']}"
        for name, its in e["enrolled"].items():
            yield (len(its["commitment"]) >= 64 and its["records"] == len(h.panel(score)[name]["y"])
                   and first.setdefault((score["challenge"], score["final"], name), its) == its), f"in tally {e['tally']}, {name} has enrolled {its}"


# The documents

@promise("15", "An answer never goes back in time.")
def never_back_in_time(h):
    answers = h.reads + [{**c, "height": c["answer"]["height"], "member": c["command"]} for c in h.calls
                         if c["command"] in ("leaderboard", "consortium") and "answer" in c]
    seen = sorted([(a["at"], a["height"]) for a in answers] + [(c["at"], c["answer"]["saved_height"]) for c in h.confirmed], reverse=True)
    greatest = 0
    for answer in sorted(answers, key=lambda a: a["sent"]):
        while seen and seen[-1][0] < answer["sent"]:
            greatest = max(greatest, seen.pop()[1])
        yield answer["height"] >= greatest, f"{answer['member']} answered from height {answer['height']} at {h.when(answer['sent'])}, after {greatest} had been seen"


@promise("312", "A member that cannot reach a quorum answers no read.")
def no_answer_without_a_quorum(h):
    for period in h.outages():
        answered = [f"{r['member']} at {h.when(r['sent'])}" for r in h.reads if within(period, r)]
        yield not answered, f"with no quorum up, answers came from {answered[:3]}"
    for fault in h.faults:
        if fault["how"] == "cut_off" and fault["node"] in h.members:
            answered = [h.when(r["sent"]) for r in h.reads if r["member"] == fault["node"] and within((fault["surely_from"], fault["surely_until"]), r)]
            yield not answered, f"{fault['node']} was cut off, and answered at {answered[:3]}"


def time_for_queue(h: History) -> float:
    """A minute, or for more than 100 scores and than any minute has had, the queue at the last fault's end over the spare capacity."""
    waits = {tally: (c["sent"], h.published(h.last_scores[tally])) for c in reversed(h.confirmed) if (tally := c["answer"]["tally"]) in h.last_scores}.values()
    scored = sorted(done for _, done in waits)
    most = max((bisect.bisect_left(scored, at + 60) - first for first, at in enumerate(scored)), default=0)
    queue, arrivals = sum(sent <= h.faults_over < done for sent, done in waits), sum(h.faults_over < sent < h.faults_over + 60 for sent, _ in waits)
    return 60 if queue <= max(most, 100) else 60 * queue / max(0.7 * most - arrivals, most / 2)


@promise("20", "Nothing is pending 60 s after the last fault, or for longer than a long queue takes at the spare capacity.")
def soon_after_the_faults(h):
    allowed = time_for_queue(h)
    for c in h.confirmed:
        score = h.last_scores.get(c["answer"]["tally"])
        if score:
            late = h.published(score) - h.faults_over
            yield late <= allowed, f"tally {score['tally']} was published {late:.0f} s after the last fault, with a queue for at most {allowed:.0f} s"


@promise("22", "No process ends by itself, but for a clean stop on a full disk or after retiring.")
def no_crash(h):
    yield True, "the nodes ran"
    for e in h.of["exit"]:
        yield e["may_exit"] and e["status"] in (0, 1), f"{e['node']} ended at {h.when(e['at'])} with status {e['status']}: {e['last_words'][-300:]!r}"
    for c in h.calls:
        if c.get("reason") == "crashed":
            yield False, describe(h, c)


@promise("313", "A command keeps to its timeout, a wait ends with its score, and a node stops when told.")
def no_hang(h):
    published = {s["submission"] for s in h.last_scores.values()}
    for c in h.calls:
        if c["command"] != "wait":
            yield c.get("reason") != "hung", describe(h, c)
        elif c["submission"] in published:
            gave_up_in_an_outage = c.get("reason") == "unreachable" and not any(a <= c["at"] - STALL and c["at"] <= b for a, b in h.working_periods())
            yield "answer" in c or gave_up_in_an_outage, describe(h, c)
    for e in h.of["hang"]:
        yield False, e["what"]


@promise("19", "Every node recovers: it is ready, and each member is whole and serves every block and receipt.")
def recovery(h):
    for e in h.of["recovery"]:
        yield e["whole"] and e["took"] <= max(60, e.get("bytes", 0) / (0.7 * 125e6)), f"{e['node']} was {'whole' if e['whole'] else 'not whole'} after {e['took']:.0f} s: {e['says']}"
    for e in h.of["health"]:
        yield e["status"] == 200, f"in the end {e['node']} is not {e['aspect']}: {e['says']}"
    for e in h.of["blocks"]:
        yield e["given"] == e["wanted"] > 0, f"{e['member']} gave {e['given']} of {e['wanted']} blocks"
    for c in h.closing("receipt"):
        yield "answer" in c, describe(h, c)


def lies_still_arriving(h):
    """Each false report that was refused only after its hospital's lie was lifted: the hospital, when the lie began, and when that was refused.
    It must be on a tally from before the lie's end, and the first refusal there since, for the hospital then makes that report anew."""
    for fault in (f for f in h.faults if f["how"] == "lying"):
        newest = max((c["answer"]["tally"] for c in h.confirmed if seconds(c["answer"]["saved"]) <= fault["ended"]), default=0)
        refused = {}
        for e in h.of["refused report"]:
            if e["node"] == fault["node"] and e["tally"] <= newest and fault["lifted"] < e["at"]:
                refused.setdefault(e["tally"], e["at"])
        yield from ((fault["node"], fault["began"], at) for at in refused.values())


@promise("14", "With no fault at any hospital, the cohort is everyone, whatever befalls the members. A healthy one is left out only beside a faulty one.")
def nobody_healthy_is_left_out(h):
    late = list(lies_still_arriving(h))
    for score in h.scores.values():
        start, end = seconds(score["saved"]) - 30, seconds(score["published"])
        faulty = {f["node"] for f in h.faults if f["began"] <= end + 5 and start <= f["ended"]} & set(h.panel(score))
        if not h.stay_out(score["challenge"]) and faulty <= set(score["hospitals"]):
            absent = h.everyone(score) - set(score["hospitals"])
            excused = {node for node, began, refused in late if node in absent and began <= end + 5 and seconds(score["saved"]) <= refused + TWO_TURNS}
            # An excused hospital may take its cell with it. Scores do not show the cells, but each has K hospitals, and one of 2K would be split.
            k = h.challenges[score["challenge"]]["min_hospitals"]
            yield absent == excused or k <= len(absent) < 2 * k * len(excused), f"tally {score['tally']}, published at {h.when(end)}, leaves out {sorted(absent)}"


TITLES["37"] = "An absent hospital costs one wait, and scores go on without it."


def beats(h, score, other, figure):
    """Whether a score surely ranks above another over the same cohort."""
    if score["inference_proved"] != other["inference_proved"]:
        return score["inference_proved"]
    ours, theirs = (s.get("rank_bound", s["metrics"].get(figure)) for s in (score, other))
    if figure in LOSSES:
        return None not in (ours, theirs) and ours < theirs - 1e-9
    has_a_rank = score["metrics"].get(figure) is not None and score["metrics"][figure] > best_by_luck(h, score, figure)
    return has_a_rank and (theirs is None or ours > theirs + 1e-9)


def start_of_epoch(h: History, again: dict) -> float:
    """The earliest that a revocation can have begun a second score's epoch, which is as its last approval was sent. With none, when that score began."""
    began = seconds(again["saved"])
    return max((c["sent"] for c in h.calls if c["command"] in ("revoke", "renounce") and c["words"][:3] != ["member", "revoke", "team"] and c["sent"] < began), default=began)


def led_its_team(h, again, earlier):
    """Whether, as a second score's epoch began, its model was its team's best over the widest cohort that it had had."""
    began = start_of_epoch(h, again) if any(revoked(h) & set(s["hospitals"]) for s in earlier) else seconds(again["saved"])
    figure = next(board["answer"]["rank_by"] for board in h.last_boards if board["challenge"] == again["challenge"])
    rivals = [s for s in h.last_scores.values() if (s["team"], s["challenge"], s["final"]) == (again["team"], again["challenge"], False)
              and whose(s) != whose(again) and not is_pair(h, s) and seconds(s["published"]) < began]
    if is_pair(h, again):
        return False
    widest = max(s["records"] for s in earlier)
    return any(not any(set(rival["hospitals"]) == set(s["hospitals"]) and beats(h, rival, s, figure) for rival in rivals) for s in earlier if s["records"] == widest)


@promise("110", "A second score is of an earlier submission, over a cohort that is new to it: the base of its time.")
def second_scores(h):
    cohorts = collections.Counter((whose(s), frozenset(s["hospitals"])) for s in h.last_scores.values() if not s["final"])
    narrower = collections.Counter()
    for score in (s for s in h.last_scores.values() if s.get("rescores")):
        earlier, cohort = h.last_scores.get(score["rescores"]), frozenset(score["hospitals"])
        name = f"tally {score['tally']} over {len(cohort)} hospitals scores {score['rescores']} again"
        gone = {f["node"] for f in h.faults if f["began"] + GONE <= min(f["ended"], seconds(score["published"]))}
        sound = earlier and not earlier["final"] and whose(earlier) == whose(score) and earlier.get("bins") == score.get("bins") and cohorts[whose(score), cohort] == 1
        sizes = {hospital: len(table["site"]) for hospital, table in h.panel(score).items()}
        tolerance = sum(sizes.values()) / 10 if len(sizes) > 50 else 0
        is_near = tolerance and sum(sizes[hospital] for hospital in h.everyone(score) - cohort) <= tolerance
        yield sound and (cohort >= h.everyone(score) or is_near or (revoked(h) | gone) & set(h.panel(score)) or h.stay_out(score["challenge"])), name
        before = [s for s in h.last_scores.values() if whose(s) == whose(score) and not s["final"] and s["tally"] < score["tally"]]
        was_partial = all(h.everyone(score) - revoked(h) - gone - set(s["hospitals"]) for s in before)
        was_partial |= any(seconds(s["published"]) >= start_of_epoch(h, score) for s in before if is_first(s) and revoked(h) & set(s["hospitals"]))  # it was sealed over the last base, and published on this one
        if sound and not was_partial and any(score["records"] < s["records"] for s in before):
            yield led_its_team(h, score, before), f"{name}, with fewer records, though its team had a better model"
            narrower[score["team"], score["challenge"], cohort] += 1
            wider = {frozenset(s["hospitals"]) for s in h.last_scores.values()
                     if not s["final"] and (s["team"], s["challenge"]) == (score["team"], score["challenge"]) and s["records"] > score["records"] and s["tally"] < score["tally"]}
            yield narrower[score["team"], score["challenge"], cohort] <= len(wider), f"{name}, with fewer records, which only a team's best in each group may have"


@promise("114", "Once hospitals are back or revoked, nothing stays ranked apart.")
def nothing_stays_apart(h):
    for board in (b for b in h.last_boards if not b["final"]):
        scores = [h.scores[ref] for ref in references(board["answer"]["groups"])]
        if not scores or (spare := spare_scores(h, board["challenge"])) < 2:
            continue
        newest = max(scores, key=lambda s: s["tally"])
        widest = set(newest["hospitals"]) if h.gone & h.everyone(newest) or h.stay_out(board["challenge"]) else h.everyone(newest)
        teams = {s["team"] for s in scores}
        on_the_base = set(references([group["scores"] for group in board["answer"]["groups"] if group.get("is_base") and board["answer"]["base"]["tolerance"]]))
        scores = [h.scores[ref] | {"hospitals": widest} if ref in on_the_base else h.scores[ref] for ref in references(board["answer"]["groups"])]
        invited = (h.challenges[board["challenge"]]["noise"] or {}).get("teams", 1)
        for team in sorted(teams.difference(revoked(h))):
            own = [s for s in scores if s["team"] == team]
            # Until the close, a team draws its first second score freely. More are held to a tenth of the fund, and leave a score for each team.
            drawn = sum(bool(s.get("rescores")) + max((len(widest) * 9 // 10 - 1) / (len(s["hospitals"]) - 1) - 1, 0)  # a narrow score costs more than its share
                        for s in h.last_scores.values() if (s["challenge"], s["team"], s["final"]) == (board["challenge"], team, False))
            is_free = drawn < 1 and not on_the_base  # with a tolerance, the fund first keeps enough for the result
            if not is_free and (spare < invited + 1 or drawn > spare / min(invited, 10)) and closing_time(h, board["challenge"]) > h.faults_over:
                yield not all(set(s["hospitals"]) < widest for s in own), f"even the best score of {team} is still ranked apart"
                continue
            for score in own:
                yield not set(score["hospitals"]) < widest, f"tally {score['tally']} is still ranked apart, over {len(score['hospitals'])} of {len(widest)} hospitals"


def spare_scores(h, challenge):
    noise = h.challenges[challenge]["noise"]
    if not noise:
        return math.inf
    promised = noise["teams"] * noise["scores_per_team"]
    spent = max(s["privacy"]["budget_spent"] for s in h.scores.values() if s["challenge"] == challenge and not s["final"])
    saved = sum(s["challenge"] == challenge for s in h.last_statuses.values())
    return (1 - spent / part_of_the_budget(noise)) * 1.05 * promised - (promised - saved)


def part_of_the_budget(noise):
    """All of it, unless challenges share their records."""
    return noise.get("takes", 1 - noise.get("leaves", 0))


@promise("82", "Every count has its noise, with no bias and the variance that was paid for.")
def noise_is_as_stated(h):
    for score in h.scores.values():
        privacy, noisy = score["privacy"], bool(h.challenges[score["challenge"]]["noise"])
        tables = score["comparison"]["tables"] if "comparison" in score and score["figures_version"] > 2 else [{}]
        variance = max(variance_of_agreements(h.challenges[score["challenge"]], score, table) for table in tables) + privacy.get("study", 0) / 12
        yield (privacy["kind"] == "noisy") == noisy and math.isclose(privacy["sigma"] ** 2, variance), f"tally {score['tally']} states {privacy}"
        yield math.isclose(privacy.get("allowed_sigma", privacy["sigma"]), allowed_sigma(score)), f"tally {score['tally']} allows for {privacy}"
    z = np.concatenate([[]] + [noise / spread(h, score) for score, _, noise, doubtful in noisy_scores(h) if not doubtful])
    if len(z) >= 200:
        yield abs(z.mean()) < 6 / math.sqrt(len(z)), f"the mean of {len(z)} draws of noise is {z.mean():.3f} standard deviations"
        yield abs((z * z).mean() - 1) < 6 * math.sqrt(2 / len(z)) + 0.02, f"{len(z)} draws of noise have {(z * z).mean():.2f} times the stated variance"


@promise("88", "Each score has a coin and noise of its own.")
def noise_is_fresh(h):
    owners = {}
    for score, _, noise, _ in noisy_scores(h):
        for what, key in [("coin", score["privacy"]["coin"]), ("noise", tuple(np.abs(noise)))][:len(noise)]:  # a table of one count can be alike by chance
            yield owners.setdefault(key, score["tally"]) == score["tally"], f"tallies {owners[key]} and {score['tally']} have the same {what}"


def rho_of(epsilon):
    alpha = 1 + np.logspace(-2, 4, 5000)
    return ((epsilon - np.log(1 - 1 / alpha) + np.log(1e-6 * alpha) / (alpha - 1)) / alpha).max()


def steps_of_a_pair(score):
    return 192 if score["privacy"].get("study") else 64


def variance_of_agreements(terms, score, table):
    """A table of two classes without a loss gives half of its cost to its sums, and so has the least width with twice the tally's variance."""
    def variance(width: int) -> float:
        return len(score["hospitals"]) * ((width / 1024) ** 2 if score["privacy"].get("study") else 4 * width * (width + 1) / 3)
    stated, times = score["privacy"].get("width", 0), 2 if len(table.get("agreement", [])) == 2 and not terms["has_loss"] else 1
    return next(variance(width) for width in range(stated, 2 * stated + 1) if variance(width) >= times * variance(stated))


def cost_of_a_pair(terms, score):
    """As protocol.md has it, a patient moves the sums of l losses by at most 2l in squared length, and in a grouping by 4l + 2."""
    cost = 0
    for grouping, part in enumerate([score, *score.get("subgroups", [])[:1]]):
        for table in part["comparison"]["tables"]:
            cost += 1 / variance_of_agreements(terms, score, table)
            if sums := table.get("sums"):
                cost += (len(sums) // 3 * (1 + grouping) + grouping) * (steps_of_a_pair(score) / min(total["sigma"] for total in sums)) ** 2
    return cost


def share_spent(terms, scores):
    """What some scores of one challenge cost, as a share of the whole budget of their records."""
    rho = rho_of(terms["noise"]["epsilon"])
    counts = (1 + terms["subgroups"]) * (max(1, len(terms.get("predicts", []))) + ("stay" in terms.get("predicts", [])))  # a number's sums cost a table
    def cost(score):
        cohort, variance, study = len(score["hospitals"]), score["privacy"]["sigma"] ** 2, score["privacy"].get("study", False)
        tables = [table for part in [score, *(score.get("subgroups") or [])] for table in part.get("tables") or [part] if table.get("kind") != "number"]
        of_losses = sum((10_000 / total["sigma"]) ** 2 / 2 for table in tables for total in table.get("signed", {}).get("sums", []))  # a patient can move each by all its steps
        of_all = cost_of_a_pair(terms, score) if "comparison" in score else counts * (1 if terms.get("predicts") else len(score.get("tables", [score]))) / (variance - study / 12) + of_losses
        return of_all * (1 if study else 1.02) * cohort / (cohort - 1)
    return sum(map(cost, scores)) / rho


@promise("85", "A privacy budget is never passed, nor a team's number of scores.")
def budget(h):
    for name, terms in h.challenges.items():
        if not terms["noise"]:
            continue
        for final in (False, True):
            scores = [s for s in h.last_scores.values() if (s["challenge"], s["final"]) == (name, final) and s["privacy"]["sigma"]]
            cost = share_spent(terms, scores)
            stated = max((s["privacy"]["budget_spent"] for s in scores), default=0)
            yield cost <= part_of_the_budget(terms["noise"]) and cost <= stated * 1.001, f"the scores of {name} cost {cost:.4f} of its budget, and state {stated:.4f}"
        saved = collections.Counter(s["team"] for s in h.last_statuses.values() if s["challenge"] == name and not is_entered(h, s))
        for team, count in saved.items():
            yield count <= terms["noise"]["scores_per_team"], f"{team} has {count} submissions to {name}"
        for c in h.submits:
            if c.get("reason") == "budget" and c["challenge"] == name:
                yield saved[c["team"]] >= terms["noise"]["scores_per_team"], f"{describe(h, c)}; it has {saved[c['team']]}"


@promise("23", "A score says that inference was proved exactly when that was due, and on as many records.")
def extent_of_proofs(h):
    for score in h.scores.values():
        sample, proof = h.challenges[score["challenge"]]["proof_sample"], score["proof"]
        enrolled = sum(len(t["y"]) for t in h.panel(score).values())
        due = "none" if not sample or h.challenges[score["challenge"]].get("external") or not models.can_be_proved(h.models[score["model_sha256"]]) else "exact" if score["final"] or enrolled <= sample else "sampled"
        enough = {"none": 0, "exact": score["records"], "sampled": score["records"] // math.ceil(enrolled / (sample or 1))}[due]
        yield (proof["extent"] == due and score["inference_proved"] == (due != "none") and proof["records"] >= enough
               and (proof["misreported_at_most"] == 0) == (due == "exact")), f"tally {score['tally']} states {proof}, and {due} was due"


def allowed_sigma(score):
    """The noise that a score's figures must allow for: from version 4 on, that with one hospital at the ends of its range."""
    sigma, study = score["privacy"]["sigma"], score["privacy"].get("study", False)
    if score.get("figures_version", 1) < 4 or not sigma:
        return sigma
    own = (sigma ** 2 - study / 12) / len(score["hospitals"])
    end = 14 * math.sqrt(own) if study else 2 * (math.sqrt(1 + 3 * own) - 1)
    return math.sqrt(sigma ** 2 - own + end ** 2)


def deviation_of(score, figure):
    """A rough standard deviation of the noise in an AUROC or a balanced accuracy, and of how many the smallest class is clear of 0."""
    counts, sigma = np.array(score["signed"]["histogram" if figure == "auroc" else "matrix"]), allowed_sigma(score)
    counts = counts - (counts.sum() - score["records"]) / counts.size  # as metrics.md has it, which takes the noise's mean off too
    rows = counts.sum(1, keepdims=True)
    if figure == "auroc":
        below = (counts.cumsum(1) - counts / 2) / rows
        slopes = (np.array([1 - below[1], below[0]]) - counts[1] @ below[0] / rows[1]) / rows
    else:
        slopes = (np.eye(len(counts)) - counts.diagonal()[:, None] / rows) / rows / len(counts)
    return sigma * np.linalg.norm(slopes - slopes.mean()), rows.min() / sigma / math.sqrt(counts.shape[1])


def best_by_luck(h, score, figure):
    """The most that noise could make of a model that ignores the patient. The documents say five standard deviations of at most 0.04.
    This estimate of one is rough, so it allows six, within that limit."""
    if is_pair(h, score):  # which never has a rank
        return math.inf
    if score["privacy"]["kind"] == "exact":
        return -math.inf
    if figure in LOSSES:  # whose baseline is not worked out
        return math.inf
    if predicts(h, score) and "tables" in score:  # nor is the noise in these, so only that limit is held
        return 0.5 + 5 * 0.04
    chance = 0.5 if figure == "auroc" else 1 / len(score["matrix"])
    return chance + min(6 * deviation_of(score, figure)[0], 5 * 0.04)


def is_swamped(score, figure):
    """Whether the counts have so much noise that metrics.md leaves a ranking figure out. As the estimate is rough, five sixths of the limit will do."""
    if figure not in LOSSES:
        deviation, clear_by = deviation_of(score, figure)
        return deviation > 0.04 * 5 / 6 or clear_by < 5
    (summed,) = [summed for table in score.get("tables", [score]) for summed in table["signed"].get("sums", [])]
    # The number of patients who remain has noise too, which at most doubles that of a mean.
    return summed["sigma"] * allowed_sigma(score) / score["privacy"]["sigma"] * (2 if "withdrawals" in score else 1) > summed["total"] / 10 - score["records"]


@promise("61", "Metrics follow from the counts, and a board ranks the scores on its base together and any other cohort by itself, best first.")
def metrics(h):
    for score in single_scores(h):
        tables = [t for t in score.get("tables", [score]) if t.get("kind") not in ("survival", "number", "region")] if predicts(h, score) else [score]
        for table in tables if score["privacy"]["kind"] == "exact" else []:
            counts = np.array(table["matrix"])
            wanted = {"accuracy": counts.trace() / counts.sum(), "balanced_accuracy": (counts.diagonal() / counts.sum(1)).mean()}
            if "histogram" in table and not waived(h, score):
                negative, positive = np.array(table["histogram"])
                wanted["auroc"] = positive @ (negative.cumsum() - negative / 2) / positive.sum() / negative.sum()
            yield all(table["metrics"].get(k) is not None and math.isclose(table["metrics"][k], v, abs_tol=1e-9) for k, v in wanted.items()), f"tally {score['tally']} should have {wanted}"
    for board in (b for b in h.last_boards if not h.challenges[b["challenge"]].get("sealed")):  # which is ranked as 3403 has it
        for group in board["answer"]["groups"]:
            scores = [h.scores[ref] for ref in references(group["scores"])]
            sign = -1 if board["answer"]["rank_by"] in LOSSES else 1
            figure = board["answer"]["rank_by"]
            figures = [s["metrics"].get(figure) for s in scores]
            for score in (s for s in scores if s["metrics"].get(figure) is None and not predicts(h, s) and not is_pair(h, s)):
                yield (figure in NEED_BINS and waived(h, score)) or (score["privacy"]["kind"] == "noisy" and is_swamped(score, figure)), \
                    f"tally {score['tally']} has no {figure}, and noise cannot account for that"
            values = [-math.inf if v is None else sign * v for v in figures]
            places = [("rank" in listed, value) for listed, value in zip(group["scores"], values)]  # those with no rank come last
            for score, (ranked, value) in zip(scores, places):
                if not ranked and value > -math.inf:
                    yield value <= best_by_luck(h, score, board["answer"]["rank_by"]), f"tally {score['tally']} has no rank, though noise cannot account for its {value:.3f}"
            bounds = collections.defaultdict(list)  # with noise these rank, but for scores of version 1, which have none and keep their own order
            for score, (ranked, value) in zip(scores, places):
                if value > -math.inf and score["privacy"]["kind"] == "noisy" and score.get("figures_version", 1) > 1:
                    bound = score.get("rank_bound", math.nan)
                    bounds[ranked, "by bound"].append(sign * bound)
                    yield sign * bound < value, f"tally {score['tally']} is ranked by {bound}, which is no worse than its figure"
                else:
                    bounds[ranked].append(value)
            orders = [[ranked for ranked, _ in places], *bounds.values()]
            yield all(order == sorted(order, reverse=True) for order in orders), f"a table of {board['challenge']} is out of order"


@promise("61")
def a_board_ranks_on_its_base(h):
    for board in h.last_boards:
        answer, base = board["answer"], board["answer"].get("base", {"hospitals": [], "records": 0, "tolerance": 0})
        for group in answer["groups"]:
            for listed in group["scores"]:
                score = h.scores[listed["ref"]]
                sizes, cohort = {name: len(table["site"]) for name, table in h.panel(score).items()}, set(score["hospitals"])
                gap = [sum(sizes.get(name, 0) for name in names) for names in (set(base["hospitals"]) - cohort, cohort - set(base["hospitals"]))]
                is_near = bool(base["hospitals"]) and sum(gap) <= base["tolerance"]
                stated = [listed.get("lacks_records", 0), listed.get("other_records", 0)]
                yield group.get("is_base", False) == is_near and (stated == gap if is_near else cohort == set(group["hospitals"])), f"tally {score['tally']} differs from the base by {gap}, and is in the wrong table or says {stated}"
                yield base["tolerance"] <= (base["records"] / 10 if len(sizes) > 50 else 0), f"{board['challenge']} has {len(sizes)} hospitals, and the base {base}"
        of_its_kind = [group.get("is_base", False) for group in answer["groups"] if group["inference_proved"] == answer["groups"][0]["inference_proved"]
                       and not all(is_pair(h, h.scores[ref]) for ref in references(group["scores"]))]
        yield not any(of_its_kind[1:]) and (board["final"] or not answer["groups"] or "base" in answer), f"{board['challenge']} does not put its base first"
        yield not (base.get("is_result") and base["tolerance"] and not answer["provisional"]), f"the result of {board['challenge']} is not on identical patients"


@promise("2420", "A status says whether a score is ranked, and if not, what it waits for.")
def a_status_says_whether_a_score_is_ranked(h):
    on_the_base = {h.scores[ref]["tally"] for board in h.last_boards for group in board["answer"]["groups"] if group.get("is_base") for ref in references(group["scores"])}
    for status in h.last_statuses.values():
        if status["stage"] == "published" and status["tally"] in h.last_scores and not h.last_scores[status["tally"]]["final"]:
            yield (status["standing"] == "ranked") == (status["tally"] in on_the_base) and (status["standing"] in ("ranked", "scored again") or status.get("unranked")), \
                f"tally {status['tally']} is said to be {status['standing']}: {status.get('unranked')}"


@promise("31", "A receipt verifies offline, and not with one bit changed.")
def receipts(h):
    for c in h.calls:
        if c["command"] in ("verify", "verify forged"):
            yield ("answer" in c) == (c["command"] == "verify"), describe(h, c)


@promise("32", "The audit passes an honest history.")
def audit(h):
    for c in h.closing("audit"):
        yield c.get("answer", {}).get("passed"), describe(h, c)


@promise("18", "No honest party goes on record as a liar.")
def no_false_accusation(h):
    twins = {e["node"] for e in h.of["twin"] if e["node"] in h.members} | {e["node"] for e in h.of["lie"]}
    for c in h.closing("consortium"):
        if "answer" in c:
            honest = [lie for lie in c["answer"]["lies"] if not twins & {v for v in lie.values() if isinstance(v, str)}]
            yield not honest, f"on record: {honest[:3]}"


@promise("16", "A refusal is true and changes nothing, and a bad model is refused.")
def refusals(h):
    kept = {whose(s): s for s in h.last_statuses.values()}
    for c in h.submits:
        if "error" in c and c["reason"] not in UNKNOWN:
            status = kept.get((c["team"], c["challenge"], c["model"]))
            yield "expect" in c, describe(h, c)
            yield not status, f"{describe(h, c)}; yet it is on the ledger, saved at {status and h.when(seconds(status['saved']))}"


@promise("17", "Only what an invited team sent is saved in its name.")
def only_what_was_sent(h):
    sent = first_sent(h)
    for shown in list(h.last_statuses.values()) + list(h.scores.values()):
        yield whose(shown) in sent, f"nobody sent tally {shown['tally']} of {shown['team']}"


@promise("314", "The same model, sent again, counts once.")
def counts_once(h):
    tallies = {}
    for shown in [c["answer"] for c in h.confirmed] + list(h.last_statuses.values()):
        yield tallies.setdefault(whose(shown), shown["tally"]) == shown["tally"], f"tallies {tallies[whose(shown)]} and {shown['tally']} are one model of one team"


def could_fetch_a_model(h, call):
    """Whether a call enrols a hospital for a final after a model was saved for its test set. By promise 66 the final has then closed for that one."""
    has_a_test_set = (call["challenge"], "test", call.get("enrols_for_the_final")) in h.records
    return has_a_test_set and any(c["challenge"] == call["challenge"] and seconds(c["answer"]["saved"]) <= call["at"] for c in h.confirmed)


@promise("64", "A challenge closes on time: nothing is saved after, and nothing is refused before.")
def close(h):
    sent = first_sent(h)
    withdrawn = {e["challenge"] for e in h.of["amended"] if "withdrawn" in e}
    for status in h.last_statuses.values():
        closes = closing_time(h, status["challenge"])
        if closes < math.inf:
            late = max(seconds(status["saved"]), sent.get(whose(status), 0)) - closes
            yield late < 0, f"tally {status['tally']} was sent or saved {late:.2f} s after the close"
    for c in h.calls:
        if c.get("reason") == "closed" and c["challenge"] not in withdrawn:
            yield c["at"] >= closing_time(h, c["challenge"]) or could_fetch_a_model(h, c), describe(h, c)


@promise("65", "A final scores each team's choice, or else its latest, after the close and over one cohort.")
def final(h):
    for board in (b for b in h.last_boards if b["final"]):
        name, closes = board["challenge"], closing_time(h, board["challenge"])
        finalists = [h.scores[ref] for ref in references(board["answer"])]
        due = {s["team"]: {s["model_sha256"]} for s in sorted(h.last_statuses.values(), key=lambda s: s["tally"]) if s["challenge"] == name and not is_pair(h, s)}
        for c in h.calls:
            if c["command"] == "choose" and c["challenge"] == name and ("answer" in c or c["reason"] in UNKNOWN):
                yield "error" in c or c["sent"] < closes, f"after the close: {describe(h, c)}"
                due[c["team"]] = {c["model"]} | (due[c["team"]] if "error" in c else set())
        for e in h.of["no_finalist"]:
            yield all(s["team"] != e["team"] for s in finalists), f"{e['team']} has a finalist that was set aside"
            del due[e["team"]]
        for e in (e for e in h.of["shortlist"] if e["challenge"] == name):  # promise 460 shows that it has no others
            due = {team: due[team] for team in e["teams"]}
        for team, allowed in due.items():
            entered = [s for s in finalists if s["team"] == team]
            yield len(entered) == 1 and entered[0]["model_sha256"] in allowed, f"{team} has the finalists {[s['tally'] for s in entered]} in {name}, and not its choice"
        yield len({frozenset(s["hospitals"]) for s in finalists}) <= 1 and all(seconds(s["published"]) >= closes for s in finalists), f"the final of {name} is early, or has two cohorts"


@promise("48", "A quorum can replace a member or deal fresh shares, while scoring goes on.")
def change_of_members(h):
    for c in (c for c in h.closing("consortium") if "answer" in c):
        names = {m["name"] for m in c["answer"]["members"]}
        for e in h.of["newcomer"]:
            stays = e["node"] in h.eras[-1].members and not any(later["replaces"] == e["node"] for later in h.of["newcomer"])
            yield (e["node"] in names) == stays and e["replaces"] not in names, f"in the end the members are {sorted(names)}"
        for e in h.of["threshold"]:
            yield c["answer"]["threshold"] == e["threshold"], f"in the end t is {c['answer']['threshold']}"
            # t was the quorum already, so only the roster's number shows that the change was carried out.
            due = min(shown["answer"]["roster"] for shown in h.calls if shown["command"] == "consortium" and "answer" in shown) + len(h.of["newcomer"]) + 1
            yield c["answer"]["roster"] >= due, f"in the end the roster is number {c['answer']['roster']}, so no fresh shares were dealt"
    for e in h.of["fresh shares"]:
        yield e["after"] > e["before"], f"at {h.when(e['at'])} the roster is still number {e['after']}, so a false deal has held fresh shares up"


@promise("103", "Only f+1 members set a submission aside, only before its seal, and it is then never scored.")
def setting_aside(h):
    passed = {c["tally"] for c in h.calls if c["command"] == "set-aside" and any(m["passed"] for m in c.get("answer", {}).get("motions", []))}
    for status in h.last_statuses.values():
        if status["stage"] == "set aside" or status["tally"] in passed:
            yield status["stage"] == "set aside" and status["tally"] in set_aside(h) and status["tally"] not in h.last_scores, f"tally {status['tally']} is {status['stage']}"


@promise("123", "An amendment takes effect, and after a withdrawal nothing more is saved.")
def amendments(h):
    sent = first_sent(h)
    for e, c in itertools.product(h.of["amended"], h.closing("challenge")):
        if e["challenge"] == c["challenge"] and "answer" in c:
            shown = c["answer"]
            late = [s["tally"] for s in h.last_statuses.values() if s["challenge"] == e["challenge"] and sent.get(whose(s), 0) > e.get("withdrawn", math.inf)]
            yield (not late and shown["amended"] and shown["title"] == e.get("title", shown["title"])
                   and ("closes" not in e or seconds(shown["closes"]) == e["closes"])), f"{e['challenge']} is not as amended; saved after its withdrawal: {late}"


@promise("112", "A score is counted in the bins that its team sent, and each subgroup's counts are exact.")
def bins_and_subgroups(h):
    for score in single_scores(h):
        terms = h.challenges[score["challenge"]]
        if terms["bins"] and h.models[score["model_sha256"]]["own_bins"]:
            yield np.allclose(score["bins"]["edges"], models.even_bins(terms["bins"])["edges"]), f"tally {score['tally']} has other bins"
        if predicts(h, score) and h.models[score["model_sha256"]]["own_bins"]:
            edges = [edge for table in score["tables"] for edge in table.get("bins", {}).get("edges", [])]
            yield np.allclose(edges, targets.own_bins(terms["predicts"])["edges"]), f"tally {score['tally']} has other bins"
        if terms["subgroups"] and not terms["noise"]:
            parts = {part["value"]: part for part in score["subgroups"]}
            yield all(counts_are_exact(h, score, parts[value], site) for site, value in enumerate(models.SUBGROUPS)), f"a subgroup of tally {score['tally']} differs from the clear"
    z, sizes_shown = [], []
    for score in (s for s in single_scores(h) if h.challenges[s["challenge"]]["subgroups"] and h.challenges[s["challenge"]]["noise"]):
        parts = {part["value"]: part for part in score["subgroups"]}
        for site, value in enumerate(models.SUBGROUPS):
            if predicts(h, score):
                _, table, _, true, other = next(target_tables(h, score, parts[value], site))
            elif not has_one_risk(score):
                table, true = parts[value], models.matrix(h.models[score["model_sha256"]], *cohort_records(h, score, site))
                other = true
            else:
                table, (true, other) = parts[value], models.histograms(h.models[score["model_sha256"]], *cohort_records(h, score, site), score["bins"]["edges"])
            noise, doubtful = (table["signed"].get("histogram") or table["signed"]["matrix"]) - true, np.abs(true - other).sum()
            yield np.abs(noise).max() <= most_noise(score) + doubtful, f"{value} in tally {score['tally']} is {np.abs(noise).max()} from the clear"
            z += [] if doubtful else list(noise.ravel() / score["privacy"]["sigma"])
            sizes_shown.append(parts[value]["records"] == true.sum())
    yield from standard_noise(z)
    if len(sizes_shown) >= 10:
        yield not all(sizes_shown), "with noise, every subgroup's exact size is shown"


def standard_noise(z):
    if len(z) >= 200:
        yield abs(np.mean(z)) < 6 / math.sqrt(len(z)), f"the mean of {len(z)} draws of noise is {np.mean(z):.3f} standard deviations"
        yield abs(np.square(z).mean() - 1) < 6 * math.sqrt(2 / len(z)) + 0.02, f"{len(z)} draws of noise have {np.square(z).mean():.2f} times the stated variance"


@promise("49", "f+1 members can revoke a key, which can then do nothing more.")
def revocation(h):
    sent = first_sent(h)
    for e, score in itertools.product(h.of["revoked"], h.scores.values()):
        if e["node"] in h.setup["hospitals"] and sent.get(whose(score), 0) > e["at"]:
            yield e["node"] not in score["hospitals"], f"tally {score['tally']} names {e['node']}, which was revoked before it was sent"


@promise("318", "While f members lie, every question gets its answer, and not another's.")
def despite_lying_members(h):
    for e in (e for e in h.of["liar"] if e["node"] in h.members):
        yield any(lie["node"] == e["node"] for lie in h.of["lie"]), f"{e['node']} told no lie, so the scenario shows nothing"
    for c in h.calls:
        if c.get("despite_lies"):
            yield "answer" in c, describe(h, c)
        if "about" in c and "answer" in c:
            tallies = {h.scores[ref]["tally"] for ref in references(c["answer"])}
            yield c["about"] in tallies, f"{describe(h, c)}; it asked about tally {c['about']}, and was shown the scores {tallies}"


@promise("28", "A false report never counts, and whoever signs false proofs goes on record.")
def false_reports(h):
    true = {(e["node"], e["tally"]) for e in h.of["true report"]}
    for node, tally in {(e["node"], e["tally"]) for e in h.of["lie"] if e["about"] == "report"} - true:
        yield node not in h.last_scores.get(tally, {}).get("hospitals", []), f"tally {tally} names {node}, which sent only false reports on it"
    for c in (c for c in h.closing("consortium") if "answer" in c):
        for node in {e["node"] for e in h.of["lie"] if e["how"] in ("swapped counts", "copied", "flipped inference", "copied inference", "favour", "cheat", "recommit")}:
            yield any(lie["name"] == node for lie in c["answer"]["lies"]), f"{node} signed false proofs, and is not on record"
        for e in (e for e in h.of["lie"] if e["about"] == "deal"):
            listed = [lie for lie in c["answer"]["lies"] if (lie["name"], lie["what"]) == (e["node"], f"bad deal in key generation {e['ceremony']}")]
            yield len(listed) == 1, f"{e['node']} dealt {e['how']!r} in ceremony {e['ceremony']}, and is on record for that {len(listed)} times"


@promise("83", "No hospital moves a score's average by its noise. Promise 82 shows that it did send the extremes.")
def noise_cannot_be_aimed(h):
    gains = [(2 * np.eye(len(score["matrix"])).ravel() - 1) * noise / spread(h, score) for score, _, noise, _ in noisy_scores(h) if aimers(h, score)]
    if gains:
        z = np.concatenate(gains)
        yield len(z) >= 200, f"only {len(z)} counts had aimed noise, so the scenario shows nothing"
        yield abs(z.mean()) < 6 / math.sqrt(len(z)), f"aimed noise moved {len(z)} counts by {z.mean():.3f} standard deviations on average"


def pried(h, about):
    for e in (e for e in h.of["pried"] if e["about"] == about):
        yield bool(e["given_by"]) == e["allowed"], f"{e['caller'] or 'a stranger'} asked for {about} of tally {e['tally']} at {h.when(e['at'])}, and got them from {e['given_by']}"


@promise("13", "No share of a sum is given before its seal, and none is made for anybody but a member.")
def no_share_before_the_seal(h):
    return pried(h, "shares")


@promise("24", "Counts that are possible but false never get into a proved score.")
def favoured_counts(h):
    sent = first_sent(h)
    for lie in (e for e in h.of["lie"] if e["how"] == "favour"):
        fault = next(f for f in h.faults if f["node"] == lie["node"] and f["began"] <= lie["at"] <= f["ended"])
        shown = {e["score"]["tally"] for e in h.of["score"] if e["at"] <= fault["lifted"]}
        for score in h.scores.values():
            in_time = score["tally"] in shown or seconds(score["published"]) <= fault["ended"] - 2
            if score["inference_proved"] and fault["surely_from"] <= sent[whose(score)] and in_time:
                yield lie["node"] not in score["hospitals"], f"tally {score['tally']} names {lie['node']}, which favoured the model"


@promise("46", "Only members and seated hospitals can fetch a model.")
def models_are_secret(h):
    return pried(h, "models")


@promise("47", "No replay counts, and no entry whose signature is false.")
def replays(h):
    for e in h.of["replayed"]:
        yield e["sent"] and not e["twice"] and not e["spoilt"], f"of {e['sent']} entries that were sent again, the blocks hold {e['twice']} twice, and {e['spoilt']} that were spoilt"


@promise("320", "A hospital only dials out.")
def hospitals_do_not_listen(h):
    for e in h.of["listening"]:
        yield e["ports"] == [e["monitor"]], f"{e['node']} listens on {e['ports']}"


@promise("141", "Damaged blobs and archives are mended, and a member with a damaged database goes on or names the cure.")
def damage_is_found(h):
    for e in h.of["rotten"]:
        yield e["works"] or "delete" in e["log"], f"at {h.when(e['at'])} {e['node']} {'runs' if e['runs'] else 'has ended'}, and names no cure: {e['log'][-400:]!r}"


@promise("39", "A flood starves nobody, and takes no member past 1 GiB.")
def floods(h):
    for e in h.of["flood"]:
        yield e["connections"] > 1000, f"the flood had only {e['connections']} connections, so the scenario shows nothing"
        yield max(e["peaks_mib"].values()) <= 1024, f"the members took {e['peaks_mib']} MiB"


@promise("45", "The quota follows the UTC day, and wrong clocks at under a quorum neither stop the ledger nor move its time ahead.")
def clocks(h):
    if not h.of["clocks"]:
        return
    for c in h.confirmed:
        yield seconds(c["answer"]["saved"]) <= c["at"] + 1, f"{describe(h, c)}; it is dated {c['answer']['saved']}"
    for c, score in h.sightings:
        yield seconds(score["published"]) <= c["at"] + 1, f"tally {score['tally']} was shown at {h.when(c['at'])}, and is dated {score['published']}"
    for c in (c for c in h.submits if c.get("reason") == "quota"):
        saved = [seconds(s["saved"]) for s in h.last_statuses.values() if s["team"] == c["team"]]
        used = max(sum(t // 86400 == moment // 86400 and t <= c["at"] for t in saved) for moment in (c["sent"] - 2, c["at"]))
        yield used >= QUOTA, f"{describe(h, c)}; it had used {used} on that day"


@promise("69", "A job's sums have the noise that it paid for, and a hospital is only in jobs that it allows, within a budget that outlasts its disk.")
def training_is_private(h):
    policies, spent, z = {(e["challenge"], e["hospital"]): e for e in h.of["policy"]}, collections.Counter(), []
    for job in (job for job in h.of["job"] if job.get("sums")):
        for hospital in {name for summed in job["sums"] for name in summed["hospitals"]}:
            policy = policies[job["challenge"], hospital]
            yield {"*", job["team"]} & set(policy["teams"]) and (policy["allow_exact_sums"] or not job["exact"]), f"{hospital} is in a job of {job['team']} that it does not allow"
        for e, summed in itertools.product(h.of["left training"], job["sums"]):
            yield e["node"] not in summed["hospitals"] or summed["began"] < e["at"], f"{e['node']} is in a round that began after it had left"
        if not job["exact"]:
            costs = [jobs.cost(summed, h.challenges[job["challenge"]]["min_hospitals"]) for summed in job["sums"][1:]]
            yield sum(costs) <= rho_of(2) * 1.001, f"a job of epsilon 2 cost {sum(costs):.4f}, and not {rho_of(2):.4f}"
            for summed, cost in zip(job["sums"][1:], costs):
                spent.update({(job["challenge"], hospital): cost for hospital in summed["hospitals"]})
            z += jobs.replay(job, training_sets(h, job["challenge"]), {e["node"] for e in h.of["lie"] if e["how"] == "skew"})[1]
    for key, cost in spent.items():
        yield cost <= rho_of(policies[key]["epsilon"]) * 1.001, f"jobs have cost {key[1]} {cost:.4f}, and its budget is {rho_of(policies[key]['epsilon']):.4f}"
    yield from standard_noise(z)


@promise("325", "A job that stops early still gives the model of its finished rounds. Promise 26 shows that it is the right one.")
def stopped_jobs(h):
    for job in (job for job in h.of["job"] if job.get("stopped")):
        yield job["verified"] and job["error"] and job["rounds"] == len(job["sums"]) - 1 < job["terms"]["rounds"], f"a stopped job gave {job['rounds']} rounds: {job['error']}"


def figures_of(counts):
    """Those that follow from a confusion matrix, as scikit-learn defines them. One with nothing to divide by is NaN."""
    counts = np.array(counts, float)
    right, true, said, n = counts.diagonal(), counts.sum(1), counts.sum(0), counts.sum()
    with np.errstate(all="ignore"):
        figures = {"accuracy": right.sum() / n, "balanced_accuracy": np.nanmean(right / true), "macro_f1": np.nanmean(2 * right / (true + said)),
                   "kappa": (n * right.sum() - true @ said) / (n * n - true @ said),
                   "mcc": (n * right.sum() - true @ said) / np.sqrt((n * n - said @ said) * (n * n - true @ true))}
        if len(counts) == 2:
            figures |= dict(zip(["specificity", "sensitivity", "npv", "ppv", "f1"], [*right / true, *right / said, 2 * right[1] / (true[1] + said[1])]))
    return figures


@promise("60", "Every figure of a matrix is scikit-learn's, in subgroups too, and bins hide no more of AUROC and Brier than a score says.")
def every_figure(h):
    for score in (s for s in single_scores(h) if s["privacy"]["kind"] == "exact" and not predicts(h, s)):
        model = h.models[score["model_sha256"]]
        for site, part in [(None, score)] + [(models.SUBGROUPS.index(p["value"]), p) for p in score.get("subgroups") or []]:
            shown = part["metrics"]
            wrong = {k: (shown[k], v) for k, v in figures_of(part["matrix"]).items() if not math.isnan(v) and (shown[k] is None or abs(shown[k] - v) > 1e-9)}
            yield not wrong, f"tally {score['tally']} shows, and should show, {wrong}"
            if has_one_risk(score):
                x, y = cohort_records(h, score, site)
                margin = models.logits(model, x) @ [-1, 1]
                negative = np.sort(margin[y == 0])
                exact = {"auroc": sum(np.searchsorted(negative, margin[y == 1], side).mean() for side in ("left", "right")) / 2 / len(negative),
                         "brier": np.mean((np.exp(-np.logaddexp(0, -margin)) - y) ** 2)}
                for figure, value in exact.items():
                    if shown[figure] is not None:
                        yield abs(shown[figure] - value) <= shown["bins_could_hide"][figure] + 1e-6, \
                            f"tally {score['tally']} has the {figure} {shown[figure]:.4f}, not {value:.4f}, and says that bins could hide {shown['bins_could_hide'][figure]:.4f}"


@promise("328", "A hospital is shown its own true results, and a finalist's only once that is published.")
def own_results(h):
    for c in (c for c in h.calls if c["command"] == "own results" and "answer" in c):
        for own in c["answer"]["motions"]:  # as which every list is recorded
            yield counts_are_exact(h, {**h.last_scores[own["tally"]], "hospitals": [c["hospital"]]}, own), f"{c['hospital']} is shown other counts than its own for tally {own['tally']}"


@promise("289", "Scores with no proof of inference are ranked apart from proved ones, and below them.")
def unproved_scores_come_last(h):
    for board in h.last_boards:
        kinds = collections.defaultdict(list)
        for group in board["answer"]["groups"]:
            kinds[frozenset(group["hospitals"])].append({h.scores[ref]["inference_proved"] for ref in references(group["scores"])})
        yield all(kind in ([{True}], [{False}], [{True}, {False}]) for kind in kinds.values()), f"the tables of {board['challenge']} are proved thus: {list(kinds.values())}"


@promise("319", "No hospital holds over 75% of the records, or of a subgroup's, in any set whose sum follows from the scores, less any one other hospital.")
def no_hospital_dominates(h):
    panels = collections.defaultdict(list)
    for score in h.scores.values():
        panels[score["challenge"], score["final"]].append(score)
    for (challenge, _), scores in panels.items():
        tables = h.panel(scores[0])
        sums = np.unique([[name in s["hospitals"] for name in tables] for s in scores], axis=0).astype(float)
        kinds, kind_of = np.unique(sums, axis=1, return_inverse=True)  # hospitals that are always together are in a set together
        sets = np.array(list(itertools.product([0, 1], repeat=kinds.shape[1])))[1:]
        sets = sets[np.abs(sets @ np.linalg.pinv(kinds) @ kinds - sets).max(1) < 1e-6][:, kind_of.ravel()]
        for sites in [[0, 1]] + [[0], [1]] * h.challenges[challenge]["subgroups"]:
            held = sets * [np.isin(t["site"], sites).sum() for t in tables.values()]
            shares = held.max(1) / np.maximum(held.sum(1) - np.sort(held, axis=1)[:, -2], 1)
            yield shares.max() <= 0.75, f"one of {[n for n, i in zip(tables, sets[shares.argmax()]) if i]} holds {shares.max():.0%} of their records at the sites {sites} in {challenge}"


TITLES["38"] = "A client that has seen the lost history refuses a forked ledger."
TITLES["124"] = "A team joins only with the approvals that hospitals require. Promise 14 shows that no cohort changes."
TITLES["70"] = "A team has one job at a time, and 5 a day."
TITLES["78"] = "A short receipt verifies, and is refused where a full one was asked for."
TITLES["160"] = "Consensus goes on while f members propose two blocks and vote both ways. Promise 3 shows that it agrees."
TITLES["290"] = "A hospital's restore lifts no approval of teams."
TITLES["291"] = "After a fork, a hospital that has kept its data folder reports on no old challenge."
TITLES["315"] = "A hospital can show on its premises that its report was true."
TITLES["30"] = "A hospital with other records than it enrolled holds no score up. Promises 4 and 306 show that it is in none."
TITLES["44"] = "A model that could signal by failing or reach outside is refused."
TITLES["421"] = "A model that would mix records is scored. Promise 4 shows that it got each record alone."
TITLES["101"] = "Heavy models do not hold up an honest one."


@promise("43", "Test sets freeze at the opening.")
def one_set_is_frozen(h):
    for e in h.of["frozen"]:
        yield len(e["accepted"]) == 1, f"of two sets of {e['node']}, those in {e['accepted']} pass for the enrolled one"


@promise("327", "With --json, a command that fails prints its error as JSON.")
def errors_are_json(h):
    for c in h.calls:
        if "error" in c:
            yield "only_on_stderr" not in c, f"{c['command']} at {h.when(c['sent'])} printed no error as JSON, and said {c.get('only_on_stderr')!r}"


@promise("193", "A bad time or number enrols nothing, and the error names its place and quotes no value.")
def bad_records(h):
    for c in (c for c in h.calls if c["command"] == "enrol" and "column" in c):
        error = c.get("only_on_stderr") or c.get("error", "")
        yield c["column"] in error and any(f" {c['row'] + first}" in error for first in (0, 1)) and not (c["value"] and c["value"] in error), describe(h, c)


@promise("330", "A score's figure is the mean over the targets that have it.")
def mean_over_targets(h):
    for score in (s for s in single_scores(h) if predicts(h, s) and s["privacy"]["kind"] == "exact"):
        for figure in ("auroc", "accuracy", "brier", "c_index", "mae"):
            if each := [t["metrics"][figure] for t in score["tables"] if t["metrics"].get(figure) is not None]:
                yield math.isclose(score["metrics"][figure], np.mean(each)), f"tally {score['tally']} has the {figure} {score['metrics'][figure]}, and its tables {each}"


TITLES["332"] = "A survival model whose risks run the wrong way is stopped."


@promise("220", "Over all challenges on the same records, no combination of sums covers fewer than K hospitals.")
def no_subtraction_across_challenges(h):
    shared, panels = {terms.get("same_records_as") for terms in h.challenges.values()}, collections.defaultdict(set)
    for score in h.scores.values():
        if (first := h.first_on_its_records(score["challenge"])) in shared:
            panels[first, score["final"]].add(frozenset(score["hospitals"]))
    return exposures(h, panels)


@promise("336", "The scores of all challenges on the same records keep to one budget.")
def one_budget(h):
    for first in {terms.get("same_records_as") for terms in h.challenges.values() if terms["noise"]} - {None}:
        cost = sum(share_spent(terms, [s for s in h.last_scores.values() if s["challenge"] == name and not s["final"]])
                   for name, terms in h.challenges.items() if h.first_on_its_records(name) == first)
        yield cost <= 1, f"the scores on the records of {first} cost {cost:.4f} of their budget"


TITLES["260"] = "Records under noise never serve exact counts."
