package e2e

import (
	"io"
	"os"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The first hospital sends the most noise that it can on every count. Each sum must be the gradients in the clear plus
// the one draw that the hospitals' keys give, with the coin's signs, through a lost disk, a handover and a restart of every member.
func TestEachRoundHasOneDrawOfNoiseWhoseSignsACoinPicks(t *testing.T) {
	c := layOutTrial(t, "cancer", hospital.Training{Teams: []string{settings.AnyTeam}, Epsilon: 8, Delta: 1e-6})
	cheat := c.Hospitals[0]
	cheat.Wrapper = rogue.Command
	ok(t, rogue.Tell(cheat.Folder, rogue.Skew))
	ok(t, c.Up(c.ctx, nil))

	f := c.data.Job("logistic")
	f.ExactSums, f.Epsilon, f.Delta, f.LearningRate, f.Rounds = false, 8, 1e-6, 0.001, 500 // it is stopped long before
	plan := c.plan(f)
	job, err := c.team.Train(c.ctx, plan.Spec)
	ok(t, err)
	goOn := func() { c.awaitRounds(job.ID, int(c.awaitRounds(job.ID, 0).Rounds)+2) }
	goOn()
	c.Hospitals[1].Kill()
	ok(t, os.RemoveAll(c.Hospitals[1].Data()))
	c.restart(c.Hospitals[1])
	goOn()
	each(c.Members, (*local.Node).Kill)
	c.restart(c.Members...)
	newcomer, card, err := c.Newcomer("newcomer")
	ok(t, err)
	c.restart(newcomer)
	ok(t, c.Change(c.ctx, &wire.Change{Threshold: 3, Retire: c.Members[0].Name, Admit: card}))
	goOn()
	ok(t, c.team.StopJob(c.ctx, job.ID))
	_, err = c.team.WaitJob(c.ctx, job.ID, nil)
	ok(t, err)
	trained, err := c.team.JobReceipt(c.ctx, job.ID, io.Discard)
	ok(t, err)

	view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Job{Job: job.ID}})
	ok(t, err)
	status, err := view.JobStatus(job.ID)
	ok(t, err)
	var (
		stored training.State
		coins  [][tally.CoinSize]byte
	)
	for _, number := range status.Job.Tallies[:status.Job.Finished] {
		view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Tally{Tally: number}})
		ok(t, err)
		round, err := view.Tally(number)
		ok(t, err)
		if round.Round > 0 {
			coin := [tally.CoinSize]byte(round.Result.Coin)
			if want := c.sumWithSkew(plan, round, stored.Weights); !slices.Equal(round.Result.Counts, want) || slices.Contains(coins, coin) {
				t.Fatalf("round %d has an earlier one's coin, or the sum\n%v, where in the clear with its noise it is\n%v", round.Round, round.Result.Counts, want)
			}
			coins = append(coins, coin)
		}
		stored, err = plan.Advance(stored, round.Round, round.Result.Counts, state.CohortRecords(status.Latest.Panel, round))
		ok(t, err)
	}
	if !slices.Equal(stored.Weights, trained.Weights) {
		t.Error("the weights do not follow from those sums")
	}
	c.audit()
}

// sumWithSkew adds up a round over all the hospitals, of which the first tells [rogue.Skew].
func (c *trial) sumWithSkew(plan *training.Plan, round *wire.Tally, weights []int64) []uint64 {
	sum, bound := make([]uint64, plan.Parameters), 2*privacy.Tail*uint64(round.NoiseWidth)
	for h, n := range c.Hospitals {
		key := c.keyOf(n)
		counts := plan.Counts(round.Round, weights, c.data.Training[h], c.noiseKeyOf(n, round.Number).Derive("training secret", c.Trust.ID, round.Id))
		for i, mirrored := range tally.Mirrored([tally.CoinSize]byte(round.Result.Coin), key.Public(), len(sum)) {
			noise := counts[len(sum)+i]
			if h == 0 {
				noise = bound
			}
			if mirrored {
				noise = bound - noise
			}
			sum[i] += counts[i] + noise
		}
	}
	return sum
}
