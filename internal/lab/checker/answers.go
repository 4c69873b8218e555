package checker

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (q *inquiry) checkFlaws() {
	promises := map[Kind]Promise{Submit: SavedByQuorum, Receipt: ValidProofs, Board: ScoresStay, Status: NeverBackInTime, Quota: NeverBackInTime}
	for _, c := range q.Calls {
		if c.Flaw != "" && !q.byLiar(&c) {
			q.broken(promises[c.Kind], "%s gave an answer that does not hold: %s", q.describe(&c), c.Flaw)
		}
	}
}

// checkRealTime finds reads that are older than an answer which anyone had before they were sent.
// Given that every answer matches the one ledger at its height, this is linearizability.
func (q *inquiry) checkRealTime() {
	byReturn := slices.DeleteFunc(slices.Clone(q.Calls), func(c Call) bool { return !c.answered() })
	bySending := slices.Clone(byReturn)
	slices.SortFunc(byReturn, func(a, b Call) int { return a.Returned.Compare(b.Returned) })
	slices.SortFunc(bySending, func(a, b Call) int { return a.Sent.Compare(b.Sent) })
	newest, saved := new(Call), map[string]*Call{}
	for _, c := range bySending {
		for ; byReturn[0].Returned.Before(c.Sent); byReturn = byReturn[1:] { // c itself stops this
			earlier := &byReturn[0]
			if earlier.Height > newest.Height {
				newest = earlier
			}
			if earlier.Tally != nil && earlier.Submission != "" {
				saved[earlier.Submission] = earlier
			}
		}
		switch earlier := saved[c.Submission]; {
		case c.Kind == Submit || c.Kind == Receipt || q.byLiar(&c): // these two are not promised to be current
		case c.Checkpoint != nil && c.Height < newest.Height:
			q.broken(NeverBackInTime, "%s answered from height %d, and %s had shown %d at %s",
				q.describe(&c), c.Height, newest.Member, newest.Height, q.when(newest.Returned))
		case c.Tally == nil && earlier != nil:
			q.broken(NeverBackInTime, "%s knew nothing of it, and it was confirmed at %s", q.describe(&c), q.when(earlier.Returned))
		}
	}
}

// checkOrder holds every checkpoint that any member showed against the others, and against the blocks.
func (q *inquiry) checkOrder() {
	if !slices.IsSortedFunc(q.Ledger.Tallies, func(a, b *wire.Tally) int { return cmp.Compare(a.Saved.GetHeight(), b.Saved.GetHeight()) }) {
		q.broken(OneOrder, "the tallies are not numbered in the order in which they were saved")
	}
	chain := [][]byte{nil} // by height
	for i, b := range q.Ledger.Blocks {
		chain = append(chain, digest("history", chain[i], encode(b)))
	}
	first := map[uint64]*wire.Checkpoint{q.Ledger.Top.Height: q.Ledger.Top}
	for _, c := range q.Calls {
		if c.Checkpoint == nil {
			continue
		}
		if other := first[c.Height]; other != nil && !proto.Equal(other, c.Checkpoint) {
			q.broken(OneOrder, "%s showed a second checkpoint for height %d", q.describe(&c), c.Height)
		} else if other == nil {
			first[c.Height] = c.Checkpoint
			if c.Height < uint64(len(chain)) && !bytes.Equal(c.Checkpoint.History, chain[c.Height]) {
				q.broken(OneOrder, "%s showed a checkpoint at height %d to which the ledger's blocks do not lead", q.describe(&c), c.Height)
			}
		}
	}
}

// checkAnswers holds each tally that was shown against the ledger's, as that stood at the answer's height.
func (q *inquiry) checkAnswers() {
	for _, c := range q.Calls {
		if !c.answered() || c.Kind == Board || c.Kind == Quota {
			continue
		}
		final := q.tallies[c.Submission]
		if c.Number > 0 && c.Number <= uint64(len(q.Ledger.Tallies)) {
			final = q.Ledger.Tallies[c.Number-1]
		}
		switch seen := c.Tally; {
		case seen != nil && final == nil:
			q.broken(NeverLost, "%s showed it saved as tally %d, and it is gone", q.describe(&c), seen.Number)
		case seen != nil && (seen.Number != final.Number || seen.Saved.GetHeight() != final.Saved.GetHeight()):
			q.broken(NeverLost, "%s showed it saved as tally %d at height %d, and it has moved", q.describe(&c), seen.Number, seen.Saved.GetHeight())
		case c.Checkpoint == nil || isSameTally(asOf(seen, q.Ledger.Top.Height), asOf(final, c.Height), c.Height < q.Ledger.Top.Height):
		case seen.GetResult() != nil:
			q.broken(ScoresStay, "%s showed a score that has since changed or gone", q.describe(&c))
		default:
			q.broken(OneOrder, "%s showed what the ledger did not hold at height %d", q.describe(&c), c.Height)
		}
	}
}

// checkBoard holds the rows against the tallies, and each board that was shown against the rows.
func (q *inquiry) checkBoard(p *Panel) {
	name := p.Spec.GetName()
	boards, heights, listed := []*wire.Board{{}}, []uint64(nil), map[uint64]bool{}
	for i, data := range p.Rows {
		row := new(wire.Row)
		if proto.Unmarshal(data, row) != nil || row.Tally == 0 {
			q.broken(ScoresStay, "row %d of %s is no row", i, name)
			return
		}
		if q.cameAfterTop(row, p) {
			break
		}
		t := q.tallies[idOf(&wire.Tally{Id: row.Id})]
		if t.GetResult() == nil || t.Number != row.Tally || t.Team != row.Team || t.Rescores != row.Rescores || listed[t.Number] || q.Ledger.Panels[t.Panel] != p ||
			!slices.Equal(t.Result.Counts, row.Counts) || !slices.Equal(t.Seal.GetCohort(), row.Cohort) {
			q.broken(ExactSum, "row %d of %s is not the one score of tally %d", i, name, row.Tally)
			return
		}
		if !proto.Equal(row.Sampling, sealedSampling(t)) || (row.Sampling != nil) != (t.Proof != nil) {
			q.broken(ProvedAsSaid, "row %d of %s says that inference was proved with the strides {%v}; its tally has {%v}, and proofs were due: %t", i, name, row.Sampling, sealedSampling(t), t.Proof != nil)
		}
		q.checkRow(row, t)
		next := proto.CloneOf(boards[i])
		extend(next, data)
		boards, heights, listed[t.Number] = append(boards, next), append(heights, t.Result.At.GetHeight()), true
	}
	for _, t := range q.Ledger.Tallies {
		if t.Result != nil && q.Ledger.Panels[t.Panel] == p && !listed[t.Number] {
			q.broken(ScoresStay, "tally %d is published, and not on the board of %s", t.Number, name)
		}
	}
	for _, call := range q.Calls {
		if call.Kind != Board || call.Challenge != name || !call.answered() {
			continue
		}
		if rows, _ := slices.BinarySearch(heights, call.Height+1); !proto.Equal(call.Board, boards[rows]) {
			q.broken(ScoresStay, "%s showed %d rows that are not the %d published by height %d", q.describe(&call), call.Board.Rows, rows, call.Height)
		}
	}
}

// cameAfterTop reports whether a row was published after the last block that was read. One that is dated by its seal may have an earlier date.
func (q *inquiry) cameAfterTop(row *wire.Row, p *Panel) bool {
	top := q.Ledger.Top
	if row.Tally > uint64(len(q.Ledger.Tallies)) {
		return row.PublishedMs >= top.TimeMs
	}
	t := q.Ledger.Tallies[row.Tally-1]
	if t.Figures > 1 && t.Seal != nil {
		return t.Result == nil && row.PublishedMs == t.Seal.At.GetTimeMs() && p.RowsHeight > top.Height
	}
	return t.Result == nil && row.PublishedMs >= top.TimeMs
}

// checkScores holds what clients showed against the ledger, and the ledger against the clear.
func (q *inquiry) checkScores() {
	for _, s := range q.Shown {
		t := q.tallies[s.Submission]
		if t.GetResult() == nil || !slices.Equal(s.Counts, q.Ledger.tableCounts(t)) ||
			!slices.Equal(slices.Sorted(slices.Values(s.Hospitals)), slices.Sorted(slices.Values(q.Ledger.cohortOf(t)))) {
			q.broken(ScoresStay, "a client showed a score for submission %.12s that the ledger does not hold", s.Submission)
		}
	}
	for _, t := range q.Ledger.Tallies {
		if t.Result == nil || q.Clear[idOf(t)] == nil {
			continue
		}
		if !isSumWithNoise(t, q.Ledger.tableCounts(t), q.sumInTheClear(t)) {
			q.broken(ExactSum, "the counts of tally %d are not the sum, in the clear, over the hospitals that it names", t.Number)
		}
	}
}

// sumInTheClear returns the true counts of a sealed tally, or nil if it is not among those that were counted again.
func (q *inquiry) sumInTheClear(t *wire.Tally) (sum []uint64) {
	for _, hospital := range q.Ledger.cohortOf(t) {
		counts := q.Clear[idOf(t)][hospital]
		sum = append(sum, make([]uint64, max(0, len(counts)-len(sum)))...)
		for i, n := range counts {
			sum[i] += n
		}
	}
	return sum
}

// checkRow holds what a row says of its bins and its noise against its tally.
func (q *inquiry) checkRow(row *wire.Row, t *wire.Tally) {
	submission := new(wire.Submission)
	if proto.Unmarshal(t.Submission.GetPayload(), submission) != nil || !proto.Equal(row.Bins, submission.Bins) {
		q.broken(OwnBins, "the row of tally %d has other bins than its team signed", t.Number)
	}
	if row.NoiseWidth != t.NoiseWidth || row.Spent != t.Seal.GetSpent() || !bytes.Equal(row.Coin, t.Result.Coin) {
		q.broken(NoiseAsSaid, "the row of tally %d has another width, cost or coin than the tally", t.Number)
	}
}

// isSumWithNoise reports whether a tally's counts are these, or with noise, whether they are within its bounds of the
// last so many. The benchmark's judge has the hospitals' keys, and compares counts with noise exactly.
func isSumWithNoise(t *wire.Tally, counts, sum []uint64) bool {
	most := 8 * uint64(t.NoiseWidth) * uint64(len(t.Seal.Cohort))
	if most > 0 && len(counts) <= len(sum) {
		sum = sum[len(sum)-len(counts):]
	}
	return slices.EqualFunc(counts, sum, func(count, exact uint64) bool { return exact <= count && count <= exact+most })
}
