"""Scenarios in which a member comes back on a copy while others cannot help it, and the judge's checks of those."""
import random
import time
from time import sleep

from consortium import Consortium, each, until
from disasters import LOSSES, go_on_without, note_folders, start_with_a_tight_budget
from history import History
from promises import Findings, describe, first_sent, promise, within
from scenarios import Clients, scenario, usual_start
from selftest import caught_by


@scenario
def one_backup(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """One member is backed up under load. Later that backup and the members' keys are all that the operators have."""
    start_with_a_tight_budget(c, clients, 4, teams=4)
    keeper, survivor, *others = rng.sample(c.members, 4)
    clients.load(1, ["noisy", "exact"], at_most=40)
    until(lambda: len(clients.saved) >= 12, 120)
    clients.call("backup", "member", "backup", "backup", folder=keeper, at_node=keeper, timeout=None, must_work="305")
    clients.load_over.set()
    each(lambda team: clients.submit(team, "tight", clients.new_model("tight", "linear")), c.teams)
    clients.drain()
    end_disaster, bring_back = c.begin("unreliable", c.members), c.begin("killed", [survivor])
    note_folders(c, "before", [survivor])
    for end in [c.begin("restored", others, "emptied"), c.begin("restored", [keeper], "rolled_back")]:
        end()
    c.history.write("disks lost", began=time.time(), lost=[keeper, *others], intact_in_reach=[])
    go_on_without(c, clients, [survivor], bring_back, end_disaster, "killed")
    clients.to_examine = 60


@promise("305", "One backup of a running member brings back every score that was shown before it. Promises 5 and 19 show that each has its receipt.")
def a_backup_holds_every_score(h: History) -> Findings:
    for backup in (c for c in h.calls + h.signed_away["call"] if c.get("must_work") == "305"):
        earlier = [e["score"] for e in h.of["score"] + h.signed_away["score"] if e["at"] < backup["sent"]]
        yield earlier, "no score came before the backup, so the scenario shows nothing"
        for score in earlier:
            yield h.last_scores.get(score["tally"]) == score, f"tally {score['tally']} was shown before the backup, and did not come back"


@caught_by("305", "one-backup")
def the_backup_is_older_than_it_says(h: History) -> None:
    next(c for c in h.calls + h.signed_away["call"] if c["command"] == "backup")["sent"] = h.faults_over


@scenario
def forgetful_members_wait(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """One member of four is away for long, while another starts again and again on an empty folder, and then on a copy. The ledger would need its vote."""
    usual_start(c, clients, hospitals=5)
    clients.load(0.2)
    for how in LOSSES:
        away, lost = rng.sample(c.members, 2)
        c.back_up([lost])
        clients.submit("t0", "noisy")
        with c.fault("unreliable", [lost]):
            with c.fault(rng.choice(["killed", "paused", "cut_off"]), [away]):
                with c.fault("restored", [lost], how):
                    began = time.time()
                clients.in_background(clients.submit, "t1", "exact")
                for seconds in (rng.uniform(0, 2), rng.uniform(2, 8)):
                    sleep(seconds)
                    c.begin("killed", [lost])()
                sleep(35)
                c.history.write("wait for a witness", began=began, node=lost, ready=c.healthy(lost))
            c.await_wholeness([lost])


@promise("34", "A member on an empty or copied folder does not vote until a quorum of others has, however long they are away.")
def no_vote_without_a_past(h: History) -> Findings:
    sent = first_sent(h)
    for e in h.of["wait for a witness"]:
        saved = [describe(h, c) for c in h.confirmed if e["began"] <= sent[c["team"], c["challenge"], c["model"]] and c["at"] <= e["at"]]
        answered = [r["member"] for r in h.reads if within((e["began"], e["at"]), r)]
        yield not (saved or answered or e["ready"]), f"only with {e['node']} was there a quorum, and it is ready: {e['ready']}; saved: {saved[:2]}; answers from {answered[:2]}"


@caught_by("34", "forgetful-members-wait")
def a_wiped_member_makes_a_quorum(h: History) -> None:
    h.of["wait for a witness"][0]["at"] = h.faults_over
