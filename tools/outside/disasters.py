"""Scenarios in which more than f members lose their disks, and those that hold the newest history are out of reach. losses.py judges them."""
import contextlib
import glob
import os
import shutil
import time
from time import sleep

import operators
from consortium import WEB_PORT, each, read, shell, until, write
from scenarios import BRIEF_FAULTS, SHARP_NOISE, SHIPPED_NOISE, churn, expect, hand_over, scenario, usual_start

LOSSES = ["emptied", "rolled_back"]
LIES = ["derail", "mislead", "cheat", "censor", "bluff"]


def note_standing(c, clients, why, members):
    """Records what each of these members says of itself."""
    def standing(member):
        for challenge in c.challenges:
            clients.read_from(member, challenge)
        status, says = c.get(member, "/health/ready")
        runs = member in c.processes
        return dict(runs=runs, ready=status == 200, says=says[:2000] if runs else read(f"{member}/log")[-2000:])
    c.history.write("standing", why=why, members=dict(zip(members, each(standing, members, at_once=12))))


def note_folders(c, why, members):
    for member in members:
        sizes = {}
        for path in glob.glob("**", root_dir=c.data(member), recursive=True):
            with contextlib.suppress(FileNotFoundError):
                if not os.path.isdir(full := f"{c.data(member)}/{path}"):
                    sizes[path] = os.path.getsize(full)
        c.history.write("folder", why=why, node=member, sizes=sizes)


def strike(c, clients, losses, stale, away, challenge, seconds, just_before=lambda: None):
    """Every team is scored while the stale members are down. Then members lose their disks, each as `losses` says, and start again with
    the stale ones. That makes a quorum, none of which has those scores. The survivors are out of reach, in the way that `away` names.

    Returns the survivors, a function that brings them back, and one that tells the judge that the ledger is due again."""
    survivors = [m for m in c.members if m not in [*losses, *stale]]
    c.back_up(losses)
    end_absence = c.begin("killed", stale)
    late = each(lambda team: clients.submit(team, challenge, clients.new_model(challenge, "linear"), wait=False), c.teams)
    waits = [clients.in_background(clients.wait, saved) for saved in late if "error" not in saved]
    until(lambda: not any(thread.is_alive() for thread in waits), 120)
    sleep(3)
    just_before()
    end_disaster = c.begin("unreliable", c.members)
    ends = [c.begin("restored", [member], how) for member, how in losses.items()]
    bring_back = c.begin(away, survivors)
    note_folders(c, "before", survivors)
    began = time.time()
    end_absence()
    for end in ends:  # one at a time, as the guide has it
        end()
        sleep(5)
    in_reach = [*losses, *stale]
    until(lambda: all(map(c.healthy, in_reach)), seconds, step=1)
    clients.submit("t1", "exact", clients.new_model("exact", "linear"), wait=False, party="a new machine", tries=1, timeout=20)
    note_standing(c, clients, "stopped", in_reach)
    c.history.write("advice", node=in_reach[0], doctor=operators.doctor(c, in_reach[0]), board=c.get(in_reach[0], "/", WEB_PORT, timeout=30)[1])
    c.history.write("disks lost", began=began, lost=list(losses), intact_in_reach=list(stale))
    return survivors, bring_back, end_disaster


def recover_with_everyone(c, clients, bring_back, end_disaster, liars=()):
    """The operators wait for the survivors, so they sign nothing away."""
    bring_back()
    sleep(20)
    note_standing(c, clients, "reunited", c.members)
    operators.recover(c, clients, pause=5)
    c.await_wholeness([m for m in c.members if m not in liars])
    end_disaster()


def survivors_out_of_reach(c, clients, members, how, away):
    c.serves_pages = True
    c.found(members, hospitals=6, teams=4)
    for name, noise in [("shipped", SHIPPED_NOISE), ("exact", None)]:
        c.admit(name, noise=noise, proof_sample=14000, settings='inference = "required"')
    c.open()
    clients.start_reading()
    each(lambda team: clients.submit(team, "shipped", clients.new_model("shipped", "linear")), c.teams)
    sleep(3)
    lost = c.quorum - (c.f if how == "emptied" else 0)
    _, *ends = strike(c, clients, dict.fromkeys(c.members[:lost], how), c.members[lost:c.quorum], away, "shipped", 60)
    recover_with_everyone(c, clients, *ends)
    clients.submit("t0", "shipped", clients.new_model("shipped", "linear"), wait=False, deadline=("7", 60))


@scenario
def l220(c, clients, rng):
    """Three of four members go back to backups that lack some scores, while the survivor is paused."""
    survivors_out_of_reach(c, clients, 4, "rolled_back", "paused")


@scenario
def l220_of_12(c, clients, rng):
    """Likewise nine of twelve."""
    survivors_out_of_reach(c, clients, 12, "rolled_back", "paused")


@scenario
def l220_no_backups(c, clients, rng):
    """One member of four is down for some scores. Two then start on empty folders, while the fourth is cut off."""
    survivors_out_of_reach(c, clients, 4, "emptied", "cut_off")


@scenario
def l220_no_backups_of_12(c, clients, rng):
    """Likewise with three down, six on empty folders, and three cut off."""
    survivors_out_of_reach(c, clients, 12, "emptied", "cut_off")


def start_with_a_tight_budget(c, clients, members, teams, study=False):
    c.serves_pages = True
    c.found(members, hospitals=6, teams=teams)
    c.admit("noisy", noise=SHARP_NOISE)
    c.admit("exact")
    c.admit("tight", noise={"epsilon": 8, "teams": teams, "scores_per_team": 1} | ({} if study else {"uniform": "true"}))
    c.open()
    clients.start_reading()


def draw_strike(c, clients, rng, challenge, liars=(), lies=LIES, **options):
    """The liars keep their disks and are in reach, and begin to lie as the others start."""
    honest = rng.sample([m for m in c.members if m not in liars], len(c.members) - len(liars))
    stale = [*liars, *honest[:rng.randint(0, c.f - len(liars))]]
    losses = {member: rng.choice(LOSSES) for member in honest[len(stale) - c.quorum:]}
    with c.fault("lying", liars, rng.choice(lies)):
        return strike(c, clients, losses, stale, rng.choice(["killed", "paused", "cut_off"]), challenge, rng.uniform(15, 40), **options)


def sign_away(c, clients, rng, liars=(), hospitals_are=("killed", *LOSSES), **options):
    """A whole budget is spent in a history that the operators then give up. The teams try to spend it again."""
    c.back_up(c.hospitals)
    lies = [how for how in LIES if how != "cheat"]  # which must stay on record, and this record is given up
    go_on_without(c, clients, *draw_strike(c, clients, rng, "tight", liars, lies, **options), rng.choice(hospitals_are))


def go_on_without(c, clients, survivors, bring_back, end_disaster, hospitals_are, once_signed=lambda: None):
    c.may_exit |= {*survivors, *c.hospitals}
    end_doubt = c.begin("unreliable", c.hospitals)
    with c.fault(hospitals_are, c.hospitals):
        plan = operators.recover(c, clients, without=survivors, pause=5)  # nobody lies now, since the plan needs everyone who is left
        once_signed()
        c.await_wholeness([m for m in c.members if m not in survivors])
    for party in [*c.teams, *c.members, "reader", "setup"]:  # they are told, and forget what they saw
        shutil.rmtree(f"state/{party}", ignore_errors=True)
    forgotten = list(c.challenges) if plan and plan["height"] == 0 else []  # every folder in reach was empty, so the whole ledger is signed away
    refusals = expect("347", "not_found") if forgotten else expect("347", None, "budget", "closed", "not_open", "not_allowed")
    each(lambda team: clients.submit(team, "tight", clients.new_model("tight", "linear"), wait=False, **refusals), c.teams)
    bring_back()
    sleep(30)
    note_standing(c, clients, "reunited", c.members)
    c.kill(survivors)
    for member in survivors:  # only one that still holds the lost blocks has a reason to stop again
        os.rename(f"{member}/log", f"{member}/log-of-the-lost-history")
        c.start(member)
    until(lambda: not c.processes.keys() & survivors, 30)
    note_standing(c, clients, "restarted", survivors)
    c.kill(survivors)
    note_folders(c, "after", survivors)
    for member in survivors:
        os.rename(c.data(member), f"{member}/kept")
    c.may_exit -= set(survivors)
    c.recover(survivors)
    for saved in (s for team in c.teams for s in clients.call("team status", "status", "--key", f"teams/{team}.key", team=team).get("submissions") or []):
        if saved["stage"] == "collecting":  # hospitals rightly leave these pending for good
            clients.approve(c.members[:c.f + 1], "set-aside", saved["tally"], "--reason", "requested", tally=saved["tally"])
    c.kill(c.hospitals)
    for hospital in c.hospitals:  # its operator follows the new history, as operations.md says
        write(f"{hospital}/hospital.toml", read(f"{hospital}/hospital.toml").replace("\n[[challenge]]\n", "\n[[challenge]]\nreport = false\n"))
        shell("rm", "-f", f"{c.data(hospital)}/seen")
    if forgotten:
        each(lambda m: c.run("member", "admit", "hospital", *[f"../{h}/{h}.card" for h in c.hospitals], folder=m), c.members[:c.f + 1])
    c.admit("later", noise=SHARP_NOISE)
    c.open("later")
    for name in forgotten:
        del c.challenges[name]
    clients.readable = list(c.challenges)
    c.may_exit -= set(c.hospitals)
    end_doubt()
    end_disaster()
    clients.submit("t0", "later", deadline=("7", 60))


@scenario
def signed_loss(c, clients, rng):
    """Operators restart the ledger without its survivor, and so give up scores that spent a whole budget. The survivor then returns."""
    start_with_a_tight_budget(c, clients, 4, teams=4)
    each(lambda team: clients.submit(team, "noisy"), c.teams)
    sign_away(c, clients, rng)


@scenario
def signed_loss_after_a_false_start(c, clients, rng):
    """Likewise, but first the hospitals go back to copies from before those scores, and are killed as soon as they are ready."""
    def false_start(hospital):
        with c.fault("unreliable", [hospital]):
            c.begin("rolled_back", [hospital])()
            until(lambda: c.healthy(hospital), 60, step=0.05)
            c.kill([hospital])
    start_with_a_tight_budget(c, clients, 4, teams=4)
    each(lambda team: clients.submit(team, "noisy"), c.teams)
    sleep(6)
    sign_away(c, clients, rng, hospitals_are=["killed"], just_before=lambda: each(false_start, c.hospitals))


def has_heard_of_the_recovery(member):
    return "as generation 1" in read(f"{member}/log")


def lose_a_pending_score(c, clients, losses, once_signed=lambda: None, all_have_served=True):
    """Two tallies are collecting when the backups are made. Half of the hospitals see nothing after that, and the rest get them scored. That is then signed away."""
    c.found(4, hospitals=10, teams=4)
    for name, noise in [("tight", SHARP_NOISE), ("exact", None)]:
        c.admit(name, noise=noise)
    c.open()
    clients.start_reading()
    if all_have_served:
        clients.submit("t1", "exact")
    end_doubt = c.begin("unreliable", c.hospitals)
    c.kill(c.hospitals[4:])
    pending = [clients.submit("t0", name, clients.new_model(name, "linear"), wait=False) for name in c.challenges]
    sleep(15)
    c.kill(c.hospitals)
    *in_reach, survivor = c.members
    c.back_up(losses)
    ends = [c.begin("killed", [m for m in in_reach if m not in losses])]
    each(c.start, c.hospitals[5:])
    each(clients.wait, pending)
    end_disaster, bring_back = c.begin("unreliable", c.members), c.begin("killed", [survivor])
    note_folders(c, "before", [survivor])
    ends += [c.begin("restored", [member], how) for member, how in losses.items()]
    began = time.time()
    for end in ends:
        end()
    c.history.write("disks lost", began=began, lost=list(losses), intact_in_reach=[m for m in in_reach if m not in losses])
    go_on_without(c, clients, [survivor], bring_back, end_disaster, "killed", once_signed)
    end_doubt()


@scenario
def lost_score(c, clients, rng):
    """Operators give up the scores of tallies that are pending in the backups. Five hospitals never saw those, and must not be summed again."""
    lose_a_pending_score(c, clients, dict.fromkeys(["m0", "m1", "m2"], "rolled_back"))


@scenario
def lost_first_score(c, clients, rng):
    """Likewise, but those hospitals have never reported. They are on their own folders, so they must join a later challenge."""
    lose_a_pending_score(c, clients, dict.fromkeys(["m0", "m1", "m2"], "rolled_back"), all_have_served=False)


@scenario
def lost_score_hidden(c, clients, rng):
    """Likewise, though two folders are said to be intact: one is behind, and the other is a faulty member's, which hides the scores."""
    lose_a_pending_score(c, clients, {"m0": "on_a_snapshot", "m1": "rolled_back"})


@scenario
def lost_score_signed_twice(c, clients, rng):
    """Likewise, but one signer restarts before it enters the new generation. In the second plan, the others' folders are intact."""
    signers = ["m0", "m1", "m2"]
    def restart_the_last():
        until(lambda: sum(map(has_heard_of_the_recovery, signers)) > 1, 30, step=0.002)
        with c.fault("killed", [min(signers, key=has_heard_of_the_recovery)]):
            sleep(5)
        sleep(10)
        operators.recover(c, clients, without=["m3"])
    lose_a_pending_score(c, clients, dict.fromkeys(signers, "rolled_back"), restart_the_last)


@scenario
def drawn_disasters(c, clients, rng):
    """Among four or seven members under load, the seed draws liars, lost disks, old copies and cuts: within f, and then beyond it.
    The operators wait for the survivors of the first disaster, and sign those of the second away."""
    members = rng.choice([4, 7])
    liars = rng.sample([f"m{i}" for i in range(members)], rng.randint(1, (members - 1) // 3))
    c.rogues |= set(liars)
    start_with_a_tight_budget(c, clients, members, teams=12)
    honest = [m for m in c.members if m not in liars]
    clients.load(0.4, ["noisy", "exact"], at_most=15 * len(c.teams))
    c.back_up(c.members)
    def within_f():
        lost = rng.sample(honest, rng.randint(1, c.f))
        with c.fault("lying", liars[:c.f - len(lost)], rng.choice(LIES)):
            sleep(rng.uniform(2, 8))
            with c.fault(rng.choice(LOSSES), lost), c.fault(rng.choice(BRIEF_FAULTS), rng.sample([m for m in c.members if m not in lost], rng.randint(0, c.f))):
                each(c.start, lost)
                sleep(rng.uniform(1, 12))
        churn(c, rng, 8, members=[1, c.f + 1, members], longest=4)
    for _ in range(2):
        within_f()
    _, *ends = draw_strike(c, clients, rng, "noisy", liars)
    with c.fault("lying", liars, lie := rng.choice(LIES)):
        recover_with_everyone(c, clients, *ends, liars)
        if lie == "bluff":
            until(lambda: all(map(c.healthy, liars)), 60)
        else:
            c.await_wholeness(liars)
        each(lambda team: clients.submit(team, "noisy"), c.teams[:4])  # so that there is something to lie about
    c.await_wholeness(liars)  # one that bluffs fetches nothing until now
    within_f()  # an old copy is now of the generation before
    clients.load_over.set()
    clients.drain()
    sign_away(c, clients, rng, liars[:rng.randint(0, len(liars))])


def start_small(c, clients, members=4):
    c.serves_pages = True
    usual_start(c, clients, members=members, hospitals=5, teams=4)
    each(lambda team: clients.submit(team, "noisy"), c.teams)


@scenario
def overtaken_recovery(c, clients, rng):
    """One disk is lost while another member is cut off, and a quorum signs a plan without that one. The first to learn of that drops out at once, and the
    absent one returns, so the rest may go on as if there had been no plan. Another disk is then lost, and operators do whatever their members say."""
    start_small(c, clients)
    lost, away, *intact = rng.sample(c.members, 4)
    c.may_exit |= set(c.members)
    with c.fault("unreliable", c.members):
        with c.fault("cut_off", [away]):
            c.begin("restored", [lost], "emptied")()
            plans = []
            until(lambda: plans.append(operators.ask(clients, lost, [away])) or "plan" in plans[-1], 90, step=1)
            signers = [*intact, lost]
            for member in signers:
                operators.ask(clients, member, [away], "--sign", plans[-1]["plan"], must_work="RUN")
            until(lambda: any(map(has_heard_of_the_recovery, signers)), 20, step=0.005)
            *intact, first = sorted(signers, key=has_heard_of_the_recovery)
            end_outage = c.begin("killed", intact)
            end_absence = c.begin("killed", [first])
        end_outage()
        until(lambda: all(map(c.healthy, intact)), 20)
        each(lambda team: clients.submit(team, "noisy", wait=False, tries=1, timeout=15), c.teams)
        sleep(8)
        end_absence()
        sleep(15)
        c.begin("restored", intact[:1], "emptied")()
        sleep(30)
        note_standing(c, clients, "reunited", c.members)
        operators.follow_advice(c, clients)
    clients.submit("t0", "exact", tries=1, wait=False, deadline=("7", 60))


@scenario
def disaster_after_a_handover(c, clients, rng):
    """A member is replaced. The newcomer then loses its disk, and two others go back to backups from before it came, while the fourth is away."""
    start_small(c, clients)
    clients.load(0.2, at_most=40)
    leaver, survivor, *restored = rng.sample(c.members, 4)
    c.back_up(restored)
    newcomer = hand_over(c, clients, rng, leaver)
    c.kill([leaver])
    with c.fault("unreliable", c.members):
        ends = [c.begin("restored", restored[:1], "rolled_back")]
        each(lambda team: clients.submit(team, "noisy"), c.teams)  # every quorum now needs the survivor
        ends += [c.begin("restored", restored[1:], "rolled_back"), c.begin("restored", [newcomer], "emptied")]
        bring_back = c.begin(rng.choice(["killed", "paused", "cut_off"]), [survivor])
        for end in ends:
            end()
        sleep(20)
        note_standing(c, clients, "stopped", [*restored, newcomer])
        recover_with_everyone(c, clients, bring_back, lambda: None)
    with c.fault("killed", [survivor]):
        clients.in_background(clients.submit, "t0", "exact", deadline=("7", 60)).join(65)
    hand_over(c, clients, rng, survivor)
    clients.submit("t0", "noisy", wait=False, deadline=("7", 60))


def repeated_disasters(c, clients, rng, members):
    c.serves_pages = True
    usual_start(c, clients, members=members, hospitals=5, training=5)
    clients.load(2 / members, at_most=12 * len(c.teams))
    clients.in_background(clients.train, "t0", "noisy", rounds=60, exact=True)
    c.back_up(c.members)
    for _ in range(4):
        sleep(rng.uniform(0, 8))
        nodes = rng.sample(c.members, members)
        lost = nodes[:rng.randint(c.f + 1, members - 1)]
        with c.fault("unreliable", c.members):
            ends = [c.begin("restored", [member], rng.choice(LOSSES)) for member in lost[:c.f]]
            sleep(4)  # the ledger now needs every survivor, so they hold all that anyone is told
            ends += [c.begin("restored", [member], rng.choice(LOSSES)) for member in lost[c.f:]]
            for end in ends:
                end()
            end_twin = c.twin(lost[0], nodes[-1:], same_disk=rng.random() < 0.5) if rng.random() < 0.4 else None
            recovering = clients.in_background(operators.recover, c, clients)
            churn(c, rng, 10, members=[1, 1, 2, members], longest=2)
            if end_twin:
                end_twin()
            recovering.join()
            sleep(rng.uniform(0, 1))
            with c.fault("killed", rng.sample(c.members, rng.randint(1, members))):  # as they enter the new generation
                sleep(rng.uniform(0, 3))
            if not until(lambda: sum(map(c.healthy, c.members)) >= c.quorum, 20):  # a plan is for the processes that it has heard
                note_standing(c, clients, "stopped", c.members)
                operators.recover(c, clients)
            c.await_wholeness(c.members)
        clients.in_background(clients.submit, rng.choice(c.teams), "noisy", deadline=("7", 60)).join(65)
        c.back_up(rng.sample(c.members, members // 2))


@scenario
def repeated_disasters_of_4(c, clients, rng):
    """Four times under load, over f members lose their disks or go back to backups of any generation. Members fail and twins run while operators sign."""
    repeated_disasters(c, clients, rng, 4)


@scenario
def repeated_disasters_of_7(c, clients, rng):
    """Likewise among seven members."""
    repeated_disasters(c, clients, rng, 7)


@scenario
def crashes_at_new_generations(c, clients, rng):
    """Twelve quick disasters. As members enter each new generation they are killed again and again."""
    usual_start(c, clients, hospitals=5, teams=4)
    clients.load(0.15)
    c.back_up(c.members)
    def logged(member):
        return read(f"{member}/log").count("as generation")
    def harass(member, before, delays):
        until(lambda: logged(member) > before, 5, step=0.005)
        for delay in delays:
            sleep(delay)
            c.begin(rng.choice(["killed", "killed", "stopped"]), [member])()
    for _ in range(12):
        nodes = rng.sample(c.members, 4)
        with c.fault("unreliable", c.members):
            ends = [c.begin("restored", nodes[:1], rng.choice(LOSSES))]
            sleep(4)  # the ledger now needs every survivor
            ends += [c.begin("restored", [member], rng.choice(LOSSES)) for member in nodes[1:rng.randint(2, 3)]]
            for end in ends:
                end()
            plans = [(member, logged(member), [rng.expovariate(1.5) for _ in range(rng.randint(0, 3))]) for member in c.members]
            operators.recover(c, clients)
            each(lambda plan: harass(*plan), plans)
            if not until(lambda: sum(map(c.healthy, c.members)) >= c.quorum, 8):
                operators.recover(c, clients)
            c.await_wholeness(c.members)
        c.back_up(rng.sample(c.members, 2))


@scenario
def hot_backups(c, clients, rng):
    """Running members are backed up under load with the guide's command. Each is then restored from its backup, and needed. A spoilt backup must fail its check."""
    usual_start(c, clients, hospitals=5, teams=8)
    clients.load(1, at_most=80)
    for member, team in zip(rng.sample(c.members, 4), c.teams):
        sleep(rng.uniform(3, 8))
        for command in ("backup", "check-backup"):
            clients.call(command, "member", command, "backup", folder=member, at_node=member, timeout=None, must_work="19")
        with c.fault("rolled_back", [member]):
            sleep(2)
        with c.fault("killed", rng.sample([m for m in c.members if m != member], 1)):
            clients.in_background(clients.submit, team, "exact", deadline=("7", 40)).join(45)
        c.damage(member, rng, ["backup/evidence/**", "backup/ledger/**"], count=1)
        clients.call("check-backup", "member", "check-backup", "backup", folder=member, timeout=None, must_fail="19")
