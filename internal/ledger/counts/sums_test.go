package counts

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withLosses returns a layout with two subgroups for each rule. Its bins have the most extreme risks that a team can state.
func withLosses() (all []Layout) {
	two := []string{"no", "yes"}
	for _, t := range []*wire.Target{
		{Classes: two, Bins: 2, Loss: &wire.Loss{Rule: wire.Loss_RULE_BRIER, Parts: 9}},
		{Classes: two, Bins: 2, Loss: &wire.Loss{Rule: wire.Loss_RULE_LOG_LOSS, Clip: 1e-15, Weights: []float64{3, 3}, Parts: 4}},
		{Classes: []string{"a", "b", "c"}, Loss: &wire.Loss{Rule: wire.Loss_RULE_COST, Weights: []float64{0, 1, 7, 2, 0, 1, 7, 3, 0}, Parts: 1}},
		{Grid: []float32{0, 3}, Bins: 2, Clipped: true, ErrorScale: &wire.Scale{High: 3}, Loss: &wire.Loss{Rule: wire.Loss_RULE_ERROR, Clip: 2, Parts: 1}},
		{Classes: []string{"a", "b", "c"}, Bins: 2, Loss: &wire.Loss{Rule: wire.Loss_RULE_BRIER, Parts: 9}},
	} {
		t.Loss.Steps = 1000
		l := Layout{Tables: target.Counted([]*wire.Target{t}), Noisy: true, Groupings: []int{2}, LeastInSubgroup: 1, PerRecord: t.Classes != nil}
		bins := binning.Join(l.Tables, slices.Repeat([]*wire.Bins{{Edges: []float32{0.5}, Risks: []float32{0, 1}}}, len(l.Tables)))
		l.Binning = must(binning.All(l.Tables, bins))
		all = append(all, l)
	}
	return all
}

func drawRecords(r *rand.Rand, l Layout, records int) (kinds []int, outcomes []uint16) {
	for range records {
		stratum := r.IntN(2)
		for _, table := range l.Tables {
			kinds, outcomes = append(kinds, stratum*table.Rows+r.IntN(table.Rows)), append(outcomes, uint16(r.IntN(table.Columns)))
			if table.Kind == target.Digit && table.IsLow { // no loss is above its steps
				integer := r.IntN(int(table.Loss.Steps) + 1)
				outcomes = append(outcomes[:len(outcomes)-2], uint16(integer/table.Columns), uint16(integer%table.Columns))
			}
		}
	}
	return kinds, outcomes
}

func TestReplacingARecordCostsNoMoreThanIsChargedForSums(t *testing.T) {
	const width = privacy.Width(7)
	r := rand.New(rand.NewPCG(1, 2))
	for _, l := range withLosses() {
		worst, widths := 0.0, l.NoiseWidths(width)
		for range 3000 {
			one, other := must(l.CountOutcomes(drawRecords(r, l, 1))), must(l.CountOutcomes(drawRecords(r, l, 1)))
			var rho float64
			for i, place := range l.NoisedPlaces() {
				rho += math.Pow((float64(one[place])-float64(other[place]))/widths[i].Sigma(1), 2) / 2
			}
			worst = max(worst, rho)
		}
		if charged := float64(l.CountsPerRecord()) / math.Pow(width.Sigma(1), 2); worst > charged || worst < 0.7*charged {
			t.Errorf("%v: a record can cost %g, and %g is charged", l.Tables[0].Loss, worst, charged)
		}
	}
}

func TestASumIsHeldToItsTable(t *testing.T) {
	const records = 40
	for _, l := range withLosses() {
		kinds, outcomes := drawRecords(rand.New(rand.NewPCG(3, 4)), l, records)
		counts, enrolled := must(l.CountOutcomes(kinds, outcomes)), must(l.EnrolmentCounts(kinds))
		s := must(l.Statement(nil, records, make([]tally.Anchor, l.Anchors())))
		if !holds(s, counts, enrolled) || !slices.EqualFunc(counts, s.Bounds, func(count, bound uint64) bool { return count <= bound }) || len(l.Sums()) < 3 {
			t.Fatalf("%v: an honest report does not hold", l.Tables[0].Loss)
		}
		for place := l.Decrypted(); place < l.BeforeLanes(); place++ {
			lie := slices.Clone(counts)
			lie[place]--
			if holds(s, lie, enrolled) {
				t.Errorf("%v: a false sum at %d holds", l.Tables[0].Loss, place)
			}
		}
	}
}

func TestWithNoiseNoErrorIsDecryptedButInASum(t *testing.T) {
	l := withLosses()[3]
	l.EachPlace(func(table, _, _, place int) {
		if slices.Contains(l.NoisedPlaces(), place) == (l.Tables[table].Kind == target.Error) {
			t.Errorf("count %d, of table %d", place, table)
		}
	})
	if l.Admits(tally.MaxBound/1000) != nil || l.Admits(tally.MaxBound/1000+1) == nil {
		t.Error("a set is admitted whose sum could pass a proof's bound, or one is refused whose sum could not")
	}
}
