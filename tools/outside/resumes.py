"""A scenario in which a team's line keeps breaking, and the judge's check that its transfers go on from where they were. It needs `ss`."""
import contextlib
import random
import subprocess
import threading
from collections.abc import Callable, Iterator

from consortium import Consortium
from history import History
from lines import carried, narrow, start_for_large_models
from promises import Findings, promise
from scenarios import Clients, scenario
from selftest import caught_by


@contextlib.contextmanager
def breaking(c: Consortium, rng: random.Random) -> Iterator[list[int]]:
    """Every few seconds, all connections from the team's home are reset, or its packets are dropped for a while. Gives a list of how many each reset ended."""
    over, resets = threading.Event(), []
    def keep_breaking() -> None:
        while not over.wait(rng.uniform(3, 5)):
            resets.append(len(subprocess.check_output([*c.network.enter("home"), "ss", "--kill", "--tcp", "--no-header", "--numeric"]).splitlines()))
            if len(resets) % 3 == 0 and not over.wait(3):
                c.network.link(["home"], c.members, deliver=False)
                over.wait(rng.uniform(2, 12))
                c.network.link(["home"], c.members, deliver=True)
    thread = threading.Thread(target=keep_breaking)
    thread.start()
    yield resets
    over.set()
    thread.join()


@scenario
def breaking_line(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A team sends models of 5 and 12 MB and fetches a receipt, each of which takes several times as long as its line ever lasts. It does so again with a member down."""
    start_for_large_models(c, clients, 4, hospitals=20, teams=1)
    c.network.add("home")
    proved = clients.submit("t0", "shipped", clients.new_model("shipped", "network"))
    def send(size: int) -> None:
        clients.submit("t0", "shipped", clients.new_model("shipped", "product", size), wait=False, tries=1, timeout=180, at_node="home", must_work="680")
    def fetch() -> None:
        clients.call("receipt", "receipt", proved["tally"], "--model", clients.file_of(proved), "--out", (path := f"receipts/home-{next(clients.numbers)}.receipt"), timeout=180, at_node="home", must_work="680")
        clients.call("verify", "verify", path, "--full", "--model", clients.file_of(proved), timeout=None)
    def weigh(transfer: Callable[[], None], direction: str) -> None:
        before = carried(c, "home", direction)
        transfer()
        needed = carried(c, "home", direction) - before
        mbit = round(needed * 8 / 20e6, 3)  # at which that takes 20 s
        with c.fault("unreliable", ["home"]), narrow(c, ["home"], **{"up" if direction == "tx" else "down": mbit}), breaking(c, rng) as resets:
            transfer()
        c.history.write("resumed", direction=direction, needed=needed, carried=carried(c, "home", direction) - before - needed, resets=resets)
    for down in ([], rng.sample(c.members, 1)):
        with c.fault("killed", down):
            weigh(lambda: send(5_000_000), "tx")
            weigh(lambda: send(12_000_000), "tx")
            weigh(fetch, "rx")


@scenario
def compressed_uploads(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """On a narrow line that keeps breaking, a team sends models that compress to half. Members fail meanwhile."""
    start_for_large_models(c, clients, 4, hospitals=5, teams=1)
    c.network.add("home")
    with c.fault("unreliable", ["home"]), narrow(c, ["home"], up=2), breaking(c, random.Random(rng.random())):
        for size in (5_000_000, 10_000_000):
            model = clients.new_model("shipped", "product", size, changes=lambda _: {"text": True})
            sending = clients.in_background(clients.submit, "t0", "shipped", model, wait=False, tries=1, timeout=180, at_node="home", must_work="680")
            sending.join(rng.uniform(5, 10))
            with c.fault("killed", rng.sample(c.members, 1)):
                sending.join()


@promise("680", "After a team's connection breaks, its model and its receipt go on from where they were.")
def transfers_resume(h: History) -> Findings:
    for e in h.of["resumed"]:
        yield sum(map(bool, e["resets"])) >= 2, f"resets ended {e['resets']} connections, so the scenario shows nothing"
        yield e["carried"] < 2 * e["needed"], f"through {len(e['resets'])} resets, the line carried {e['carried']} bytes ({e['direction']}) for {e['needed']}"


@caught_by("680", "breaking-line")
def an_upload_starts_again(h: History) -> None:
    h.of["resumed"][0]["carried"] += h.of["resumed"][0]["needed"]
