package counts

import (
	"cmp"
	"errors"
)

// These name no record and no value, so that they are safe to log.
var (
	errLengths = errors.New("labels, predictions and risks differ in number")
	errClass   = errors.New("a label or prediction is not one of the challenge's classes")
)

// EnrolmentCounts returns the counts of an enrolment, from each record's kind: how many records have each
// label; the same for each subgroup; and by how many each subgroup exceeds the least allowed.
// If one falls short, the error is a [*ThinError].
func (l Layout) EnrolmentCounts(kinds []int) ([]uint64, error) {
	if err := l.Validate(); err != nil {
		return nil, err
	}
	ofKind := make([]uint64, l.Kinds())
	for _, kind := range kinds {
		if kind < 0 || kind >= len(ofKind) {
			return nil, errClass
		}
		ofKind[kind]++
	}
	counts := make([]uint64, l.classCounts())
	for kind, n := range ofKind {
		for _, place := range l.enrolmentPlaces(kind) {
			counts[place] += n
		}
	}
	for subgroup := range l.Subgroups() {
		var records uint64
		for _, n := range counts[(1+subgroup)*l.Classes:][:l.Classes] {
			records += n
		}
		if records < l.LeastInSubgroup {
			return nil, &ThinError{subgroup}
		}
		counts = append(counts, records-l.LeastInSubgroup)
	}
	return counts, nil
}

func (l Layout) classCounts() int { return l.Classes * (1 + l.Subgroups()) }

// Count returns a report's counts from each record's kind, its predicted
// class, and the predicted risk that it is of class 1. Without bins, risks is not read.
// No risk is an error, so a model cannot signal by making a report fail.
func (l Layout) Count(kinds, predicted []int, risks []float32) ([]uint64, error) {
	if len(predicted) != len(kinds) || l.Bins > 0 && len(risks) != len(kinds) {
		return nil, errLengths
	}
	return l.CountFunc(kinds, func(i int) (class int, risk float32) {
		if l.Bins > 0 {
			risk = risks[i]
		}
		return predicted[i], risk
	})
}

// CountFunc is [Layout.Count] for predictions that are kept in another form.
func (l Layout) CountFunc(kinds []int, predict func(record int) (class int, risk float32)) ([]uint64, error) {
	outcomes := make([]uint16, len(kinds))
	for i := range outcomes {
		class, risk := predict(i)
		if class < 0 || class >= l.Classes {
			return nil, errClass
		}
		outcome, bin := l.Outcome(class, risk)
		if l.Bins > 0 {
			outcome = bin
		}
		outcomes[i] = uint16(outcome)
	}
	return l.CountOutcomes(kinds, outcomes)
}

// Outcomes returns how many results a record can have. Its outcome is its bin, or without bins its predicted class.
func (l Layout) Outcomes() int { return cmp.Or(l.Bins, l.Classes) }

func (l Layout) classOf(outcome int) int {
	if l.Bins == 0 {
		return outcome
	}
	return l.Binning.Class(outcome)
}

// CountOutcomes is [Layout.Count] from each record's outcome. It takes no branch on an outcome.
func (l Layout) CountOutcomes(kinds []int, outcomes []uint16) ([]uint64, error) {
	records := uint64(len(kinds))
	if err := l.admitsReport(records); err != nil {
		return nil, err
	}
	if len(outcomes) != len(kinds) {
		return nil, errLengths
	}
	// A cell is a kind with an outcome. It is right if that predicts the kind's class.
	width, allKinds := l.Outcomes(), l.Kinds()
	cells := make([]struct{ records, right uint64 }, allKinds*width)
	for i := range cells {
		if i/width%l.Classes == l.classOf(i%width) {
			cells[i].right = 1
		}
	}
	lanes := l.lanes(records)
	inLane, lane := make([]uint64, max(lanes, 1)), 0
	for i, kind := range kinds {
		if kind < 0 || kind >= allKinds || int(outcomes[i]) >= width {
			return nil, errClass
		}
		cell := &cells[kind*width+int(outcomes[i])]
		cell.records++
		inLane[lane] += cell.right
		lane++
		if lane == len(inLane) {
			lane = 0
		}
	}
	counts := make([]uint64, l.lane(0))
	for i, cell := range cells {
		for _, place := range l.Places(i/width, i%width) {
			counts[place] += cell.records
		}
	}
	return append(counts, inLane[:lanes]...), nil
}

// Outcome returns the class and the bin in which a record is counted, given what the model made of it.
// The class differs from the model's only under an organiser's threshold. Without bins, the bin is 0.
func (l *Layout) Outcome(predicted int, risk float32) (class, bin int) {
	if l.Binning == nil {
		return predicted, 0
	}
	bin = l.Binning.Of(risk, predicted)
	return l.Binning.Class(bin), bin
}
