package board

import (
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// After returns a final's board as its centred round ranks it. Until that has ended, nobody has a rank. The round is nil if there is none.
// The board must have every score that was published when the round was read.
func (b *Board) After(round *state.CentredRound) (*Board, error) {
	if round == nil || !b.Final {
		return b, nil
	}
	after := *b
	after.Centred = score.DescribeRound(round)
	after.arrange()
	pooled, err := score.Pool(round, b.Scores)
	if err != nil {
		return nil, err
	}
	byTally := map[uint64]*score.Pooled{}
	for i, p := range pooled {
		byTally[p.Tally] = &pooled[i]
	}
	for g := range after.Groups {
		for i := range after.Groups[g].Scores {
			r := &after.Groups[g].Scores[i]
			if !after.Centred.Ended {
				r.unrankable = "the centred round, which decides the ranking, has yet to end"
			} else if p := byTally[r.Tally]; p != nil {
				r.Centred, r.figure, r.merit, r.bound = p, -p.Brier, -p.Brier, -p.Brier
				r.reach, r.fairReach = reachesOf(p.Merit)
			}
		}
		after.Groups[g].place(metrics.Find(b.RankBy))
	}
	if budget := score.BudgetOf(form.InPhase(round.Spec, true), round.Spent); budget.ShareSpent > after.Privacy.ShareSpent {
		after.Privacy.Budget = budget
	}
	return &after, nil
}

// RankedAs returns the figure by which a score with noise is put in order, or nil.
func (r Ranked) RankedAs() *float64 {
	if r.Centred != nil {
		return &r.Centred.Brier
	}
	return r.RankBound
}
