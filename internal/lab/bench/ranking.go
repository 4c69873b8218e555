package bench

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

const (
	// rescoringPatience is how long the wait for second scores goes on without a new one. It is longer than a hospital takes to be counted on again.
	rescoringPatience = 40 * time.Second
	basesEvery        = time.Second
)

// A namedBase is one on which a board was first seen to rank at some time.
type namedBase struct {
	board.Base
	from time.Duration
}

// followBases notes each base of each board, until the function that it returns is called.
func (d *driver) followBases(ctx context.Context) (stop func(), _ error) {
	c, err := d.newClient(link.Routes{})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	following.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			name := d.plan.Challenges[i%len(d.plan.Challenges)].Name
			if view, err := c.Read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: name}}); err == nil {
				base, _ := board.BaseOf(view.View, name) // reading back will say what is wrong
				d.history.noteBase(name, base, d.now())
			}
			wait.For(ctx, max(basesEvery/time.Duration(len(d.plan.Challenges)), basesEvery/4))
		}
	})
	return func() { cancel(); following.Wait() }, nil
}

func (h *history) noteBase(challenge string, base board.Base, at time.Duration) {
	switch known := h.bases[challenge]; {
	case base.Epoch == 0:
	case known == nil: // the first is named before any score
		h.bases[challenge] = []namedBase{{base, 0}}
	case known[len(known)-1].Epoch != base.Epoch:
		h.bases[challenge] = append(known, namedBase{base, at})
	}
}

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
			b, err := c.Leaderboard(asking, challenge.Name)
			cancel()
			if err != nil {
				return ctx.Err() // reading back will say what is wrong
			}
			apart += rankedApart(b)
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

// rankedApart returns how many submissions have no score that the board's base ranks.
func rankedApart(b *board.Board) (apart int) {
	isRanked := map[uint64]bool{}
	for _, s := range b.Scores {
		first := cmp.Or(s.Rescores, s.Tally)
		isRanked[first] = isRanked[first] || b.Base.Ranks(s)
	}
	for _, ranked := range isRanked {
		if !ranked {
			apart++
		}
	}
	return apart
}

// newBests returns each model that was its team's best so far, and those that never got a score.
func (h *history) newBests() (bests, unscored []*attempt) {
	latest := map[[2]string]int64{} // by challenge and team
	for _, a := range h.attempts {  // in the order in which they were due
		if a.Expect != workload.Scored {
			continue
		}
		if a.score == nil || h.boards[a.challenge] == nil {
			unscored = append(unscored, a)
			continue
		}
		widest := slices.MaxFunc(h.shownOf(a), func(a, b *score.Score) int { return cmp.Compare(a.Records, b.Records) })
		who, merit := [2]string{a.challenge, a.team}, board.Merit(widest, h.boards[a.challenge].RankBy)
		if before, known := latest[who]; !known || merit > before {
			latest[who], bests = merit, append(bests, a)
		}
	}
	return bests, unscored
}

// rankWaits returns, for each model that was its team's best so far, how long it was until that or a better one was ranked on the base.
func (h *history) rankWaits() (w waits) {
	bests, unscored := h.newBests()
	for _, a := range unscored {
		w.add(a.Due, 0)
	}
	soonest := map[[2]string]time.Duration{}
	for _, a := range slices.Backward(bests) {
		who := [2]string{a.challenge, a.team}
		if at := h.rankedAt(a); at != 0 {
			soonest[who] = min(cmp.Or(soonest[who], at), at)
		}
		w.add(a.Due, soonest[who])
	}
	return w
}

// teamsRanked returns the share of the teams, on each board, whose best is ranked on its base at the end of the load.
// That is when the last first score is published, so no second score that comes later counts. Nor does a team with a model that was never scored.
func (h *history) teamsRanked() Figure {
	var end time.Duration
	for _, a := range h.attempts {
		if a.score != nil {
			end = max(end, h.publishedAt(a, a.score))
		}
	}
	bests, unscored := h.newBests()
	isRanked := map[[2]string]bool{} // by challenge and team
	for _, a := range bests {
		var base board.Base
		for _, named := range h.bases[a.challenge] {
			if named.from <= end {
				base = named.Base
			}
		}
		isRanked[[2]string{a.challenge, a.team}] = slices.ContainsFunc(h.shownOf(a), func(s *score.Score) bool { return h.publishedAt(a, s) <= end && base.Ranks(s) })
	}
	for _, a := range unscored {
		isRanked[[2]string{a.challenge, a.team}] = false
	}
	ranked := 0
	for _, is := range isRanked {
		if is {
			ranked++
		}
	}
	return ratio(ranked, len(isRanked))
}

// publishedAt returns when one of a submission's scores was published.
func (h *history) publishedAt(a *attempt, s *score.Score) time.Duration {
	published := max(a.published, s.Published.Sub(h.record.Start))
	if l := h.record.Ledger; l != nil && s.Tally <= uint64(len(l.Tallies)) { // a score has the time of its seal
		published = max(published, time.UnixMilli(l.Tallies[s.Tally-1].Result.GetAt().GetTimeMs()).Sub(h.record.Start))
	}
	return published
}

// rankedAt returns when a submission first had a published score on its board's base, or 0.
func (h *history) rankedAt(a *attempt) (at time.Duration) {
	bases := h.bases[a.challenge]
	for _, s := range h.shownOf(a) {
		published := h.publishedAt(a, s)
		for i, base := range bases {
			if from := max(base.from, published); base.Ranks(s) && (i == len(bases)-1 || from < bases[i+1].from) {
				at = min(cmp.Or(at, from), from)
			}
		}
	}
	return at
}

// reachable returns the records of the hospitals that had no fault when a submission was due, and of any others that its score covers.
func (h *history) reachable(plan *workload.Plan, a *attempt, cohort []int) (records int) {
	due, down := h.record.Start.Add(a.Due), map[string]bool{}
	for _, f := range h.record.Schedule.Faults {
		down[f.Node] = down[f.Node] || (f.Do != workload.Slow && !due.Before(f.From) && due.Before(f.To))
	}
	for i, name := range h.hospitals {
		if !down[name] || slices.Contains(cohort, i) {
			records += plan.TestRecords[i]
		}
	}
	return records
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
