package counts

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// pairs returns a layout for each rule, for a risk that has none, and for a mask.
func pairs() (all []Layout) {
	plain := withLosses()[0]
	plain.Tables = target.Counted([]*wire.Target{target.Numbered(2, 2)})
	for _, l := range append(withLosses(), plain, withMask(true)) {
		l.Binning = append(l.Binning, nil, nil)[:len(l.Tables)]
		l.Tables, l.Second, l.PerRecord = target.Paired(l.Tables), l.Binning, false
		all = append(all, l)
	}
	return all
}

// drawPair favours the ends of each range, which is where a record moves the sums furthest.
func drawPair(r *rand.Rand, l *Layout, records int) (kinds []int, outcomes []uint16) {
	upTo := func(most int) int { return []int{0, most, r.IntN(most + 1)}[r.IntN(3)] }
	kinds, outcomes = drawRecords(r, *l, records)
	for i := range outcomes {
		outcomes[i] = uint16(upTo(l.Tables[i%len(l.Tables)].Columns - 1))
	}
	var each [2][]uint32
	for i := range 2 * records {
		each[i%2] = append(each[i%2], slices.Repeat([]uint32{uint32(upTo(1000))}, l.Each()[0].TotalsInPart())...)
	}
	l.Integers = l.pairedIntegers(each[0], each[1])
	return kinds, outcomes
}

func TestAPairCostsNoMoreThanOneModelIsCharged(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, l := range pairs() {
		for _, l.Study = range []bool{false, true} {
			l.Withdrawals = 1
			alone, width := l, l.Width(7000)
			alone.Tables = l.Each()[0].Tables
			var seen [][]uint64
			for i := range 150 {
				l.Withdrawn = []int{0}[:1-min(i, 1)]
				kinds, outcomes := drawPair(r, &l, 1)
				seen = append(seen, l.Remaining(must(l.CountOutcomes(kinds, outcomes))))
			}
			worst, widths := 0.0, l.NoiseWidths(width)
			for i, one := range seen {
				for _, other := range seen[:i] {
					var rho float64
					for j := range one {
						move := (float64(one[j]) - float64(other[j])) / widths[j].Sigma(1e6)
						rho += move * move / 2
					}
					worst = max(worst, rho)
				}
			}
			if charged := float64(alone.CountsPerRecord()) / math.Pow(width.Sigma(1e6), 2); worst > charged || worst < 0.7*charged {
				t.Errorf("%v: a record can cost %g, and %g is charged", l.Tables[0].Loss, worst, charged)
			}
		}
	}
}

func TestAPairsAgreementsAndSumsAreHeldToItsCells(t *testing.T) {
	const records = 40
	for _, l := range pairs() {
		l.Withdrawals, l.Withdrawn = 2, []int{3, 8}
		kinds, outcomes := drawPair(rand.New(rand.NewPCG(3, 4)), &l, records)
		counts, enrolled := must(l.CountOutcomes(kinds, outcomes)), must(l.EnrolmentCounts(kinds))
		s := must(l.Statement(nil, records, make([]tally.Anchor, l.Anchors())))
		if !isProvable(s, counts, enrolled) || counts[l.FirstAdjustment(records)+l.Noised()] != 0 {
			t.Fatalf("%v: an honest report does not hold", l.Tables[0].Loss)
		}
		for place := range l.BeforeLanes() {
			lie := slices.Clone(counts)
			lie[place]++
			if holds(s, lie, enrolled) {
				t.Errorf("%v: a false count at %d holds", l.Tables[0].Loss, place)
			}
		}
		if lie := slices.Clone(counts); hasAgreement(l.Tables[0]) {
			for _, first := range []int{0, l.part()} {
				lie[first]++
				lie[first+1]--
			}
			if holds(s, lie, enrolled) {
				t.Errorf("%v: a record can change its agreement and keep its cell", l.Tables[0].Loss)
			}
		}
	}
}
