package counts

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	stay    = &wire.Target{Label: "stay", Grid: []float32{0, 1, 3, 9}, Bins: 3}
	relapse = &wire.Target{Label: "days", Event: "relapsed", Grid: []float32{30, 90}, Bins: 4}
)

// mixed returns a layout with a table of every kind and two subgroups, and the kinds and outcomes of some records.
func mixed(records int) (l Layout, kinds []int, outcomes []uint16) {
	l = Layout{Tables: target.Tables([]*wire.Target{target.Numbered(3, 2), stay, target.Numbered(2, 4), relapse}), Lanes: 3, Groupings: []int{2}, LeastInSubgroup: 1}
	l.Binning = must(binning.All(l.Tables, binning.Waived()))
	r := rand.New(rand.NewPCG(5, 6))
	for range records {
		stratum := r.IntN(2)
		for _, table := range l.Tables {
			kinds, outcomes = append(kinds, stratum*table.Rows+r.IntN(table.Rows)), append(outcomes, uint16(r.IntN(table.Columns)))
		}
	}
	return l, kinds, outcomes
}

// tableOf returns the counts by which a table's records are told apart.
func tableOf[C any](matrix, histogram [][]C) [][]C {
	if histogram == nil {
		return matrix
	}
	return histogram
}

func TestEveryTableCountsItsOwnTruthsAndPredictions(t *testing.T) {
	l, kinds, outcomes := mixed(500)
	counts := must(l.CountOutcomes(kinds, outcomes))
	exact := must(l.Split(counts[:l.Decrypted()]))
	l.Noisy = true
	var signed []int64
	for _, place := range l.NoisedPlaces() {
		signed = append(signed, int64(counts[place]))
	}
	if noisy := must(l.SplitNoisy(signed)); strings.ReplaceAll(fmt.Sprint(noisy), "}", " []}") != fmt.Sprint(exact) { // which have no totals
		t.Errorf("the noised counts give %v, and the exact ones are %v", noisy, exact)
	}
	for n, table := range l.Tables {
		for part := range 3 {
			want := rowsOf(make([]uint64, table.Rows*table.Columns), table.Columns)
			for i := n; i < len(kinds); i += len(l.Tables) {
				if part == 0 || part == 1+kinds[i]/table.Rows {
					want[kinds[i]%table.Rows][outcomes[i]]++
				}
			}
			if got := tableOf(exact[part][n].Matrix, exact[part][n].Histogram); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("%s, part %d: got %v, want %v", table.Name(), part, got, want)
			}
		}
	}
}

// The noise is sized for a record that is in so many noised counts, so it must be in no more.
func TestARecordIsInCountsPerRecordNoisedCounts(t *testing.T) {
	l, kinds, outcomes := mixed(20)
	l.Noisy = true
	for n := len(l.Tables); len(kinds) > 0; kinds, outcomes = kinds[n:], outcomes[n:] {
		counts, squares := must(l.CountOutcomes(kinds[:n], outcomes[:n])), uint64(0)
		for _, place := range l.NoisedPlaces() {
			squares += counts[place] * counts[place]
		}
		if squares != 14 || l.CountsPerRecord() != 14 {
			t.Fatalf("a record of 7 tables and one grouping is in %d counts, and the noise is sized for %d", squares, l.CountsPerRecord())
		}
	}
}

func TestEveryTableIsTiedToItsEnrolledRows(t *testing.T) {
	l, kinds, outcomes := mixed(100)
	enrolled := must(l.EnrolmentCounts(kinds))
	enrolment, s := must(l.EnrolmentStatement(nil, 100)), must(l.Statement(nil, 100, make([]tally.Anchor, len(enrolled))))
	if !holds(enrolment, enrolled, nil) || !holds(s, must(l.CountOutcomes(kinds, outcomes)), enrolled) {
		t.Fatal("the true counts do not hold")
	}
	for n, table := range l.Tables {
		changed := slices.Clone(kinds)
		changed[n] = kinds[n]/table.Rows*table.Rows + (kinds[n]+1)%table.Rows
		if holds(s, must(l.CountOutcomes(changed, outcomes)), enrolled) {
			t.Errorf("a record changed its row of %s after enrolment", table.Name())
		}
		changed[n] = (kinds[n] + table.Rows) % l.Kinds(n)
		if holds(enrolment, must(l.EnrolmentCounts(changed)), nil) {
			t.Errorf("a record enrolled in another subgroup for %s alone", table.Name())
		}
	}
	for place := range l.Decrypted() {
		counts := must(l.CountOutcomes(kinds, outcomes))
		counts[place]++
		if holds(s, counts, enrolled) {
			t.Errorf("count %d took one more record", place)
		}
	}
}
