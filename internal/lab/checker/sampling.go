package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file follows "Inference in a challenge" in docs/reference/protocol/reports.md. No workload has rare classes, latecomers or a close.

// isSampled reports whether some report in a tally's cohort, or before its seal any report, is proved on a sample.
func isSampled(t *wire.Tally) bool { return sealedSampling(t).GetStride() > 1 }

// sealedSampling returns the longest strides in a tally's cohort, which its seal states if they are not the tally's.
func sealedSampling(t *wire.Tally) *wire.Sampling { return cmp.Or(t.Seal.GetSampling(), t.Sampling) }

// checkSamples holds each tally's strides against its terms, and what clients showed against the strides.
func (q *inquiry) checkSamples() {
	for _, t := range q.Ledger.Tallies {
		if t.Proof == nil {
			continue
		}
		panel := q.Ledger.Panels[t.Panel]
		var records, largest uint64 // on the panel, and in the cohort
		for seat, sits := range panel.Seats {
			records += sits.Records
			if slices.Contains(t.Seal.GetCohort(), uint32(seat)) {
				largest = max(largest, sits.Records)
			}
		}
		sample := cmp.Or(uint64(panel.Spec.GetProofSample()), records)
		stride := uint64(max(t.Sampling.GetStride(), t.Sampling.GetRareStride()))
		if stride == 0 || stride > (records+sample-1)/sample {
			q.broken(SampleAsSaid, "tally %d has a stride of %d, for a sample of %d of %d records", t.Number, stride, sample, records)
		}
		// A seat's stride is only as much longer as it takes to fit its proof.
		room := cmp.Or(uint64(t.Proof.MostRecords), records)
		if longest := max(stride, (largest+room-1)/room); t.Seal != nil && uint64(sealedSampling(t).GetStride()) != longest {
			q.broken(SampleAsSaid, "the seal of tally %d states the strides {%v}, and its longest is %d", t.Number, sealedSampling(t), longest)
		}
	}
	for _, s := range q.Shown {
		t := q.tallies[s.Submission]
		if t.GetSeal() == nil {
			continue
		}
		if s.Exact != (t.Proof != nil && !isSampled(t)) {
			q.broken(SampleAsSaid, "a client showed tally %d as proved exactly: %t; its strides are {%v}", t.Number, s.Exact, t.Sampling)
		}
		if least := q.leastBound(t); s.Misreported < least {
			q.broken(SampleAsSaid, "a client said that %d records of tally %d could be misreported, and %d could", s.Misreported, t.Number, least)
		}
	}
}

// leastBound returns the most misreported records that pass with a chance of 2^-20, in the best of 600 submissions, each scored twice, and any choice of the absent and of those without a coin.
func (q *inquiry) leastBound(t *wire.Tally) uint64 {
	if !isSampled(t) {
		return 0
	}
	seats, tries := q.Ledger.Panels[t.Panel].Seats, 2*600.0
	for i := range len(seats) - len(t.Seal.Cohort) + int(t.Seal.WithoutCoin) {
		tries *= float64(len(seats)-i) / float64(i+1)
	}
	var covered uint64
	for _, seat := range t.Seal.Cohort {
		covered += seats[seat].Records
	}
	return min(uint64(math.Log(tries*(1<<20))/-math.Log(1-1/float64(sealedSampling(t).Stride))), covered)
}

// checkCoins wants a hospital that asks for two coins to get no report in, and to go on record.
func (q *inquiry) checkCoins() {
	for _, f := range q.Schedule.Faults {
		if f.Do != workload.Recommit {
			continue
		}
		recorded := slices.ContainsFunc(q.Ledger.Lies, func(lie *wire.Lie) bool {
			return lie.Liar.GetName() == f.Node && lie.Kind == wire.Misconduct_MISCONDUCT_TWO_COMMITMENTS
		})
		lying := span{f.From.Add(f.Took + faultSlack), f.To.Add(-faultSlack)}
		for _, t := range q.Ledger.Tallies {
			if t.Sampling.GetStride() <= 1 || t.Seal == nil || !lying.holds(timeOf(t.Saved)) || !lying.holds(q.decided(t.Seal.At)) {
				continue
			}
			if slices.Contains(q.Ledger.cohortOf(t), f.Node) {
				q.broken(OneCoin, "tally %d sums a report of %s, which had asked for another coin first", t.Number, f.Node)
			} else if !recorded && !q.harmedOtherwise(f) {
				q.broken(OneCoin, "%s asked for two coins throughout tally %d, and is not on record", f.Node, t.Number)
			}
		}
	}
}

// harmedOtherwise reports whether a node had another fault before this one ended, so that it may have been absent already.
func (q *inquiry) harmedOtherwise(f Fault) bool {
	return slices.ContainsFunc(q.Schedule.Faults, func(other Fault) bool { return other != f && other.Node == f.Node && other.From.Before(f.To) })
}

// checkReportsWithoutCoins wants each of them to be from a hospital that had lied, since any other gets its coin.
// The seal must count them, or the score's bound is too low.
func (q *inquiry) checkReportsWithoutCoins() {
	for submission, places := range q.WithoutCoin {
		t := q.tallies[submission]
		if t.GetSeal() == nil {
			continue
		}
		if len(places) != int(t.Seal.WithoutCoin) {
			q.broken(SampleAsSaid, "tally %d has %d reports without a coin, and its seal says %d", t.Number, len(places), t.Seal.WithoutCoin)
		}
		for place, hospital := range q.Ledger.cohortOf(t) {
			if slices.Contains(places, place) && !q.Schedule.lied(hospital, timeOf(t.Saved).Add(-clockSlack), q.decided(t.Seal.At)) {
				q.broken(OneCoin, "tally %d sums a report of %s that has no coin, and nothing had kept it from getting one", t.Number, hospital)
			}
		}
	}
}

// checkCoinsIn wants a quorum's shares in each report on a sampled tally, and returns the places of those that have no coin at all.
// Those must prove every record, which is checked with the receipt.
// Whatever the tally's strides, a seat is sampled if its whole proof would not fit.
func checkCoinsIn(r *wire.Receipt, t *wire.Tally, panel *wire.Panel, rosters []Roster) (without []int, _ error) {
	for i, blob := range r.Reports {
		want := []int{0}
		if t.Sampling.GetStride() > 1 || (t.Proof != nil && panel.Seats[t.Seal.Cohort[i]].Records > uint64(t.Proof.MostRecords)) {
			want = nil
			for _, roster := range rosters {
				want = append(want, 32+132*roster.quorum())
			}
		}
		report, err := reportIn(blob)
		if err != nil {
			return nil, err
		}
		if want[0] > 0 && report.Coin == nil {
			without = append(without, i)
		} else if size := len(report.Coin.GetProof()); !slices.Contains(want, size) {
			return nil, fmt.Errorf("the coin of report %d has %d bytes, where it should have one of %d", i, size, want)
		}
	}
	return without, nil
}
