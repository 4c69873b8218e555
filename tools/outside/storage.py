"""Scenarios about members' disks: nearly full ones, bare archives, unfinished uploads and a newcomer's. Each has its check."""
import os
import random
import shutil
import time
from pathlib import Path

from consortium import Consortium, each, read, until, write
from history import History
from lines import narrow
from promises import TITLES, Findings, promise
from scenarios import Clients, scenario, start_newcomer, usual_start
from selftest import caught_by

GIB = 1 << 30


def files_under(folder: str) -> list[Path]:
    return sorted(path for path in Path(folder).rglob("*") if path.is_file())


@scenario
def nearly_full_disks(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """With scores pending, every member's disk is filled to within a tenth, and one restarts. A team then sends a model and a job, before and after there is room."""
    usual_start(c, clients, hospitals=5, teams=4, disk="small", training=5)
    write("job.toml", 'challenge = "noisy"\nmodel = "logistic"\nexact_sums = true\nrounds = 2\n[scaling]\n"*" = [0, 60]\n')
    def train(timeout: int, **notes) -> None:
        clients.call("short job", "train", "job.toml", "--key", "teams/t3.key", "--out", "job.onnx", timeout=timeout, **notes)
    with c.fault("unreliable", c.members):
        with c.fault("killed", ["h0"]):
            pending = each(lambda team: clients.submit(team, "noisy", wait=False), c.teams[:3])
            for member in c.members:
                disk = shutil.disk_usage(c.data(member))
                Path(f"{c.data(member)}/ballast").write_bytes(bytes(disk.free - disk.total // 12))
            c.begin("killed", rng.sample(c.members, 1))()
            time.sleep(12)
            clients.submit("t3", "exact", wait=False, tries=1, timeout=10, must_fail="284")
            train(10, must_fail="284")
        each(lambda saved: clients.wait(saved, must_work="284"), pending)
        for member in c.members:
            os.remove(f"{c.data(member)}/ballast")
    clients.submit("t3", "exact", deadline=("284", 60))
    train(60, must_work="284")


TITLES["284"] = "A member whose disk is nearly full takes no new submission or job, and finishes what is saved."


@scenario
def bare_archive(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A challenge closes while one member's archive is an empty folder, as if its storage were not mounted. All restart, and later the storage is back."""
    usual_start(c, clients, hospitals=5, teams=4)
    each(lambda team: clients.submit(team, "exact"), c.teams)
    clients.drain()
    bare, *others = rng.sample(c.members, 4)
    def archived(member: str) -> int:
        return sum(not path.name.endswith(".mounted") for path in files_under(f"{member}/archive"))
    clients.approve(others[:2], "amend", "exact", "--withdraw-challenge", must_work="123")
    with c.fault("killed", c.members):
        os.rename(f"{bare}/archive", f"{bare}/storage")
        os.mkdir(f"{bare}/archive")
    for _ in range(2):  # evidence moves at each start
        until(lambda: all(map(c.healthy, c.members)), 60)
        time.sleep(3)
        c.begin("killed", c.members)()
    until(lambda: all(map(archived, others)), 60)
    with c.fault("killed", [bare]):
        c.history.write("bare archive", written=len(files_under(f"{bare}/archive")), by_the_others=[archived(member) for member in others])
        shutil.rmtree(f"{bare}/archive")
        os.rename(f"{bare}/storage", f"{bare}/archive")


@promise("285", "A member moves evidence only to storage that its operator has marked.")
def only_marked_storage(h: History) -> Findings:
    for e in h.of["bare archive"]:
        yield not e["written"] and all(e["by_the_others"]), f"an unmarked archive got {e['written']} files, and marked ones {e['by_the_others']}"


@caught_by("285", "bare-archive")
def a_mount_point_is_written_to(h: History) -> None:
    h.of["bare archive"][0]["written"] = 1


@scenario
def abandoned_uploads(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """One team begins 80 uploads at each member, and another five of 1 GiB. Neither ends any. A third has begun one before, and then submits a model of 12 MB."""
    from signers import Signer  # it needs the stubs
    c.begin_before_midnight(12 * 3600)  # a submission names its day
    c.found(hospitals=5, teams=3)
    c.admit("three", classes=3, settings=f"max_model_bytes = {GIB}")
    for hospital in c.hospitals:
        write(f"{hospital}/hospital.toml", "allow_large_models = true\n" + read(f"{hospital}/hospital.toml"))
    c.open()
    clients.start_reading()
    signer, part = Signer(clients), rng.randbytes(16 << 10)
    begun = {(team, size): [signer.submission(team, "three", rng.randbytes(32).hex(), size) for _ in range(count)]
             for team, size, count in [("t0", 12_000_000, 1), ("t1", 12_000_000, 80), ("t2", GIB, 5)]}
    def abandon(member: str) -> None:
        for (team, _), submissions in begun.items():
            for signed in submissions:
                signer.upload(team, member, signed, part)
        for (team, size), submissions in begun.items():
            c.history.write("abandoned", node=member, team=team, size=size, held=sum(signer.upload(team, member, signed) > 0 for signed in submissions))
    each(abandon, c.members)
    clients.submit("t0", "three", clients.new_model("three", size=12_000_000), deadline=("335", 60))


@promise("335", "One team's unfinished uploads come to at most 2 GiB and 64 models, and crowd out no other team's.")
def uploads_are_bounded(h: History) -> Findings:
    for e in h.of["abandoned"]:
        yield 1 <= e["held"] <= min(64, 2 * GIB // e["size"]), f"{e['node']} holds {e['held']} uploads of {e['size']} bytes for {e['team']}"


@caught_by("335", "abandoned-uploads")
def a_third_gibibyte_is_taken(h: History) -> None:
    next(e for e in h.of["abandoned"] if e["size"] == GIB)["held"] = 3


@scenario
def slow_newcomer(c: Consortium, clients: Clients, rng: random.Random) -> None:
    """A newcomer's line needs half a minute for the saved models, and it is killed on the way. Its disk is searched as it takes office. An old receipt is checked before and after."""
    usual_start(c, clients, hospitals=5, teams=6)
    saved = each(lambda team: clients.submit(team, "noisy", clients.new_model("noisy", size=3_000_000)), c.teams, at_once=2)
    ends = {s["tally"]: Path(clients.file_of(s)).read_bytes()[-32:] for s in saved}  # which are random, so that no compression hides them
    clients.call("receipt", "receipt", saved[0]["tally"], "--out", "receipts/old.receipt", party="t0")
    def verify(knows: bool, *flags: str, party: str | None = None) -> None:
        answer = clients.call("verify", "verify", "receipts/old.receipt", *flags, party=party, timeout=None)
        c.history.write("verified", knows=knows, says="handed over" in str(answer))
    verify(False, party="t0")
    clients.load(0.3, kind="linear")
    leaver, *stayers = rng.sample(c.members, 4)
    with c.fault("unreliable", [leaver, "m4"]):
        start_newcomer(c, "m4", leaver)
        with narrow(c, ["m4"], down=5):
            clients.approve(stayers, "replace", leaver, "../m4/m4.card", must_work="48")
            time.sleep(rng.uniform(2, 12))
            c.begin("killed", ["m4"])()
            in_office = until(lambda: "m4" in [m["name"] for m in clients.call("consortium", "consortium", "show", party="t0", timeout=10).get("members", [])], 240)
            with c.fault("paused", ["m4"]):
                time.sleep(0.3)
                disk = b"".join(path.read_bytes() for path in files_under(c.data("m4")))
            c.history.write("took office", in_office=in_office, lacks=[tally for tally, end in ends.items() if end not in disk])
    verify(True, party="t0")
    verify(True, "--trust", clients.trust_only(*stayers))
    verify(False)


@promise("287", "A newcomer takes office only once it holds every model.")
def newcomers_are_whole(h: History) -> Findings:
    for e in h.of["took office"]:
        yield e["in_office"] and not e["lacks"], f"the newcomer is {'in' if e['in_office'] else 'not in'} office, and lacks the models of {e['lacks']}"


@caught_by("287", "slow-newcomer")
def a_handover_does_not_wait(h: History) -> None:
    h.of["took office"][0]["lacks"] = [1]


@promise("342", "`verify` says if a receipt's signers have handed over, as far as the trust file and earlier answers show.")
def retired_signers_are_named(h: History) -> Findings:
    for e in h.of["verified"]:
        yield e["says"] == e["knows"], f"at {h.when(e['at'])} a client that {'knows' if e['knows'] else 'does not know'} of a handover was told otherwise"


@caught_by("342", "slow-newcomer")
def a_handover_is_not_mentioned(h: History) -> None:
    h.of["verified"][1]["says"] = False
