package counts

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withMask has two regions with three scores each, and two subgroups.
func withMask(noisy bool) Layout {
	mask := &wire.Mask{Regions: []*wire.Region{{}, {}}, Tolerances: []float64{1, 1}, Hd95Cap: 9}
	t := &wire.Target{Mask: mask, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: 1000, Parts: 9}}
	return Layout{Tables: target.Counted([]*wire.Target{t}), Noisy: noisy, Groupings: []int{2}, LeastInSubgroup: 1}
}

// maskCounts gives each patient, who is in the subgroup given, the same integer for every score.
func maskCounts(l Layout, integer uint32, strata ...int) (kinds []int, counts []uint64) {
	for _, stratum := range strata {
		kinds = append(kinds, stratum, stratum)
	}
	l.Integers = slices.Repeat([]uint32{integer}, 6*len(strata))
	return kinds, must(l.CountFunc(kinds, nil, nil))
}

func TestReplacingAPatientCostsNoMoreThanIsChargedForAMask(t *testing.T) {
	const width = privacy.Width(7)
	l, worst := withMask(true), 0.0
	_, one := maskCounts(l, math.MaxUint32, 0)
	var byPlace [2]float64 // the most for all the records, and for the subgroups
	for _, other := range [][2]int{{0, 0}, {0, 1}, {1000, 1}} {
		_, counts := maskCounts(l, uint32(other[0]), other[1])
		var rho [2]float64
		for i, place := range l.NoisedPlaces() {
			part := place / l.part()
			if place >= l.Decrypted() {
				part = l.Sums()[place-l.Decrypted()].Part
			}
			rho[min(part, 1)] += math.Pow((float64(one[place])-float64(counts[place]))/l.NoiseWidths(width)[i].Sigma(1), 2) / 2
		}
		byPlace = [2]float64{max(byPlace[0], rho[0]), max(byPlace[1], rho[1])}
		worst = max(worst, rho[0]+rho[1])
	}
	if charged := float64(l.CountsPerRecord()) / math.Pow(width.Sigma(1), 2); byPlace[0]+byPlace[1] > charged || worst < 0.7*charged {
		t.Errorf("a patient can cost %g, and %g is charged", byPlace, charged)
	}
}

func TestATotalIsBoundedByItsPatientsAndHeldToItsSubgroups(t *testing.T) {
	for _, noisy := range []bool{false, true} {
		l := withMask(noisy)
		kinds, counts := maskCounts(l, 1000, 0, 1, 1)
		s, enrolled := must(l.Statement(nil, 3, make([]tally.Anchor, l.Anchors()))), must(l.EnrolmentCounts(kinds))
		if !holds(s, counts, enrolled) || !slices.Equal(s.Bounds[:l.part()], counts[:l.part()]) {
			t.Fatalf("the counts %v do not hold, or are not at their bounds %v", counts, s.Bounds)
		}
		for place := range counts {
			lie := slices.Clone(counts)
			lie[place]--
			if holds(s, lie, enrolled) {
				t.Errorf("a false count at %d holds", place)
			}
		}
		if l.Admits(tally.MaxBound/1000) != nil || l.Admits(tally.MaxBound/1000+1) == nil {
			t.Error("a set is admitted whose total could pass a proof's bound, or one is refused whose total could not")
		}
	}
}

func TestAWithdrawnPatientsMaskReachesNoScore(t *testing.T) {
	l, kinds := withMask(true), []int{0, 0, 1, 1}
	l.Withdrawals, l.Withdrawn = 2, []int{1}
	remaining := func(ofWithdrawn uint32) []uint64 {
		l.Integers = append(slices.Repeat([]uint32{700}, 6), slices.Repeat([]uint32{ofWithdrawn}, 6)...)
		counts, s := must(l.CountFunc(kinds, nil, nil)), must(l.Statement(nil, 2, make([]tally.Anchor, l.Anchors())))
		if !holds(s, counts, must(l.EnrolmentCounts(kinds))) || !slices.EqualFunc(counts, s.Bounds, func(count, bound uint64) bool { return count <= bound }) {
			t.Errorf("the counts %v do not hold", counts)
		}
		return l.Remaining(counts)
	}
	want := slices.Concat([]uint64{1, 1, 1, 1, 0, 0}, slices.Repeat([]uint64{1500, 1500, 900, 1000}, 2), slices.Repeat([]uint64{700}, 6), make([]uint64, 6))
	if !slices.Equal(remaining(0), want) || !slices.Equal(remaining(1000), want) {
		t.Errorf("got %v and %v, want %v", remaining(0), remaining(1000), want)
	}
}
