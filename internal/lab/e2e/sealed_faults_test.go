package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The close is put off, and a patient withdraws. Teams then enter, repeat and choose up to the close, and give up on some calls,
// while nodes fail and lie and one hospital renounces its key. Each finalist must be what its team was last told.
func TestASealedFinalKeepsItsPromisesUnderFaultsAndLoad(t *testing.T) {
	if *finalSeed == 0 {
		t.Skip("run make test-final")
	}
	for _, name := range []string{"alone", "after a board", "alone and centred", "after a board and centred"} {
		t.Run(name, func(t *testing.T) {
			sealedFinalUnderFaults(t, strings.Contains(name, "board"), strings.Contains(name, "centred"))
		})
	}
}

func sealedFinalUnderFaults(t *testing.T, hasBoard, isCentred bool) {
	const hospitals, teams = 11, 5
	k, first := newTask("sepsis", hospitals).withDefaults(), time.Now().Add(time.Minute).Truncate(time.Second)
	seal(k.file, teams, first)
	k.file.Silence, k.file.Stall, k.file.FinalPatience = "3s", "10s", finalPatience.String()
	k.file.Noise.Withdrawals, k.file.Subgroups = 10, []challenge.Grouping{{Column: "b", Cuts: []float32{0}}}
	if isCentred {
		k.file.CentredRound, k.file.Noise.Withdrawals = true, form.MaxCentredWithdrawals
	}
	plan := k.plan()
	if hasBoard {
		k.file.Leaderboard, k.file.SealedFinal, k.file.Noise.ScoresPerTeam = nil, new(true), 4
		plan.FinalRecords = newTask("sepsis-final", hospitals).plan().Records
	}
	c := startRogues(t, setup{challenges: []local.Challenge{plan}, hospitals: hospitals, patience: 10 * time.Minute})
	closes := first.Add(rushLength)
	for _, n := range c.Members[:2] {
		c.succeed("", "member", "amend", "sepsis", "--closes", closes.UTC().Format(time.RFC3339), "--config", n.Config())
	}
	c.withdraw(c.Hospitals[0], k.sets[0].IDs[0])
	everyone := slices.Clone(c.Teams)
	for len(everyone) < teams {
		everyone = append(everyone, c.inviteTeam(len(everyone)))
	}
	bins, revoked := c.fixedBins("sepsis"), c.Hospitals[hospitals-1]
	wait.Until(c.ctx, closes.Add(-2*rushLength))

	var work sync.WaitGroup
	told := make([]toldOfFinal, teams)
	for i, team := range everyone {
		cl := lt.Must(client.New(c.Trust, team.Key, link.Routes{}))
		defer cl.Close()
		work.Go(func() { told[i].rush(c, rand.New(rand.NewPCG(*finalSeed, uint64(i))), cl, team, k, bins, 100*i) })
	}
	work.Go(func() { c.harm(teams, c.Members, closes, workload.Cheat, workload.Mislead, workload.Censor) })
	work.Go(func() {
		c.harm(teams+1, c.Hospitals[:hospitals-1], closes, workload.Cheat, workload.Split, workload.Stall)
	})
	leaving := lt.Must(client.New(c.Trust, c.keyOf(revoked), link.Routes{}))
	defer leaving.Close()
	work.Go(func() {
		wait.Until(c.ctx, closes.Add(-rushLength/2))
		if err := leaving.Renounce(c.ctx); err != nil {
			t.Error(err)
		}
	})
	work.Wait()

	final := c.awaitFinal(func(f *client.Final) bool { return f.Challenge.Closed && f.Published == len(f.Tallies) })
	for _, r := range c.waitFinal("sepsis", len(final.Tallies)) {
		own := &told[slices.IndexFunc(everyone, func(team local.Team) bool { return team.Name == r.Team })]
		t.Logf("%s had %d calls confirmed and gave up on %d; submission %d is in place %d, over %d hospitals", r.Team, own.confirmed, own.givenUp, r.Entered, r.Rank, len(r.Hospitals))
		if !own.inDoubt && r.Entered != own.counts {
			t.Errorf("%s was last told that submission %d counts, and %d did", r.Team, own.counts, r.Entered)
		}
		for _, n := range c.Hospitals[:2] {
			if slices.Contains(r.Hospitals, n.Name) {
				c.succeed("", "hospital", "audit", fmt.Sprint(r.Tally), "--config", n.Config())
			}
		}
	}
	if round := lt.Must(c.Client.Final(c.ctx, "sepsis")).Round; round != nil {
		t.Log("the round's steps are", lists.Map(round.Steps, (*wire.Tally).GetStep))
	} else if isCentred && len(final.Tallies) == teams {
		t.Error("the final has no centred round")
	}
	for i, own := range told {
		if own.counts != 0 && !slices.Contains(final.Teams, everyone[i].Name) {
			t.Errorf("%s has a saved submission, and no finalist", everyone[i].Name)
		}
		for _, saved := range own.saved {
			if now := lt.Must(c.Client.Status(c.ctx, saved.ID)); now.Tally != saved.Tally || !now.Saved.Before(closes) {
				t.Errorf("submission %d is now %+v", saved.Tally, now)
			}
		}
	}
	c.audit()
}

// toldOfFinal is what one team's calls returned.
type toldOfFinal struct {
	saved              []*client.Status
	counts             uint64
	inDoubt            bool // it has given up on a call, and none has been confirmed since
	confirmed, givenUp int
}

// rush makes one call after another until the challenge has closed.
func (o *toldOfFinal) rush(c *cluster, random *rand.Rand, cl *client.Client, team local.Team, k *task, bins *wire.Bins, first int) {
	for sent := 0; wait.For(c.ctx, time.Duration(random.IntN(3000))*time.Millisecond); {
		patience := time.Hour
		if !o.inDoubt && random.IntN(3) == 0 {
			patience = time.Duration(random.IntN(400)) * time.Millisecond
		}
		ctx, cancel := context.WithTimeout(c.ctx, patience)
		var (
			status *client.Status
			err    error
		)
		if len(o.saved) > 0 && random.IntN(8) == 0 {
			status = o.saved[random.IntN(len(o.saved))]
			err = cl.Choose(ctx, status)
			status = &client.Status{Final: &client.FinalEntry{Counts: status.Tally}}
		} else {
			sent = min(sent+random.IntN(2), 18)
			status, err = cl.SubmitWithBins(ctx, team.Key, "sepsis", k.linear(first+sent).file, bins, "")
		}
		gaveUp := ctx.Err() != nil
		cancel()
		switch {
		case err == nil:
			o.counts, o.inDoubt, o.confirmed = status.Final.Counts, false, o.confirmed+1
			if status.ID != nil {
				o.saved = append(o.saved, status)
			}
			if status.Refusal != "" { // a repeat is confirmed after the close too
				return
			}
		case wire.ReasonOf(err) == wire.Reason_REASON_CLOSED:
			return
		case gaveUp:
			o.inDoubt, o.givenUp = true, o.givenUp+1
		default:
			c.t.Errorf("%s was told: %v", team.Name, err)
			return
		}
	}
}
