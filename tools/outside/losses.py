"""The judge's checks of what is promised when more than f disks are lost, and doctored histories that each must catch."""
import itertools
import re

from promises import describe, exposures, first_sent, part_of_the_budget, promise, share_spent, within
from selftest import caught_by

CURE = "member recover"
BLOB = re.compile("(evidence|models)/[0-9a-f]{64}")


def kept_its_disk(h, member, since, until):
    return not any(f["node"] == member and f["how"] in ("emptied", "rolled_back", "restored", "forked") and since <= f["ended"] and f["began"] <= until for f in h.faults)


@promise("343", "Nothing is lost but what a quorum of operators signed away, in a plan that names every member not heard.")
def only_what_was_signed_away(h):
    liars = {e["node"] for e in h.of["lie"]}
    for plan in h.of["plan"]:
        name = f"the plan of {h.when(plan['at'])}, for height {plan['height']},"
        era = h.eras_in(plan["at"])[0]
        heard = set(era.members) - set(plan["unheard"]) - liars
        yield set(plan["without"]) <= set(plan["unheard"]), f"{name} names {plan['unheard']} as not heard, and {plan['without']} were out of reach"
        yield set(plan["unheard"]) <= {*plan["without"], *liars}, f"{name} has not heard {plan['unheard']}, though only {plan['without']} were out of reach"
        yield not plan["ready_too_soon"], f"{name} lacked a quorum's signatures, and {plan['ready_too_soon']} were ready"
        for read in h.reads + h.signed_away["read"]:
            if read["member"] in heard and read["at"] < plan["began"] and kept_its_disk(h, read["member"], read["sent"], plan["began"]):
                yield read["height"] <= plan["height"], f"{name} heard {read['member']}, which had shown height {read['height']}"
        for c in (c for c in h.signed_away["call"] if c["command"] == "submit" and c["at"] < plan["at"] and plan["without"]):
            intact = sorted(m for m in heard if kept_its_disk(h, m, c["sent"], plan["began"]))
            yield len(intact) <= len(era.members) - era.quorum, f"{name} gives up {describe(h, c)}, which one of {intact} must hold"
    for c in h.confirmed if h.of["disks lost"] else []:
        yield c["answer"]["submission"] in h.last_statuses, f"{describe(h, c)}; in the end nobody shows it, and no plan gave it up"


@promise("344", "While the folders in reach could all lack something saved, members sign nothing, and say what to run.")
def nothing_is_signed(h):
    sent = first_sent(h)
    for e in h.of["disks lost"]:
        period, meanwhile = (e["began"], e["at"]), f"with the disks of {e['lost']} lost, and of the rest only {e['intact_in_reach']} in reach"
        era = h.eras_in(e["at"])[0]
        yield len(e["intact_in_reach"]) <= len(era.members) - era.quorum, f"{meanwhile}, nothing can be missing, so the scenario shows nothing"
        answered = [f"{r['member']} at {h.when(r['sent'])}" for r in h.reads + h.signed_away["read"] if within(period, r)]
        yield not answered, f"{meanwhile}, answers came from {answered[:3]}"
        saved = [describe(h, c) for c in h.confirmed + h.signed_away["call"]
                 if c["command"] == "submit" and e["began"] <= sent.get((c["team"], c["challenge"], c["model"]), c["sent"]) and c["at"] <= e["at"]]
        yield not saved, f"{meanwhile}: {saved[:3]}"
    for e in (e for e in h.of["standing"] if e["why"] == "stopped"):
        for member, its in e["members"].items():
            yield not its["ready"], f"{member} is ready at {h.when(e['at'])}, with too many disks lost"
            yield its["ready"] or CURE in its["says"], f"the health of {member} names no cure: {its['says'][-300:]!r}"
    for e in h.of["no plan"]:
        yield False, f"by {h.when(e['at'])} the operators could sign no plan: {e['error']}"
    for e, source in itertools.product(h.of["advice"], ("doctor", "board")):
        yield CURE in e[source], f"the {source} of {e['node']} names no cure: {e[source][-300:]!r}"


@promise("345", "A survivor that meets a newer generation stops, and keeps its folder.")
def survivors_stop(h):
    for plan in (plan for plan in h.of["plan"] if plan["without"]):
        for member in plan["without"]:
            for e in (e for e in h.of["standing"] if e["at"] > plan["at"]):
                its = e["members"][member]
                answered = any(r["member"] == member and within((plan["at"], e["at"]), r) for r in h.reads)
                yield not its["ready"] and not answered and "generation" in its["says"], \
                    f"{member} was signed away and then {e['why']}, and {'answers' if answered else 'gives no answer'}: {its}"
            before = [e["sizes"] for e in h.of["folder"] if e["node"] == member and e["at"] < plan["at"]][-1]
            after = next(e["sizes"] for e in h.of["folder"] if e["node"] == member and e["at"] > plan["at"])
            blobs = list(filter(BLOB.fullmatch, before))
            gone = [path for path in blobs if after.get(path, -1) < before[path]]
            yield blobs and not gone, f"{member} no longer has {len(gone)} of its {len(blobs)} blobs, such as {gone[:2]}"


def conflict(a, b):
    """Whether two reads of one board cannot be of one history."""
    a, b = sorted((a, b), key=lambda read: read["height"])
    return b["rows"][:len(a["rows"])] != a["rows"] or (a["height"] == b["height"] and a["state"] != b["state"])


def parted_by_a_plan(h, a, b):
    """Whether a is of blocks that a plan gave up, and b of the ledger that went on. Their rows need not show that: the new history may be the shorter, with no row of its own."""
    return any(a["member"] in plan["without"] and a["at"] < plan["began"] and a["height"] > plan["height"] and b["member"] not in plan["without"] and b["sent"] > plan["at"]
               for plan in h.of["plan"])


@promise("346", "Of two members that hold different histories and reach each other, one says so, and is not ready.")
def different_histories(h):
    reads = sorted(h.reads + h.signed_away["read"], key=lambda read: read["at"])
    for e in (e for e in h.of["standing"] if e["why"] == "reunited"):
        last = {(r["member"], r["challenge"]): r for r in reads if r["at"] <= e["at"]}
        held = [r for r in last.values() if kept_its_disk(h, r["member"], r["sent"], e["at"])]
        yield True, "the members' histories were compared"
        newest = {r["member"]: r for r in reads if r["at"] <= e["at"]}
        for a, b in itertools.permutations(held, 2):
            if (a["challenge"] == b["challenge"] and conflict(a, b)) or (a is newest[a["member"]] and parted_by_a_plan(h, a, b)):
                both = {r["member"]: e["members"][r["member"]] for r in (a, b)}
                yield any(not its["ready"] and re.search("histor|generation|fork", its["says"]) for its in both.values()), \
                    f"at {h.when(e['at'])} two members hold different histories, and say {both}"


@promise("347", "No restore lets a privacy budget be spent twice, or the sums of two histories expose a hospital.")
def no_budget_is_spent_twice(h):
    ever = [e["score"] for e in h.of["score"] + h.signed_away["score"] if not e["score"]["final"]]
    for name, terms in h.challenges.items() if h.of["disks lost"] else []:
        scores = [s for s in ever if s["challenge"] == name]
        if scores:
            yield from exposures(h, {(name, False): {frozenset(s["hospitals"]) for s in scores}})
        for a, b in itertools.combinations(scores, 2):
            if (a["tally"], a["submission"]) == (b["tally"], b["submission"]):
                yield (a["hospitals"], a.get("signed")) == (b["hospitals"], b.get("signed")), f"tally {a['tally']} was summed over {a['hospitals']}, and again over {b['hospitals']}"
        if scores and terms["noise"]:
            cost = share_spent(terms, {s["privacy"]["coin"]: s for s in scores}.values())
            stated = max(s["privacy"]["budget_spent"] for s in scores)
            yield cost <= min(part_of_the_budget(terms["noise"]), stated * 1.001), f"in all histories the scores of {name} cost {cost:.4f} of its budget, and state {stated:.4f}"


@promise("348", "A rebuilding member never gives up on evidence that its peers hold, even on a narrow line.")
def narrow_rebuild(h):
    for e in h.of["narrow rebuild"]:
        needed = e["due"] * 8 / e["mbit"] / 1e6
        yield e["whole"] and e["took"] <= 60 + 3 * needed, f"{e['node']} was {'' if e['whole'] else 'not '}whole after {e['took']:.0f} s, and its line needs {needed:.0f} s: {e['says']}"
        yield e["holds"] >= 0.95 * e["due"] > 0, f"{e['node']} took in {e['received']} bytes, and holds {e['holds']} of the {e['due']} that a peer had"


@caught_by("343", "signed-loss")
def plan_names_nobody(h):
    h.of["plan"][0]["unheard"] = []


@caught_by("343", "l220")
def plan_is_older_than_a_survivor(h):
    h.of["plan"][0]["height"] = 1


@caught_by("344", "l220")
def restored_member_answers(h):
    e = h.of["disks lost"][0]
    return [{**h.reads[0], "sent": e["began"] + 1, "at": e["began"] + 2}]


@caught_by("345", "signed-loss")
def survivor_is_wiped(h):
    h.of["folder"][-1]["sizes"] = {}


@caught_by("346", "signed-loss")
def survivor_says_nothing(h):
    reunited, plan = next(e for e in h.of["standing"] if e["why"] == "reunited"), h.of["plan"][0]
    for its in reunited["members"].values():
        its.update(ready=True, says="ok")
    if plan["height"] == 0:  # the new history has no board to read
        last = next(read for read in reversed(h.signed_away["read"]) if read["member"] in plan["without"])
        return [{**last, "member": next(m for m in h.members if m not in plan["without"]), "state": "another", "sent": reunited["at"], "at": reunited["at"]}]


@caught_by("346", "signed-loss")
def survivor_says_nothing_and_no_row_differs(h):
    for read in h.reads + h.signed_away["read"]:
        read.update(rows=[], state="")
    return survivor_says_nothing(h)


@caught_by("347", "signed-loss")
def lost_scores_are_paid_for_again(h):
    return [{**e, "ref": f"again-{e['ref']}", "score": {**e["score"], "privacy": {**e["score"]["privacy"], "coin": e["ref"]}}} for e in h.signed_away["score"]]


@caught_by("347", "lost-score")
def pending_tally_is_summed_again(h):
    return [{**e, "ref": f"again-{e['ref']}", "score": {**e["score"], "hospitals": h.setup["hospitals"][:5]}} for e in h.signed_away["score"]]


@caught_by("348", "narrow-rebuild")
def member_gives_up(h):
    return [{**h.of["narrow rebuild"][0], "holds": 0}]
