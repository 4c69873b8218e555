"""Scenarios on narrow lines. They need `tc`."""
import contextlib
import json
import subprocess

from consortium import each, shell
from scenarios import SHIPPED_NOISE, scenario


@contextlib.contextmanager
def downlink(c, node, mbit):
    """What the node gets passes a router with that rate and a queue of 100 ms."""
    device = ["dev", c.network.port(node), "root"]
    shell("tc", "qdisc", "replace", *device, "tbf", "rate", f"{mbit}mbit", "burst", "16k", "latency", "100ms")
    yield
    shell("tc", "qdisc", "del", *device)


def received(c, node):
    return json.loads(subprocess.check_output([*c.network.enter(node), "ip", "-j", "-s", "link", "show", "lan"]))[0]["stats64"]["rx"]["bytes"]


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
    with c.fault("unreliable", ["m0"]), downlink(c, "m0", 10):
        with c.fault("restored", ["m0"], "emptied"):
            before, due = received(c, "m0"), evidence(c, "m1")
        whole, took = c.becomes_whole("m0", 330)
        c.history.write("narrow rebuild", node="m0", mbit=10, whole=whole, took=took, received=received(c, "m0") - before, due=due, holds=evidence(c, "m0"),
                        ready=c.healthy("m0"), says=c.get("m0", "/health/whole")[1][:300])
