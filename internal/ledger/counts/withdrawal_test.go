package counts

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
)

func isProvable(s *tally.Statement, counts, enrolled []uint64) bool {
	return slices.EqualFunc(counts, s.Bounds, func(count, bound uint64) bool { return count <= bound }) && holds(s, counts, enrolled)
}

func TestWhatRemainsIsTheCountsOfTheOtherRecords(t *testing.T) {
	const records, allowed = 40, 3
	r := rand.New(rand.NewPCG(5, 6))
	for _, plain := range withLosses() {
		for withdrawn := range allowed + 1 {
			l, tables := plain, len(plain.Tables)
			l.Withdrawals, l.Withdrawn = allowed, []int{0, 1, 2}[:withdrawn]
			kinds, outcomes := drawRecords(r, l, records)
			counts, others := must(l.CountOutcomes(kinds, outcomes)), must(plain.CountOutcomes(kinds[withdrawn*tables:], outcomes[withdrawn*tables:]))
			want := plain.Remaining(others)
			first, blanks, each := len(want)-len(plain.Sums()), []uint64{200}, 600
			if len(plain.Sums()) == 9 { // of a number, whose third is the signed error
				blanks, each = []uint64{200, 200, 500}, 1000
			}
			for i, blank := range blanks {
				want[first+i] += uint64(withdrawn) * blank
			}
			want = slices.Insert(want, first+len(blanks), uint64((records-withdrawn)*each))
			if got := l.Remaining(counts); !slices.Equal(got, want) {
				t.Errorf("%v: %v remain, and the others count %v", l.Tables[0].Loss, got, want)
			}
			if !isProvable(must(l.Statement(nil, records, make([]tally.Anchor, l.Anchors()))), counts, must(l.EnrolmentCounts(kinds))) {
				t.Errorf("%v: an honest report with %d withdrawn does not hold", l.Tables[0].Loss, withdrawn)
			}
			l.Private = true
			if own := must(l.CountOutcomes(kinds, outcomes)); !slices.Equal(own[:l.Decrypted()], others[:l.Decrypted()]) {
				t.Errorf("%v: a hospital's own results are %v, and not %v", l.Tables[0].Loss, own, others)
			}
		}
	}
}

func TestNoReportLeavesOutMoreThanIsAllowed(t *testing.T) {
	const records, allowed = 40, 3
	for _, l := range withLosses() {
		l.Withdrawals, l.Withdrawn = allowed, []int{4, 9, 20}
		kinds, outcomes := drawRecords(rand.New(rand.NewPCG(7, 8)), l, records)
		counts, enrolled := must(l.CountOutcomes(kinds, outcomes)), must(l.EnrolmentCounts(kinds))
		s, first := must(l.Statement(nil, records, make([]tally.Anchor, l.Anchors()))), l.FirstAdjustment(records)
		for cell := range l.noisedInPart() {
			for unused := range uint64(allowed + 1) {
				lie := slices.Clone(counts)
				lie[first+cell]--
				lie[first+l.Noised()] = unused
				if isProvable(s, lie, enrolled) {
					t.Errorf("%v: a fourth record can be taken from count %d", l.Tables[0].Loss, cell)
				}
			}
		}
		for i, sum := range l.Sums() {
			if bound := s.Bounds[first+l.Noised()-len(l.Sums())+i]; bound != allowed*sum.Steps {
				t.Errorf("%v: a sum can move by %d", l.Tables[0].Loss, bound)
			}
		}
		for _, l.Withdrawals = range []uint64{0, allowed - 1} {
			if _, err := l.CountOutcomes(kinds, outcomes); err == nil {
				t.Errorf("three records were left out where %d may be", l.Withdrawals)
			}
		}
	}
}

// The budget covers a patient who is replaced by one who has withdrawn, so it also hides that they have.
func TestWithdrawingCostsNoMoreThanIsChargedForAScore(t *testing.T) {
	const width = privacy.Width(7)
	r := rand.New(rand.NewPCG(1, 2))
	for _, l := range withLosses() {
		l.Withdrawals = 2
		without, widths := l, l.NoiseWidths(width)
		without.Withdrawn = []int{0}
		blank := l.Remaining(must(without.CountOutcomes(drawRecords(r, l, 1))))
		for range 300 {
			if other := l.Remaining(must(without.CountOutcomes(drawRecords(r, l, 1)))); !slices.Equal(other, blank) {
				t.Fatalf("%v: one withdrawn record leaves %v, and another %v", l.Tables[0].Loss, blank, other)
			}
			var rho float64
			for i, count := range l.Remaining(must(l.CountOutcomes(drawRecords(r, l, 1)))) {
				rho += math.Pow((float64(count)-float64(blank[i]))/widths[i].Sigma(1), 2) / 2
			}
			if charged := float64(l.CountsPerRecord()) / math.Pow(width.Sigma(1), 2); rho > charged || rho == 0 {
				t.Fatalf("%v: a withdrawal costs %g, and %g is charged", l.Tables[0].Loss, rho, charged)
			}
		}
	}
}
