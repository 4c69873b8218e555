package bench

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// rescoringPatience is how long the wait for scores over everyone goes on without a new one.
// It is longer than a hospital takes to be counted on again.
const rescoringPatience = 40 * time.Second

// awaitRescoring waits, after the clock has stopped, until no score is ranked apart or no more are scored again.
// It does not wait if a hospital is away for good.
func (d *driver) awaitRescoring(ctx context.Context) error {
	for _, f := range d.plan.Faults {
		if f.For == nil && (f.Who == workload.Hospital || f.Who == workload.LargestHospital) {
			return nil
		}
	}
	c, err := d.newClient(link.Routes{})
	if err != nil {
		return err
	}
	for last, changed := -1, time.Now(); time.Since(changed) < rescoringPatience; {
		apart := 0
		for _, challenge := range d.plan.Challenges {
			asking, cancel := context.WithTimeout(ctx, rescoringPatience)
			board, err := c.Leaderboard(asking, challenge.Name)
			cancel()
			if err != nil {
				return ctx.Err() // reading back will say what is wrong
			}
			apart += rankedApart(board.Scores, len(d.history.hospitals))
		}
		if apart == 0 {
			break
		}
		if last < 0 {
			d.say("waiting for %d scores that left hospitals out to be scored again", apart)
		}
		if apart != last {
			last, changed = apart, time.Now()
		}
		wait.For(ctx, time.Second)
	}
	return ctx.Err()
}

// rankedApart returns how many submissions have no score over all of so many hospitals.
func rankedApart(scores []*score.Score, hospitals int) (apart int) {
	isWhole := map[uint64]bool{}
	for _, s := range scores {
		first := cmp.Or(s.Rescores, s.Tally)
		isWhole[first] = isWhole[first] || len(s.Hospitals) == hospitals
	}
	for _, whole := range isWhole {
		if !whole {
			apart++
		}
	}
	return apart
}

// shownOf returns every version that was shown of each of a submission's scores.
func (h *history) shownOf(a *attempt) []*score.Score {
	shown := slices.Clone(h.shown.versions[a.submission])
	id, _ := hex.DecodeString(a.submission) // the driver encoded it
	for range state.MaxRescores {
		id = state.RescoreID(id)
		shown = append(shown, h.shown.versions[hex.EncodeToString(id)]...)
	}
	return shown
}
