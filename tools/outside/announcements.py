"""A scenario in which a member tries to make hospitals run models that are not saved, and the judge's check of that."""
import random

from consortium import Consortium, each
from history import History
from promises import Findings, promise
from scenarios import Clients, expect, scenario
from selftest import caught_by


@scenario
def false_announcements(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """One member announces models that their teams signed and no quorum has seen. Teams race for more scores than they have, and hospitals restart."""
    from heralds import Heralds  # it needs the stubs
    c.found(hospitals=5, teams=4)
    c.admit("noisy", noise={"epsilon": 8, "teams": 4, "scores_per_team": 5})
    fronts = Heralds(c)
    fronts.put_between(c.members, c.hospitals)
    c.open()
    clients.start_reading()
    for teams in (c.teams * 2, c.teams * 2, sorted(c.teams * 3)):
        with c.fault("killed", c.hospitals):
            pass
        each(lambda team: clients.submit(team, "noisy", clients.new_model("noisy", "linear"), **expect("85", None, "budget")), teams, at_once=len(teams) // 4)
    c.history.write("reported", submissions=sorted({report.tally_id.hex() for reports in list(fronts.reports.values()) for report in list(reports.values())}))


@promise("301", "A hospital runs a model only on a quorum's word, and reports only on one that is saved.")
def only_on_a_quorums_word(h: History) -> Findings:
    forged = {e["submission"]: e["how"] for e in h.of["lie"] if e["about"] == "announcement"}
    for e in h.of["early start"]:
        yield e["submission"] not in forged, f"{e['node']} asked for a model whose announcement was signed {forged.get(e['submission'])}"
    for e in h.of["reported"]:
        yield forged and h.of["early start"], f"{len(forged)} announcements were false, and {len(h.of['early start'])} starts were early, so the scenario shows nothing"
        yield set(e["submissions"]) == set(h.last_statuses), f"reports and saved submissions differ by {set(e['submissions']) ^ set(h.last_statuses)}"


@caught_by("301", "false-announcements")
def a_hospital_heeds_one_member(h: History) -> None:
    h.of["early start"][0]["submission"] = next(e["submission"] for e in h.of["lie"] if e["about"] == "announcement")
