package counts

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// These name no record and no value, so that they are safe to log.
var (
	errLengths = errors.New("labels, predictions and risks differ in number")
	errClass   = errors.New("a label or prediction is not one that the challenge's targets have")
)

// EnrolmentCounts returns the counts of an enrolment, from the records' kinds: how many records are in each
// row of each table; the same for each subgroup; and by how many each subgroup exceeds the least of its range.
// If one has fewer than LeastInSubgroup, the error is a [*ThinError].
func (l Layout) EnrolmentCounts(kinds []int) ([]uint64, error) {
	if err := l.Validate(); err != nil {
		return nil, err
	}
	counts, rows := make([]uint64, l.rowCounts()), l.rows()
	for t, s := range l.sections() {
		ofKind := make([]uint64, l.Kinds(t))
		for i := t; i < len(kinds); i += len(l.Tables) {
			if kinds[i] < 0 || kinds[i] >= len(ofKind) {
				return nil, errClass
			}
			ofKind[kinds[i]]++
		}
		for kind, n := range ofKind {
			for _, part := range l.partsOf(kind / s.Rows) {
				counts[part*rows+s.firstRow+kind%s.Rows] += n
			}
		}
	}
	for subgroup := range l.Subgroups() {
		var records uint64
		for _, n := range counts[(1+subgroup)*rows:][:l.Tables[0].Rows] {
			records += n
		}
		if records < l.LeastInSubgroup {
			return nil, &ThinError{subgroup}
		}
		least, most, err := l.rangeOf(subgroup, uint64(len(kinds)/len(l.Tables)))
		if err != nil || records < least || records > most {
			return nil, errStated
		}
		counts = append(counts, records-least)
	}
	return counts, nil
}

// rowCounts returns how many of an enrolment's counts, from the first, are those of a row.
func (l Layout) rowCounts() int { return l.rows() * (1 + l.Subgroups()) }

// Count returns a report's counts from the records' kinds and what a model predicts in each table: a class, which
// is 0 in a table without any, and a risk or number. If no table has bins, risks may be nil.
// No risk is an error, so a model cannot signal by making a report fail.
func (l Layout) Count(kinds, predicted []int, risks []float32) ([]uint64, error) {
	if risks == nil && len(l.Tables) == 1 && !l.Tables[0].HasBins() {
		risks = make([]float32, len(kinds))
	}
	if len(predicted) != len(kinds) || len(risks) != len(kinds) {
		return nil, errLengths
	}
	return l.CountFunc(kinds, func(int) []float32 { return nil }, func(i int) (class int, risk float32) { return predicted[i], risks[i] })
}

// CountFunc is [Layout.Count] for predictions that are kept in another form, and for a layout that may have tables of errors.
// It calls predict with each place in a list that has one record after another, each with an entry for every table of [Layout.Predicted].
// truthsOf gives each record's truth for the target at some place, and is called only for numbers whose errors are counted.
func (l Layout) CountFunc(kinds []int, truthsOf func(target int) []float32, predict func(i int) (class int, risk float32)) ([]uint64, error) {
	records, predicted := len(kinds)/max(len(l.Tables), 1), l.Predicted()
	if err := l.admitsReport(uint64(records)); err != nil {
		return nil, err
	}
	outcomes, ofErrors := make([]uint16, len(kinds)), len(l.shown())
	for t, table := range predicted {
		for record := range records {
			class, risk := predict(record*len(predicted) + t)
			if class < 0 || class >= table.Rows {
				return nil, errClass
			}
			outcomes[record*len(l.Tables)+t] = uint16(l.Outcome(t, class, risk))
		}
		if table.ErrorScale == nil || ofErrors == len(l.Tables) {
			continue
		}
		truths, cuts := truthsOf(table.Of), target.ErrorCuts(table.ErrorScale)
		if len(truths) != records {
			return nil, errLengths
		}
		for record, truth := range truths {
			_, prediction := predict(record*len(predicted) + t)
			miss := scale.Clip(table.ErrorScale, prediction) - scale.Clip(table.ErrorScale, truth)
			outcomes[record*len(l.Tables)+ofErrors] = uint16(intmodel.Passed(int64(miss), cuts))
		}
		ofErrors++
	}
	return l.CountOutcomes(kinds, outcomes)
}

// Outcome returns the column of a table in which a record is counted, given what the model made of it.
func (l *Layout) Outcome(table, class int, risk float32) int {
	if !l.Tables[table].HasBins() {
		return class
	}
	return l.Binning[table].Of(risk, class)
}

// Prediction returns the class that a column of a table predicts, and the risk or number that stands for it.
// The class differs from the model's own only under an organiser's threshold.
func (l *Layout) Prediction(table, outcome int) (class int, risk float32) {
	switch t := l.Tables[table]; {
	case !t.HasBins():
		return outcome, 0
	case t.HasClasses():
		class = l.Binning[table].Class(outcome)
	}
	return class, l.Binning[table].Risks[outcome]
}

// CountOutcomes is [Layout.Count] from the records' outcomes. It takes no branch on an outcome.
func (l Layout) CountOutcomes(kinds []int, outcomes []uint16) ([]uint64, error) {
	tables := max(len(l.Tables), 1)
	records := uint64(len(kinds) / tables)
	if err := l.admitsReport(records); err != nil {
		return nil, err
	}
	if len(outcomes) != len(kinds) || len(kinds)%tables != 0 || len(l.Integers) != int(records)*l.TotalsInPart() {
		return nil, errLengths
	}
	counts, sections := make([]uint64, l.lane(l.lanes(records))), l.sections()
	for t, s := range sections {
		inLane := counts[l.lane(0):]
		if t > 0 || len(inLane) == 0 {
			inLane = make([]uint64, 1) // which is thrown away
		}
		cells, err := s.count(l.Kinds(t), kinds[t:], outcomes[t:], tables, inLane)
		if err != nil {
			return nil, err
		}
		for i, cell := range cells {
			for _, place := range l.places(&s, i/s.Columns, i%s.Columns) {
				counts[place] += cell.records
			}
		}
	}
	for record := 0; l.Integers != nil && record < int(records); record++ {
		l.addToTotals(counts, sections, kinds, record)
	}
	l.fillSums(counts, sections)
	return l.withdraw(counts, kinds, outcomes)
}

// A cell is a kind with an outcome. It is right if that predicts the kind's class.
type cell struct{ records, right uint64 }

// count returns the table's cells, from every step-th kind and outcome, and adds the right records to their lanes.
func (s *section) count(allKinds int, kinds []int, outcomes []uint16, step int, inLane []uint64) ([]cell, error) {
	width, lane := s.Columns, 0
	cells := make([]cell, allKinds*width)
	for i := range cells {
		if s.HasClasses() && i/width%s.Rows == s.classOf(i%width) {
			cells[i].right = 1
		}
	}
	for i := 0; i < len(kinds); i += step {
		if kinds[i] < 0 || kinds[i] >= allKinds || int(outcomes[i]) >= width {
			return nil, errClass
		}
		cell := &cells[kinds[i]*width+int(outcomes[i])]
		cell.records++
		inLane[lane] += cell.right
		lane++
		if lane == len(inLane) {
			lane = 0
		}
	}
	return cells, nil
}
