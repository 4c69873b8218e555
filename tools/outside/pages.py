"""Scenarios with the members' web pages and the checker in a browser, and the judge's checks of those."""
import html.parser
import os
import random
import re
import threading
import time
from pathlib import Path

from browser import Browser
from consortium import WEB_PORT, Consortium, each
from history import History
from promises import Findings, promise
from scenarios import Clients, scenario, usual_start
from selftest import caught_by

MARKUP = "\"'><blink data-chosen=1>x</blink>"
MIB = 1 << 20


class Page(html.parser.HTMLParser):
    """What a browser would make of a page: its text, what it loads, any markup of MARKUP's, and the submissions to which each table links."""

    def __init__(self, source: str) -> None:
        super().__init__()
        self.text, self.loads, self.chosen, self.tables, self.in_a_table = "", [], [], [], False
        self.feed(source)

    def handle_starttag(self, tag: str, attrs: list) -> None:
        given = dict(attrs)
        self.chosen += [tag] * (tag == "blink" or "data-chosen" in given)
        self.loads += [given[name] for name in ["src", "action", *["href"] * (tag != "a")] if given.get(name)]
        if tag == "table":
            self.tables.append([])
            self.in_a_table = True
        elif self.in_a_table and (number := re.fullmatch(r"/submissions/(\d+)", given.get("href") or "")):
            self.tables[-1].append(int(number[1]))

    def handle_endtag(self, tag: str) -> None:
        self.in_a_table &= tag != "table"

    def handle_data(self, data: str) -> None:
        self.text += data


@scenario
def web_pages(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """Every title holds markup. Pages are read from each member while a board has two cohorts, while members are cut off, and after a final."""
    c.serves_pages = True
    c.found(hospitals=10, teams=4)
    closes = int(time.time()) + 150
    c.admit("exact", closes=closes, final=True)
    c.open()
    clients.start_reading()
    clients.approve(c.members[:2], "amend", "exact", "--title", MARKUP, "--description", MARKUP, "--contact", MARKUP, must_work="123")
    def submit(team: str) -> dict:
        return clients.submit(team, "exact", clients.new_model("exact", "linear"), flags=["--title", MARKUP])
    first = each(submit, c.teams[:2])[0]["tally"]
    def browse(members: list[str], cut_off: bool = False) -> None:
        def visit(member: str, path: str) -> None:
            status, source = c.get(member, path, WEB_PORT, timeout=30)
            page = Page(source)
            c.history.write("page", node=member, path=path, status=status, cut_off=cut_off, loads=page.loads, chosen=page.chosen, tables=page.tables, quotes=MARKUP in page.text)
        paths = ["/", "/challenges/exact", "/challenges/exact/final", "/challenges/exact/about", f"/submissions/{first}", "/teams/t0", "/jobs", "/consortium", "/verify"]
        each(lambda job: visit(*job), [(member, path) for path in paths for member in members])
    with c.fault("killed", rng.sample(c.hospitals, 1)):
        each(submit, c.teams[2:])
        browse(c.members)
    for count in (1, 2):
        with c.fault("cut_off", apart := rng.sample(c.members, count)):
            sending = clients.in_background(submit, "t0")
            time.sleep(3)
            browse(apart, cut_off=True)
        sending.join()
    time.sleep(max(0, closes + 2 - time.time()))
    clients.drain()
    browse(c.members)


@promise("71", "A member that is not current answers with 503, and a published score still shows.")
def stale_pages_say_so(h: History) -> Findings:
    for e in (e for e in h.of["page"] if e["cut_off"]):
        if e["path"].startswith("/submissions/"):
            yield e["quotes"], f"{e['node']} was cut off, and did not show {e['path']}"
        elif e["path"].startswith(("/challenges/", "/teams/")):
            yield e["status"] == 503 and not any(e["tables"]), f"{e['node']} was cut off, and answered {e['path']} with {e['status']}"


@promise("72", "Pages load nothing from elsewhere, no chosen text becomes markup, and no board's table mixes cohorts or a final with the rest.")
def pages_are_plain(h: History) -> Findings:
    listed = set()
    for e in h.of["page"]:
        yield not e["chosen"] and all(re.match(r"/(?!/)|#|data:", address) for address in e["loads"]), f"{e['path']} has the markup {e['chosen']}, and loads {e['loads']}"
        for table in e["tables"] if e["path"].startswith("/challenges/") else []:
            kinds = {(h.last_scores[tally]["final"], frozenset(h.last_scores[tally]["hospitals"])) for tally in table}
            listed |= {final for final, _ in kinds}
            yield len(kinds) <= 1, f"at {h.when(e['at'])} a table of {e['path']} mixes {table}"
    if h.of["page"]:
        yield len(listed) == 2 and any(e["quotes"] for e in h.of["page"]), "the pages lack a board, the final or the titles, so the scenario shows nothing"


@caught_by("71", "web-pages")
def an_old_board_is_shown(h: History) -> None:
    next(e for e in h.of["page"] if e["cut_off"] and e["path"] == "/challenges/exact")["status"] = 200


@caught_by("72", "web-pages")
def one_table_has_every_score(h: History) -> None:
    next(e for e in h.of["page"] if e["path"] == "/challenges/exact")["tables"] = [list(h.last_scores)]


@scenario
def eager_visitors(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """For 150 s under load, eight visitors of one member download its largest file over and over."""
    c.serves_pages = True
    usual_start(c, clients, hospitals=5, teams=4)
    clients.load(0.5, deadline=("74", 30))
    def download(member: str) -> None:
        began, over = time.time(), threading.Event()
        threading.Timer(150, over.set).start()
        def visitor(_: int) -> int:
            return sum(len(c.get(member, "/checker.html", WEB_PORT, timeout=60)[1]) for _ in iter(over.is_set, True))
        c.history.write("visited", node=member, bytes=sum(each(visitor, range(8), at_once=8)), began=began)
    download(rng.choice(c.members))


@promise("74", "A member sends its visitors 32 MiB and then at most 4 MiB a second, and scores go on.")
def visitors_have_a_fixed_part(h: History) -> Findings:
    for e in h.of["visited"]:
        rate = (e["bytes"] / MIB - 32) / (e["at"] - e["began"])
        yield 0.5 < rate <= 4, f"{e['node']} sent its visitors {rate:.1f} MiB a second"


@caught_by("74", "eager-visitors")
def each_visitor_has_the_whole_rate(h: History) -> None:
    h.of["visited"][0]["bytes"] *= 8


@scenario
def checker_in_a_browser(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A member's page, and the one file with no network, get a true receipt, forged ones, a wrong model and another consortium's trust file."""
    c.serves_pages = True
    usual_start(c, clients, hospitals=5, teams=2)
    saved = [clients.submit(team, "noisy", clients.new_model("noisy", "linear")) for team in c.teams]
    clients.call("receipt", "receipt", saved[0]["tally"], "--out", "true.receipt", must_work="73")
    own, another = (clients.kept[clients.original(s)] for s in saved)
    c.run("consortium", "create", "hills", *[f"{m}/{m}.card" for m in c.members], "--out", "hills.json")
    c.run("checker", "--out", "checker.html")
    flaws = [{}, {"model": another}, {"trust": "hills.json"}]
    for number in range(3):
        content = bytearray(Path("true.receipt").read_bytes())
        content[rng.randrange(len(content))] ^= 1 << rng.randrange(8)
        Path(f"forged-{number}.receipt").write_bytes(content)
        flaws.append({"receipt": f"forged-{number}.receipt"})
    for address, prefix in [(f"http://{c.network.address['m0']}:{WEB_PORT}/verify", []), (Path("checker.html").resolve().as_uri(), ["unshare", "--net"])]:
        with Browser([*prefix, os.environ["CHROMIUM"]]) as browser:
            for flaw in flaws:
                c.history.write("checked in a browser", address=address, flaw=flaw, verdict=browser.check(address, {"receipt": "true.receipt", "trust": "trust.json", "model": own} | flaw))


@promise("73", "The checker in a browser passes a true receipt, and refuses a forged one, a wrong model and a wrong trust file.")
def browsers_check(h: History) -> Findings:
    for e in h.of["checked in a browser"]:
        yield e["verdict"] == ("failed" if e["flaw"] else "passed"), f"with {e['flaw'] or 'no flaw'}, {e['address']} says {e['verdict']!r}"


@caught_by("73", "checker-in-a-browser")
def any_model_will_do(h: History) -> None:
    h.of["checked in a browser"][1]["verdict"] = "passed"
