package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This covers a close and a final under faults, which no workload has. It is off because it is a long run: run make test-final after a change to
// either. The gain was not measured. See journal/2027-01-04-history-checker.md.
var finalSeed = flag.Uint64("final-seed", 0, "also run a final under load, with faults drawn from this seed")

const (
	entrants, modelsEach = 12, 6
	// Submissions are sent from so long before the close until a little after it. Faults go on for longer.
	rushLength, lateLength, faultsAfterClose = 20 * time.Second, 3 * time.Second, 20 * time.Second
	finalPatience                            = 20 * time.Second
)

// A workload has no closing time, so this is to a final what the history checker is to the rest: teams
// rush the close and choose while nodes fail, and all that they were told is held against the documents.
func TestAFinalKeepsItsPromisesUnderFaultsAndLoad(t *testing.T) {
	if *finalSeed == 0 {
		t.Skip("run make test-final")
	}
	public, blind := newTask("sepsis", 10), newTask("sepsis-final", 10)
	c := layOut(t, setup{hospitals: 10})
	teams := c.launchFinal(public, blind)
	closes := public.file.Closes.Time

	var work sync.WaitGroup
	for i, team := range teams {
		random := rand.New(rand.NewPCG(*finalSeed, uint64(i)))
		work.Go(func() { team.rush(c, random, public, i*modelsEach) })
	}
	for _, d := range c.doors(nil) {
		work.Go(func() { c.watchForAnEarlyFinal(d, closes) })
	}
	work.Go(func() { c.harm(entrants, c.Members, closes, workload.Cheat, workload.Mislead, workload.Censor) })
	var away map[string]time.Duration
	work.Go(func() { away = c.harm(entrants+1, c.Hospitals, closes, workload.Cheat, workload.Split, workload.Stall) })
	work.Wait()
	calm := time.Now()

	final := c.awaitFinal(func(f *client.Final) bool { return f.Challenge.Closed && f.Published == len(f.Tallies) })
	if took := time.Since(calm); took > time.Minute {
		t.Errorf("the final was published %v after the last fault", took)
	}
	t.Logf("%d finalists on the cohort %v, %v after the last fault", len(final.Tallies), final.Cohort, time.Since(calm))
	for seat, s := range final.Panel.Seats {
		if away[s.Hospital] < finalPatience/2 && !slices.Contains(final.Cohort, uint32(seat)) {
			t.Errorf("%s was away for %v, and is left out of the final", s.Hospital, away[s.Hospital])
		}
	}
	scores, finalists := 0, 0
	for _, team := range teams {
		scores, finalists = scores+len(team.saved), finalists+min(len(team.saved), 1)
		team.check(c, final, blind, closes)
	}
	board, err := c.newClient().FinalBoard(c.ctx, "sepsis")
	if err != nil || len(final.Tallies) != finalists || len(board.Scores) != finalists || len(board.Groups) != 1 {
		t.Errorf("%d teams have a submission, and the final is %v: %v", finalists, final.Final, err)
	}
	t.Logf("%d of %d submissions were saved", scores, entrants*modelsEach)
	c.checkAgreement(public, scores)
}

// launchFinal opens a challenge with a final, on nodes that can be told to lie, and returns when the rush is due.
func (c *cluster) launchFinal(public, blind *task) (teams []*entrant) {
	each(c.nodes(), func(n *local.Node) { n.Wrapper = rogue.Command })
	began := time.Now()
	ok(c.t, c.StartMembers(c.ctx))
	ok(c.t, c.Admit(c.ctx))
	c.giveFinalRecords(public, blind)
	file := public.file
	file.Closes, file.Final = &challenge.Time{Time: time.Now().Add(rushLength + max(15*time.Second, 8*time.Since(began)))}, new(true)
	file.Silence, file.Stall, file.FinalPatience = "3s", "10s", finalPatience.String()
	file.Subgroups = []challenge.Grouping{{Column: "b", Cuts: []float32{0}}}
	c.admitFile(file)
	ok(c.t, c.Enrol(c.ctx, c.Hospitals...))
	c.awaitFinal(func(f *client.Final) bool { return len(f.Panel.Seats) == len(c.Hospitals) })
	for i := range entrants {
		team := &entrant{Team: local.Team{Name: fmt.Sprint("entrant-", i), Key: identity.NewKey()}}
		var err error
		team.client, err = client.New(c.Trust, team.Key, link.Routes{})
		ok(c.t, err)
		c.t.Cleanup(team.client.Close)
		ok(c.t, c.Client.Invite(c.ctx, file.Name, team.Key.TeamCard(team.Name)))
		teams = append(teams, team)
	}
	ok(c.t, c.Client.Open(c.ctx, file.Name))
	if time.Until(file.Closes.Time) < rushLength {
		c.t.Fatal("the machine was too slow to get here before the rush")
	}
	wait.Until(c.ctx, file.Closes.Add(-rushLength))
	return teams
}

// An entrant is a team, and what it was told.
type entrant struct {
	local.Team
	client *client.Client

	mu      sync.Mutex
	saved   map[uint64]entry // by tally
	refused [][]byte         // ids
	chosen  uint64           // the tally of its last choice that was accepted
}

type entry struct {
	*client.Status
	linear int
	model  *model
}

// rush sends each model at a time of its own. Every other team also chooses each that is saved, with even odds.
func (e *entrant) rush(c *cluster, random *rand.Rand, k *task, first int) {
	e.saved = map[uint64]entry{}
	var sending sync.WaitGroup
	defer sending.Wait()
	for linear := first; linear < first+modelsEach; linear++ {
		due := k.file.Closes.Add(lateLength - time.Duration(random.Float64()*random.Float64()*float64(rushLength+lateLength)))
		m, chooses := k.linear(linear), first/modelsEach%2 == 0 && random.IntN(2) == 0
		sending.Go(func() {
			wait.Until(c.ctx, due)
			status, err := e.client.Submit(c.ctx, e.Key, k.file.Name, m.file, "")
			answered := time.Now()
			e.mu.Lock()
			defer e.mu.Unlock()
			if err != nil {
				c.expectClosed(err, answered, k)
				e.refused = append(e.refused, state.SubmissionID(c.Trust.ID, e.Key.Public(), &wire.Submission{Challenge: k.file.Name, Model: wire.Hash(m.file)}))
				return
			}
			e.saved[status.Tally] = (entry{status, linear, m})
			if due.After(k.file.Closes.Time) {
				c.t.Errorf("tally %d was sent %v after the close", status.Tally, due.Sub(k.file.Closes.Time))
			}
			if !chooses {
				return
			}
			if err := e.client.Choose(c.ctx, status); err != nil {
				c.expectClosed(err, time.Now(), k)
			} else {
				e.chosen = status.Tally
			}
		})
	}
}

func (c *cluster) expectClosed(err error, at time.Time, k *task) {
	if wire.ReasonOf(err) != wire.Reason_REASON_CLOSED || at.Before(k.file.Closes.Time) {
		c.t.Errorf("%v after the close, a team was told: %v", at.Sub(k.file.Closes.Time), err)
	}
}

// check wants what was saved to be scored, what was refused to have left no trace, and the right model in the final.
func (e *entrant) check(c *cluster, final *client.Final, blind *task, closes time.Time) {
	var sent uint64
	for tally, s := range e.saved {
		sent = max(sent, tally)
		if !s.Saved.Before(closes) {
			c.t.Errorf("tally %d was saved at %v, and the close was at %v", tally, s.Saved, closes)
		}
		c.checkSubgroups(s.model, c.score(submission{s.model, s.ID, tally}).Score)
	}
	for _, id := range e.refused {
		if status, err := c.Client.Status(c.ctx, id); wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND {
			c.t.Errorf("a submission that was refused is %v: %v", status, err)
		}
	}
	record, err := c.Client.Team(c.ctx, e.Key.Public())
	ok(c.t, err)
	if int(record.Used) != len(e.saved) {
		c.t.Errorf("%s has %d saved, and has used %d", e.Name, len(e.saved), record.Used)
	}
	if e.chosen != 0 {
		sent = e.chosen
	}
	if sent == 0 {
		return
	}
	s := e.saved[sent]
	finalist := submission{blind.linear(s.linear), state.FinalistID(s.ID), final.Tallies[slices.Index(final.Teams, e.Name)]}
	score := c.score(finalist).Score
	c.checkSubgroups(finalist.model, score)
	if score.Entered != sent || len(score.Hospitals) != len(final.Cohort) || score.Saved.Before(closes) {
		c.t.Errorf("%s sent tally %d to the final, and has the score %+v", e.Name, sent, score)
	}
}

// watchForAnEarlyFinal asks one member until the close. A liar's answer counts only if its state proof holds.
func (c *cluster) watchForAnEarlyFinal(d door, closes time.Time) {
	ctx, cancel := context.WithDeadline(c.ctx, closes)
	defer cancel()
	verifier := checkpoint.NewVerifier(c.Trust)
	for wait.For(ctx, 100*time.Millisecond) {
		page, _ := d.GetBoard(ctx, &wire.BoardRequest{Challenge: "sepsis", Final: true})
		if at, state, err := verifier.StateProof(page.GetStateProof()); err == nil && time.Now().Before(closes) {
			if final, err := ledger.NewView(at, state).Final("sepsis"); err != nil || len(final.GetTallies()) > 0 {
				c.t.Errorf("%v before the close, the final is %v: %v", time.Until(closes), final, err)
			}
		}
	}
}

// harm plays one fault after another on some nodes, until well after the close. Now and then all of them are killed.
// It returns how long each was away after the close. One that cheated is not waited for, so that counts for more.
func (c *cluster) harm(stream uint64, nodes []*local.Node, closes time.Time, lies ...workload.Action) map[string]time.Duration {
	away := map[string]time.Duration{}
	random := rand.New(rand.NewPCG(*finalSeed, stream))
	actions := append(lies, workload.Kill, workload.Kill, workload.Pause, workload.Wipe)
	for time.Since(closes) < faultsAfterClose && wait.For(c.ctx, time.Duration(random.IntN(2000))*time.Millisecond) {
		do, victims := actions[random.IntN(len(actions))], []*local.Node{nodes[random.IntN(len(nodes))]}
		if do == workload.Kill && random.IntN(2) == 0 {
			victims = nodes
		}
		length := time.Duration(500+random.IntN(5000)) * time.Millisecond
		c.t.Logf("%5.1f s: %s on %d from %s, for %v", time.Since(closes).Seconds(), do, len(victims), victims[0].Name, length)
		var work errgroup.Group
		for _, n := range victims {
			work.Go(func() error { return inflict(n, do, length) })
		}
		if err := work.Wait(); err != nil {
			c.t.Error(err)
		}
		for _, n := range victims {
			away[n.Name] += min(max(time.Since(closes), 0), length)
			if do == workload.Cheat && time.Now().After(closes) {
				away[n.Name] += finalPatience
			}
		}
	}
	return away
}

func inflict(n *local.Node, do workload.Action, length time.Duration) (err error) {
	undo := n.Start
	switch do {
	case workload.Pause:
		n.Pause()
		undo = func() error { n.Resume(); return nil }
	case workload.Kill:
		n.Kill()
	case workload.Wipe:
		n.Kill()
		err = os.RemoveAll(n.Data())
	default:
		err, undo = rogue.Tell(n.Folder, do), func() error { return rogue.Tell(n.Folder, "") }
	}
	time.Sleep(length)
	return errors.Join(err, undo())
}
