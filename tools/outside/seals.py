"""A scenario in which teams are shown their scores at the seal, and the judge's check of those receipts."""
import random
from pathlib import Path
from time import sleep

from consortium import Consortium, until
from history import History
from promises import Findings, promise
from scenarios import Clients, scenario, usual_start
from selftest import caught_by


@scenario
def shown_at_the_seal(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Every member is killed as soon as a team has its score, and one loses its disk. While they are down, the receipt is checked, and so is one with another count."""
    from decryption import Receipt  # it needs the stubs
    usual_start(c, clients, hospitals=5)
    for team, name in zip(c.teams, [*c.challenges] * 5):
        saved = clients.submit(team, name, clients.new_model(name, "linear"))
        with c.fault("killed", c.members):
            path = max(Path("receipts").glob("*.receipt"), key=lambda path: int(path.stem))
            clients.call("verify", "verify", path, "--full", "--model", clients.file_of(saved), timeout=None, must_work="300")
            if (receipt := Receipt(path.read_bytes()).wire).HasField("plaintext"):
                c.history.write("early receipt", tally=receipt.tally, counts=list(receipt.plaintext.counts))
                receipt.plaintext.counts[rng.randrange(len(receipt.plaintext.counts))] += 1
                Path("forged.receipt").write_bytes(receipt.SerializeToString())
                clients.call("verify forged", "verify", "forged.receipt", timeout=None, must_fail="300")
        if rng.random() < 0.5:
            with c.fault("emptied", rng.sample(c.members, 1)):
                sleep(1)
        until(lambda: all(map(c.healthy, c.members + c.hospitals)), 60)
    clients.to_examine = 10


@promise("300", "A receipt from before a score is published proves it as fully, and has the counts that are published.")
def early_receipts(h: History) -> Findings:
    published = {e["tally"]: e["counts"] for e in h.of["examined"]}
    for e in h.of["early receipt"]:
        yield e["counts"] == published.get(e["tally"]), f"tally {e['tally']} was published with other counts than at its seal"
    if any(c.get("must_work") == "300" for c in h.calls):
        yield h.of["early receipt"], "no receipt came before its score was published, so the scenario shows nothing"


@caught_by("300", "shown-at-the-seal")
def noise_is_drawn_again(h: History) -> None:
    h.of["early receipt"][0]["counts"][0] += 1
