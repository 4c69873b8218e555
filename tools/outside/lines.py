"""Scenarios on narrow lines, and the judge's check of the bytes that they carry. They need `tc`."""
import contextlib
import json
import subprocess
from time import sleep

from consortium import each, shell
from promises import RETURN_WAIT, promise
from scenarios import SHIPPED_NOISE, churn, scenario, usual_start
from selftest import caught_by


@contextlib.contextmanager
def narrow(c, nodes, up=None, down=None, queue_ms=100):
    """What each node sends, or gets, passes a router with that rate in Mbit/s."""
    ends = [(c.network.enter(node), "lan", up) for node in nodes if up] + [([], c.network.port(node), down) for node in nodes if down]
    for place, device, mbit in ends:
        shell(*place, "tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", f"{mbit}mbit", "burst", "16k", "latency", f"{queue_ms}ms")
    yield
    for place, device, _ in ends:
        shell(*place, "tc", "qdisc", "del", "dev", device, "root")


def carried(c, node, direction="rx"):
    return json.loads(subprocess.check_output([*c.network.enter(node), "ip", "-j", "-s", "link", "show", "lan"]))[0]["stats64"][direction]["bytes"]


def evidence(c, member):
    return int(subprocess.run(["du", "-sb", f"{c.data(member)}/evidence"], capture_output=True, text=True).stdout.partition("\t")[0] or 0)


@scenario
def narrow_rebuild(c, clients, rng):
    """After 150 scores, one member of twelve rebuilds from an empty folder under load: with no limit, and then behind 10 Mbit/s."""
    c.found(12, hospitals=10, teams=20)
    c.admit("shipped", noise=SHIPPED_NOISE, proof_sample=14000, settings='inference = "required"')
    c.open()
    clients.start_reading()
    c.history.write("overload")
    each(lambda team: clients.submit(team, "shipped", clients.new_model("shipped", "linear"), wait=False), (c.teams * 8)[:150], at_once=8)
    clients.drain()
    clients.load(0.3, kind="linear", at_most=12 * len(c.teams))
    with c.fault("emptied", ["m0"]):
        pass
    with c.fault("unreliable", ["m0"]), narrow(c, ["m0"], down=10):
        with c.fault("restored", ["m0"], "emptied"):
            before, due = carried(c, "m0"), evidence(c, "m1")
        whole, took = c.becomes_whole("m0", 330)
        c.history.write("narrow rebuild", node="m0", mbit=10, whole=whole, took=took, received=carried(c, "m0") - before, due=due, holds=evidence(c, "m0"),
                        ready=c.healthy("m0"), says=c.get("m0", "/health/whole")[1][:300])


def start_for_large_models(c, clients, members, hospitals, teams):
    c.found(members, hospitals, teams)
    c.admit("shipped", noise=SHIPPED_NOISE, proof_sample=14000)
    c.open()
    clients.start_reading()
    c.history.write("overload")


def weigh_models(c, clients, nodes, size):
    """Each team sends a small model, one a second, and then one of that size. The nodes need those, and whatever they took in for the small ones."""
    def taken_in(size):
        models, before = [clients.new_model("shipped", "product", size) for _ in c.teams], [carried(c, node) for node in nodes]
        def send(turn):
            sleep(turn)
            clients.submit(c.teams[turn], "shipped", models[turn], wait=False, tries=1, must_work="350")
        each(send, range(len(models)), at_once=len(models))
        clients.drain(300)
        return [carried(c, node) - earlier for node, earlier in zip(nodes, before)]
    for node, besides, took in zip(nodes, taken_in(0), taken_in(size)):
        c.history.write("line", node=node, carried=took, needed=len(c.teams) * size + besides)


@scenario
def busy_downlink(c, clients, rng):
    """No node fails. Eight teams send a model of 4 MB each, and one hospital of ten is behind 10 Mbit/s."""
    start_for_large_models(c, clients, 12, hospitals=10, teams=8)
    with narrow(c, ["h0"], down=10):
        weigh_models(c, clients, ["h0"], 4_000_000)


@scenario
def busy_members(c, clients, rng):
    """No node fails. Sixteen teams send a model of 5.3 MB each, and each of twelve members has 100 Mbit/s."""
    start_for_large_models(c, clients, 12, hospitals=6, teams=16)
    with narrow(c, c.members, up=100, down=100, queue_ms=50):
        weigh_models(c, clients, c.members + c.hospitals, 5_300_000)


@scenario
def team_on_dsl(c, clients, rng):
    """A team behind 1 to 10 Mbit/s sends models of up to 16 MB, each of which its line can carry within the default timeout."""
    start_for_large_models(c, clients, 4, hospitals=6, teams=1)
    c.network.add("home")
    def sent(size):
        before = carried(c, "home", "tx")
        clients.submit("t0", "shipped", clients.new_model("shipped", "product", size), tries=1, at_node="home", must_work="350")
        return carried(c, "home", "tx") - before
    besides = sent(0)
    for mbit, queue_ms, size in [(10, 200, 16e6), (5, 200, 4e6), (5, 200, 8e6), (5, 200, 16e6), (2, 200, 1e6), (2, 200, 4e6), (1, 200, 5e5), (1, 200, 2e6), (1, 1000, 2e6)]:
        with narrow(c, ["home"], up=mbit, down=10 * mbit, queue_ms=queue_ms):
            c.history.write("line", node=f"a team on {mbit} Mbit/s", carried=sent(int(size)), needed=size + besides)


@scenario
def broken_transfers(c, clients, rng):
    """Models of up to 12 MB are on their way over narrow lines, when one member of seven fails or loses its disk. Another lies. Then nodes fail briefly, in any number."""
    c.rogues.add("m0")
    start_for_large_models(c, clients, 7, hospitals=6, teams=3)
    def send(**notes):
        sent = [clients.in_background(clients.submit, team, "shipped", clients.new_model("shipped", "product", size), **notes)
                for team, size in zip(c.teams, (300_000, 4_000_000, 12_000_000))]
        sleep(rng.uniform(0.5, 8))
        return sent
    with narrow(c, c.members, up=50, down=50), narrow(c, c.hospitals, down=20):
        for how in rng.sample(["killed", "paused", "cut_off", "emptied"], 4):
            with c.fault("lying", ["m0"], rng.choice(["discard", "bluff", "mislead"])):
                sent = send(deadline=("350", 75))
                with c.fault(how, rng.sample(c.members[1:], 1)):
                    each(lambda thread: thread.join(80), sent)
        send()
        churn(c, rng, 20, members=[1, 3, 7], hospitals=[0, 2], longest=3)


@scenario
def lost_fragments(c, clients, rng):
    """Among twelve members, reports travel in fragments. Three fail or lie in one way after another, or hear hospitals and pass nothing on. One hospital's uplink is narrow."""
    faulty = rng.sample([f"m{i}" for i in range(12)], 3)
    c.rogues |= set(faulty)
    usual_start(c, clients, members=12, hospitals=10, teams=6, noise=SHIPPED_NOISE)
    others = [m for m in c.members if m not in faulty]
    def send(**notes):
        sent = [clients.in_background(clients.submit, rng.choice(c.teams), name, clients.new_model(name, "network"), **notes) for name in c.challenges]
        sleep(rng.uniform(0.5, 3))
        return sent
    with narrow(c, ["h0"], up=2, down=10):
        for how, *details in [("half_cut", others), ("paused",), ("lying", "discard"), ("half_cut", c.hospitals), ("lying", "mislead"), ("slowed", 0.05), ("emptied",)]:
            sent = send(deadline=("7", 40))
            with c.fault(how, faulty, *details):
                each(lambda thread: thread.join(45), sent + send(deadline=("7", 40)))
        for count in (4, 12):
            send()
            churn(c, rng, 1, members=[count])


@scenario
def missed_deadlines(c, clients, rng):
    """Of sixteen hospitals, two have very narrow uplinks, which must cost them no score while members fail. Then another says that it is working, and sends nothing."""
    c.rogues.add("h2")
    usual_start(c, clients, hospitals=16)
    with narrow(c, ["h0"], up=0.5, down=8, queue_ms=1000), narrow(c, ["h1"], up=1, down=8):
        for _ in range(3):
            sent = [clients.in_background(clients.submit, team, "noisy", clients.new_model("noisy", "linear")) for team in rng.sample(c.teams, 3)]
            sleep(rng.uniform(1, 5))
            churn(c, rng, 12, members=[1, 2, 4], longest=8)
            each(lambda thread: thread.join(120), sent)
    sleep(6)
    with c.fault("lying", ["h2"], "stall"):
        for name in c.challenges:
            clients.submit("t0", name, clients.new_model(name, "linear"), deadline=("37", RETURN_WAIT + 20))


@scenario
def half_cut_hospital(c, clients, rng):
    """A hospital reaches just nine members of twelve, which must cost it no score. It then reaches eight, which must cost the others one wait."""
    usual_start(c, clients, members=12, hospitals=15, teams=4, noise=SHIPPED_NOISE)
    clients.load(0.2, at_most=20)
    last, *lost = rng.sample(c.members, 4)
    def send(promise, seconds=25):
        each(lambda job: clients.submit("t0", job[0], clients.new_model(*job), deadline=(promise, seconds)), zip(c.challenges, ("linear", "product")))
    c.network.link(["h1"], lost, deliver=False)  # which is no fault, so promise 14 applies
    send("14")
    sleep(10)
    with c.fault("half_cut", ["h1"], [last]):
        send("37", RETURN_WAIT + 25)
        for _ in range(2):
            send("37")
    c.network.link(["h1"], lost, deliver=True)


@promise("350", "A narrow line fails no submission, and carries at most 1.3 times what its party needs. Promise 14 shows that it costs no hospital its place.")
def each_byte_about_once(h):
    for e in h.of["line"]:
        yield e["carried"] <= 1.3 * e["needed"], f"the line of {e['node']} carried {e['carried'] / 1e6:.1f} MB for {e['needed'] / 1e6:.1f}"


@caught_by("350", "team-on-dsl")
def model_is_sent_twice(h):
    return [{**h.of["line"][0], "carried": 2 * h.of["line"][0]["needed"]}]
