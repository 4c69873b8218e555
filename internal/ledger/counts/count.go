package counts

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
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
		records := lists.Sum(counts[(1+subgroup)*rows:][:l.Tables[0].Rows])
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

// CountFunc is [Layout.Count] for predictions that are kept in another form, and for a layout that may have tables that read the truth.
// It calls predict with each place in a list that has one record after another, each with an entry for every table of [Layout.Predicted].
// truthsOf gives each record's truth for the target at some place, and is called only for numbers whose errors are counted.
func (l Layout) CountFunc(kinds []int, truthsOf func(target int) []float32, predict func(i int) (class int, risk float32)) ([]uint64, error) {
	return l.CountAnswers(kinds, truthsOf, Answers{predict, l.Integers})
}

// Answers are what one model made of the records: see [Layout.CountFunc] and [Layout.Integers].
type Answers struct {
	Predict  func(i int) (class int, risk float32)
	Integers []uint32
}

// CountAnswers is [Layout.CountFunc] for one model, or for the two of a pair.
func (l Layout) CountAnswers(kinds []int, truthsOf func(target int) []float32, models ...Answers) (_ []uint64, err error) {
	var outcomes []uint16
	outcomes, l.Integers, err = l.Outcomes(kinds, truthsOf, models...)
	if err != nil {
		return nil, err
	}
	return l.CountOutcomes(kinds, outcomes)
}

// Outcomes returns what [Layout.CountAnswers] counts: the records' outcomes, and their [Layout.Integers].
func (l Layout) Outcomes(kinds []int, truthsOf func(target int) []float32, models ...Answers) ([]uint16, []uint32, error) {
	tables := max(len(l.Tables), 1)
	if err := l.admitsReport(uint64(len(kinds) / tables)); err != nil {
		return nil, nil, err
	}
	each, outcomes := l.Each(), make([]uint16, len(kinds))
	if len(models) != len(each) || len(models[0].Integers) != len(models[len(models)-1].Integers) {
		return nil, nil, errLengths
	}
	for t, table := range l.Tables {
		var values []func(record int) int64
		for i, m := range models {
			own, err := each[i].valuesIn(t, kinds, truthsOf, m.Predict)
			if err != nil {
				return nil, nil, err
			}
			values = append(values, own)
		}
		column := columnsOf(table, values)
		for record := range len(kinds) / tables {
			outcomes[record*tables+t] = uint16(min(column(record), math.MaxUint16))
		}
	}
	if l.IsPair() {
		return outcomes, l.pairedIntegers(models[0].Integers, models[1].Integers), nil
	}
	return outcomes, models[0].Integers, nil
}

// valuesIn returns what one model gives each record in a table: its column, its error, or its whole loss.
func (l *Layout) valuesIn(t int, kinds []int, truthsOf func(int) []float32, predict func(int) (int, float32)) (func(record int) int64, error) {
	table, predicted, records := l.Tables[t], len(l.Predicted()), len(kinds)/len(l.Tables)
	first := slices.IndexFunc(l.Tables, func(other target.Table) bool { return other.Of == table.Of })
	switch table.Kind {
	case target.Region:
		return func(int) int64 { return 0 }, nil
	case target.Error:
		truths := truthsOf(table.Of)
		if len(truths) != records {
			return nil, errLengths
		}
		return func(record int) int64 {
			_, prediction := predict(record*predicted + first)
			return int64(scale.Clip(table.ErrorScale, prediction) - scale.Clip(table.ErrorScale, truths[record]))
		}, nil
	case target.Digit:
		rule, bins := loss.NewOverClasses(table.Target, l.Binning[first+1:]), make([]int, len(table.Classes))
		return func(record int) int64 {
			for c := range bins {
				class, risk := predict(record*predicted + first + 1 + c)
				bins[c] = l.Outcome(first+1+c, class, risk)
			}
			return rule.Integer(kinds[record*len(l.Tables)+first]%len(bins), bins)
		}, nil
	}
	return func(record int) int64 {
		class, risk := predict(record*predicted + t)
		if class < 0 || class >= table.Rows {
			return math.MaxInt32 // which is in no column
		}
		return int64(l.Outcome(t, class, risk))
	}, nil
}

// columnsOf returns each record's column in a table, given the values of each model.
func columnsOf(t target.Table, values []func(int) int64) func(record int) int64 {
	value := values[0]
	switch {
	case t.Alone != nil:
		return columnsOfPair(t, value, values[1])
	case t.Kind == target.Error:
		cuts := target.ErrorCuts(t.ErrorScale)
		return func(record int) int64 { return int64(intmodel.Passed(value(record), cuts)) }
	case t.IsLow:
		return func(record int) int64 { return value(record) & int64(t.Columns-1) }
	case t.Kind == target.Digit:
		return func(record int) int64 { return value(record) >> target.LowBits(t.Target) }
	}
	return value
}

// Work bounds that of [Layout.CountAnswers] on so many records, as so many times that of counting one in a table of bins.
func (l Layout) Work(records int) (work int) {
	const perCell, searching = 30, 20 // the latter is among some hundreds of cuts, each of which is compared so that the time says nothing
	for t, table := range l.Tables {
		work += perCell * l.Kinds(t) * table.Columns
		for _, own := range l.Each() {
			work += records
			if own.Tables[t].ReadsTruth() {
				work += records * (searching + len(table.Classes))
			}
		}
	}
	return work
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
