"""A scenario in which a panel loses hospital after hospital for good, and the judge's check that it is scored while that is safe."""
import random

from consortium import Consortium, until
from history import History
from promises import Findings, exposures, promise
from scenarios import Clients, expect, scenario
from selftest import caught_by


@scenario
def a_loss_in_every_cell(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Fifteen hospitals of one size are split by absences. Five are then revoked, among them one at least of each set that has always been together."""
    c.found(hospitals=15, teams=2)
    c.admit("three", classes=3, sites=dict.fromkeys(c.hospitals, (100, 100)))
    c.open()
    clients.start_reading()
    def cohort() -> list[str]:
        return clients.wait(clients.submit("t0", "three", wait=False))["score"]["hospitals"]
    cohorts = [cohort()]
    def together() -> list[list[str]]:
        kinds = {hospital: [hospital in names for names in cohorts] for hospital in c.hospitals}
        return sorted(map(list, {tuple(h for h in c.hospitals if kinds[h] == kind) for kind in kinds.values()}), key=lambda names: (-len(names), names))
    for _ in range(2):
        with c.fault("killed", [rng.choice(together()[0])]):
            cohorts.append(cohort())
        clients.drain()
    gone = [rng.choice(names) for names in together()]
    gone += rng.sample([hospital for hospital in c.hospitals if hospital not in gone], 5 - len(gone))
    c.begin("killed", gone)(for_good=True)
    with c.fault("killed", c.members[-1:]):
        for hospital in gone:
            clients.approve(c.members[:c.f + 1], "revoke", "hospital", hospital, **expect("49", None))
            c.history.write("revoked", node=hospital)
    until(lambda: "error" not in clients.submit("t1", "three", wait=False, **expect("16", None, "not_open", "not_allowed", "closed")), 30, step=5)
    c.history.write("remaining", challenge="three", team="t1", hospitals=[hospital for hospital in c.hospitals if hospital not in gone])


@promise("7")
def scored_while_that_is_safe(h: History) -> Findings:
    for e in h.of["remaining"]:
        cohorts = {frozenset(score["hospitals"]) for score in h.scores.values()} | {frozenset(e["hospitals"])}
        if all(safe for safe, _ in exposures(h, {(e["challenge"], False): cohorts})):
            yield any(score["team"] == e["team"] for score in h.scores.values()), f"nothing more was scored, though a sum over {e['hospitals']} would expose nobody"


@caught_by("7", "a-loss-in-every-cell")
def no_cohort_is_found(h: History) -> None:
    h.of["remaining"][0].update(team="nobody", hospitals=h.setup["hospitals"])
