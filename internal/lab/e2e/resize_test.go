package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/web/webtest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// resizing is a consortium whose members change under a steady load.
type resizing struct {
	*cluster
	task     *task
	models   int
	receipts []string
	astride  int // submissions that were saved under one roster and published under the next
	// holder, if set, is paused from before the next change until its handover. Scores are too quick to be astride one otherwise, but by luck.
	holder *local.Node
}

func (r *resizing) next() submission {
	if r.models%ledger.DailyQuota == 0 {
		r.Teams = []local.Team{r.inviteTeam(r.models)}
	}
	r.models++
	return r.submit(r.task.linear(r.models))
}

// scoreOne also keeps the receipt, to be checked at the end.
func (r *resizing) scoreOne() {
	s, file := r.next(), fmt.Sprint("receipt-", len(r.receipts))
	r.scoreOver(5, s)
	r.write(file, r.score(s).Data)
	r.receipts = append(r.receipts, file)
}

func (r *resizing) named(name string) *local.Node {
	return r.Members[slices.IndexFunc(r.Members, func(n *local.Node) bool { return n.Name == name })]
}

// approve has the first quorum of running members give a command.
func (r *resizing) approve(args ...string) {
	var running []*local.Node
	roster := r.roster()
	for _, m := range roster.Members {
		if n := r.named(m.Card.Name); n.PID() != 0 {
			running = append(running, n)
		}
	}
	for i, n := range running[:roster.Threshold] {
		words := fmt.Sprintf("%d of %d approvals", i+1, roster.Threshold)
		if i+1 == int(roster.Threshold) {
			words = "passed"
		}
		r.succeed(words, slices.Concat([]string{"member"}, args, []string{"--config", n.Config()})...)
	}
}

// underLoad submits one model after another, from before a change until its roster has a key of its own. Each must be scored over every hospital.
func (r *resizing) underLoad(size int, change func()) {
	var (
		load     []submission
		changing sync.WaitGroup
	)
	before, began := r.roster().Epoch, time.Now()
	if holder := r.holder; holder != nil {
		r.holder = nil
		holder.Pause()
		load = append(load, r.next())
		changing.Go(func() {
			defer holder.Resume()
			r.await(func() error { return atLeast(int(before)+1, int(r.roster().Epoch), "is the roster's epoch") })
		})
	}
	changing.Go(change)
	for roster := r.roster(); (roster.Epoch == before || roster.KeyIsInherited) && !r.t.Failed(); roster = r.roster() {
		load = append(load, r.next())
		if len(load) > 3 {
			r.score(load[len(load)-4])
		}
	}
	changing.Wait()
	took := time.Since(began)
	r.scoreOver(5, load...)
	roster, longest := r.roster(), int64(0)
	if len(roster.Members) != size || int(roster.Threshold) != identity.Quorum(size) {
		r.t.Fatalf("there are %d members, with a threshold of %d", len(roster.Members), roster.Threshold)
	}
	r.succeed(fmt.Sprintf("%d; the ledger needs %d,", size, identity.Quorum(size)), "consortium", "show", "--trust", r.TrustFile())
	for _, s := range load {
		view, err := r.Client.Read(r.ctx, about(s))
		ok(r.t, err)
		tally, _ := view.Tally(s.tally)
		longest = max(longest, tally.Result.At.TimeMs-tally.Saved.TimeMs)
		if tally.Saved.Height < roster.SinceHeight && tally.Result.At.Height > roster.SinceHeight {
			r.astride++
		}
	}
	r.t.Logf("to %d members in %v, with %d scores, of which the slowest took %d ms", size, took.Round(time.Second/10), len(load), longest)
	r.scoreOne()
}

func (r *resizing) layOutNewcomers(count int) (nodes []*local.Node, cards []string) {
	for range count {
		n, _, err := r.Newcomer(fmt.Sprint("newcomer-", len(r.Members)))
		ok(r.t, err)
		nodes, cards = append(nodes, n), append(cards, identityfile.CardPath(n.Folder, n.Name))
	}
	return nodes, cards
}

func (r *resizing) growTo(size int, flags ...string) {
	nodes, cards := r.layOutNewcomers(size - len(r.roster().Members))
	for _, n := range nodes {
		r.restart(n)
	}
	r.underLoad(size, func() { r.approve(slices.Concat([]string{"add"}, cards, flags)...) })
}

func (r *resizing) remove(leavers ...*local.Node) { r.removeWith(nil, leavers) }

func (r *resizing) removeWith(flags []string, leavers []*local.Node) {
	args := append([]string{"remove"}, flags...)
	for _, n := range leavers {
		n.Dismiss()
		args = append(args, n.Name)
	}
	r.underLoad(len(r.roster().Members)-len(leavers), func() { r.approve(args...) })
	for _, n := range leavers {
		r.await(func() error { return atLeast(0, -n.PID(), "is the process of "+n.Name) })
	}
}

// checkReceipts uses the first trust file, for the receipts as they were fetched then and as the present members give them.
func (r *resizing) checkReceipts(first submission) {
	r.write("again", r.score(first).Data)
	for _, file := range append(r.receipts, "again") {
		r.succeed("is valid", "verify", file, "--trust", r.TrustFile())
	}
	r.succeed("is in order", "audit", "--trust", r.TrustFile())
}

func TestTheConsortiumGoesFromFourToSevenToTwelveAndBack(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k, later := newTask("sepsis", 5), newTask("stroke", 5)
		r := &resizing{cluster: layOut(t, setup{tasks: []*task{k, later}}), task: k}
		for _, step := range []func(context.Context) error{r.StartMembers, r.Admit, r.StartHospitals, r.Invite} {
			ok(t, step(r.ctx))
		}
		ok(t, r.Client.Open(r.ctx, k.file.Name))
		first := r.next()
		r.scoreOne()
		r.holder = r.Hospitals[0]
		r.growTo(7)
		r.growTo(12, "--expose", k.file.Name)

		// Three founders may now fail, so every step needs every newcomer.
		for _, founder := range r.Members[1:4] {
			founder.Kill()
		}
		r.scoreOne()
		r.succeed("or only 3 of a smaller roster", "verify", r.receipts[len(r.receipts)-1], "--trust", r.TrustFile())
		r.succeed("3 of those could decrypt", "challenge", "show", k.file.Name, "--trust", r.TrustFile())
		ok(t, r.Client.Open(r.ctx, later.file.Name))
		view, err := r.Client.Read(r.ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: later.file.Name}})
		if err != nil {
			t.Fatal(err)
		}
		if least, err := view.OutgrownThreshold(later.file.Name); least != 0 || err != nil {
			t.Errorf("%d members could decrypt a challenge that twelve opened: %v", least, err)
		}

		// A team with the first trust file can reach only one of the four members that it knows of.
		r.Teams = []local.Team{r.inviteTeam(-1)}
		stranger, err := client.New(r.Trust, nil, link.Routes{})
		ok(t, err)
		defer stranger.Close()
		status, err := stranger.Submit(r.ctx, r.Teams[0].Key, later.file.Name, later.linear(0).file, "")
		ok(t, err)
		_, err = stranger.Wait(r.ctx, status.ID, nil)
		ok(t, err)
		r.models += ledger.DailyQuota - r.models%ledger.DailyQuota

		r.restart(r.Members[3])
		r.remove(r.Members[1], r.Members[2], r.Members[5], r.Members[8], r.Members[11])
		r.remove(r.Members[3], r.Members[4], r.Members[9])
		ok(t, atLeast(1, r.astride, "submissions were under way at a handover"))
		r.Members[6].Kill()
		r.scoreOne()
		r.Teams = []local.Team{r.inviteTeam(-2)} // the last may have used its whole quota
		r.scoreOver(5, r.submit(later.linear(1)))
		r.checkReceipts(first)
	})
}

func TestMembersAndHospitalsCatchUpWithChangesOfSizeThatTheyMissed(t *testing.T) {
	k := newTask("sepsis", 5)
	r := &resizing{cluster: start(t, setup{tasks: []*task{k}}), task: k}
	first := r.next()
	r.scoreOne()
	r.grow(140) // so that newcomers start from snapshots

	// One founder sleeps through the growth, and another loses its disk and all that it knew of the others.
	asleep, emptied := r.Members[3], r.Members[2]
	asleep.Pause()
	r.growTo(7)
	emptied.Kill()
	r.scoreOne()
	ok(t, os.RemoveAll(emptied.Data()))
	asleep.Resume()
	r.restart(emptied)
	r.expectEventually(emptied, "has joined the ledger")
	r.Members[0].Kill()
	r.Members[4].Kill()
	r.scoreOne()

	// Every member loses power, and a hospital is away for a whole change.
	for _, n := range r.Members {
		n.Kill()
	}
	r.Hospitals[0].Kill()
	r.restart(r.Members...)
	ok(t, r.Change(r.ctx, &wire.Change{Roster: 1, Threshold: 3, Remove: slices.Sorted(slices.Values([]string{r.Members[0].Name, r.Members[1].Name, asleep.Name}))}))
	r.restart(r.Hospitals[0])
	r.Members[5].Kill()
	r.scoreOne()
	r.checkReceipts(first)
}

func (c *cluster) expectEventually(n *local.Node, words string) {
	c.await(func() error { return atLeast(1, timesInLog(n, words), "lines say "+words) })
}

// A roster without a running quorum could never hand over again.
func TestARemovalWaitsForAQuorumOfThoseWhoStay(t *testing.T) {
	k := newTask("sepsis", 5)
	r := &resizing{cluster: start(t, setup{members: 7, tasks: []*task{k}}), task: k}
	r.Members[0].Kill()
	r.Members[1].Kill()
	args := []string{"remove"}
	for _, n := range r.Members[4:] {
		n.Dismiss()
		args = append(args, n.Name)
	}
	r.approve(args...)
	r.await(func() error {
		view, err := r.Client.Consortium(r.ctx)
		ok(t, err)
		change, err := view.Reconfiguration()
		ok(t, err)
		return atLeast(2, len(change.GetReadyMembers()), "members are ready")
	})
	r.scoreOne()
	r.succeed("needs 1 of "+r.Members[0].Name+", "+r.Members[1].Name, "consortium", "show", "--trust", r.TrustFile())
	r.underLoad(4, func() { r.restart(r.Members[0]) })
}

func TestABrowserChecksReceiptsFromBeforeAndAfterAnAddition(t *testing.T) {
	k := newTask("sepsis", 5)
	r := &resizing{cluster: layOut(t, setup{tasks: []*task{k}}), task: k}
	sites, err := r.ServePages()
	ok(t, err)
	ok(t, r.Up(r.ctx, nil))
	v, first := &visitor{r.cluster, webtest.Start(t), sites[0]}, r.next()
	r.growTo(7)
	last := r.next()
	for _, s := range []submission{first, last} {
		r.score(s)
		v.open(fmt.Sprint("/submissions/", s.tally))
		v.check("The receipt is valid")
	}
	v.Await(".steps", "or only 3 of a smaller roster")
	v.open("/consortium")
	v.Await("main", "7 of 7")
	v.open("/challenges/sepsis/about")
	v.Await("main", "Could be used by 3 members")
}

// S624. The command has seen no handover itself.
func TestDoctorCountsThePresentMembersWhileTheLedgerIsStopped(t *testing.T) {
	k := newTask("sepsis", 5)
	r := &resizing{cluster: start(t, setup{tasks: []*task{k}}), task: k}
	r.growTo(7)
	each(r.Members, (*local.Node).Stop)
	ok(t, os.RemoveAll(filepath.Join(r.Dir, "home")))
	r.fail("0 of 7 members gave a proved answer, and it takes 5", "doctor", "member", "--json", "--config", r.Members[0].Config())
	r.fail("0 of 7 members gave a proved answer, and it takes 5", "doctor", "hospital", "--json", "--config", r.Hospitals[0].Config())
}
