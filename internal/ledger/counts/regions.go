package counts

import (
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// A score of a mask follows from no cell, and no proof reaches the model that drew it. So the table of a region only counts the records,
// and is followed by a total for each of its losses. The row proof bounds each by the records times the steps, which is all that cells could show.
// With noise, each total is one of the sums.

// totalsOf returns how many follow a table.
func totalsOf(t target.Table) int {
	if t.Kind != target.Region {
		return 0
	}
	if t.Alone != nil {
		return len(moments) * len(loss.Of(t.Target))
	}
	return len(loss.Of(t.Target))
}

// TotalsInPart returns how many totals the regions have together, which is how many integers each record has.
func (l Layout) TotalsInPart() int {
	return lists.SumOf(l.Tables, totalsOf)
}

// mostSteps returns the most that a record adds to any count of the tables.
func (l Layout) mostSteps() uint64 {
	most := uint64(1)
	for _, t := range l.Tables {
		if t.Kind == target.Region {
			most = max(most, uint64(t.Loss.Steps))
		}
	}
	return most
}

// boundTotals takes a statement in which each decrypted count is so far bounded by the records.
func (l Layout) boundTotals(s *tally.Statement, sections []section) {
	for first := 0; first < l.Decrypted(); first += l.part() {
		for _, table := range sections {
			for place := table.totals; place < table.end; place++ {
				s.Bounds[first+place] *= uint64(table.Loss.Steps)
			}
		}
	}
}

// addToTotals adds one record's [Layout.Integers] to some counts.
func (l Layout) addToTotals(counts []uint64, sections []section, kinds []int, record int) {
	if len(l.Integers) == 0 {
		return
	}
	integers, part := l.Integers[record*l.TotalsInPart():], l.part()
	parts := l.partsOf(kinds[(record+1)*len(sections)-1]) // the last table has one row, so its kind is the stratum
	for _, s := range sections {
		for place := s.totals; place < s.end; place++ {
			for _, in := range parts {
				counts[in*part+place] += uint64(min(integers[0], s.Loss.Steps))
			}
			integers = integers[1:]
		}
	}
}
