"""A final for a shortlist, and the judge's check of it."""
import time
from time import sleep

from consortium import each, until
from history import references, seconds
from promises import promise
from scenarios import SHARP_NOISE, churn, expect, scenario
from selftest import caught_by


def name(clients, challenge, teams, key="organiser.key", **notes):
    return clients.call("shortlist", "final", "shortlist", "--challenge", challenge, *teams, "--key", key, challenge=challenge, teams=teams, **notes)


def race_shortlists(c, clients, rng, challenge, size):
    """The organiser sends two lists at once, and both again. The final then says which counted."""
    began, lists = time.time(), [sorted(rng.sample(c.teams[:6], size)) for _ in range(2)]
    for _ in range(2):
        each(lambda teams: name(clients, challenge, teams), lists)
    shown = []
    until(lambda: shown.append(clients.call("final", "final", "show", "--challenge", challenge, "--key", "organiser.key")) or shown[-1].get("finalists"), 90, step=1)
    c.history.write("shortlist", challenge=challenge, began=began, teams=sorted(f["team"] for f in shown[-1].get("finalists") or []), lists=lists)


@scenario
def shortlist(c, clients, rng):
    """Two finals wait for their shortlists. Lists that are early, too long or not the organiser's are refused, and two race while members and a hospital fail."""
    c.found(hospitals=10, teams=7)
    closes = int(time.time()) + 90
    c.admit("noisy", noise=SHARP_NOISE, closes=closes, final=True, settings="final_shortlist = 3")
    c.admit("exact", closes=closes, final=True, subgroups=True, settings="final_shortlist = 3")
    c.open()
    clients.start_reading()
    firsts = each(lambda job: clients.submit(*job), [(team, challenge) for challenge in c.challenges for team in c.teams[:6]])
    name(clients, "exact", c.teams[:2], must_fail="460")
    for saved in firsts[::2]:
        clients.choose(saved, 0)
    clients.load(0.5, teams=c.teams[:6], at_most=24, **expect("64", None, "closed"))
    churn(c, rng, closes + 3 - time.time(), members=[1, 2, 4], hospitals=[0, 0, 1], longest=3)
    sleep(10)
    for teams, key in [(c.teams[:4], "organiser.key"), (c.teams[5:], "organiser.key"), (c.teams[:1], "teams/t0.key")]:
        name(clients, "exact", teams, key, must_fail="460")
    with c.fault("killed", rng.sample(c.hospitals, 1)):
        racing = [clients.in_background(race_shortlists, c, clients, type(rng)(rng.random()), challenge, size) for challenge, size in [("noisy", 3), ("exact", 2)]]
        churn(c, rng, 12, members=[1, 2, 4], longest=2)
    with c.fault("emptied", rng.sample(c.members, 1)):
        each(lambda thread: thread.join(), racing)
    name(clients, "exact", c.teams[3:6], must_fail="460")


@promise("460", "A final for a shortlist waits for that, and scores the teams of one list and no others.")
def shortlists(h):
    for e in h.of["shortlist"]:
        finalists = [h.scores[ref] for board in h.last_boards if board["final"] and board["challenge"] == e["challenge"] for ref in references(board["answer"])]
        accepted = [c["teams"] for c in h.calls if c["command"] == "shortlist" and c["challenge"] == e["challenge"] and "answer" in c]
        yield sorted(s["team"] for s in finalists) == e["teams"] and e["teams"] in e["lists"], f"of the lists {e['lists']}, the final has {[s['team'] for s in finalists]}"
        yield all(teams == e["teams"] for teams in accepted), f"the organiser was told that {accepted} counted, and the final has {e['teams']}"
        yield all(seconds(s["published"]) >= e["began"] - 1 for s in finalists), f"the final of {e['challenge']} did not wait for its shortlist"


@caught_by("460", "shortlist")
def a_finalist_is_not_on_the_list(h):
    h.of["shortlist"][0]["teams"].pop()
