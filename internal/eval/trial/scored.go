package trial

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// beforeBins returns the answers that hospitals would put in bins: the integer model's, or else the file's on records that are rounded to any scales.
func beforeBins(m *prepare.Model, set *records.Set, run func(*records.Set) ([]readout.Prediction, error)) (answers, error) {
	if m.Spec.Inference != wire.Inference_INFERENCE_OFF {
		integers, err := challenge.Integers(m.Spec, set)
		if err != nil {
			return answers{}, err
		}
		if m.Integer != nil {
			return integerAnswers(m, integers), nil
		}
		if set.Stored == nil { // large records are run as they were read
			set = &records.Set{Schema: set.Schema, Features: challenge.Values(m.Spec, integers)}
		}
	}
	predictions, err := run(set)
	if err != nil {
		return answers{}, fmt.Errorf("%w: %w", ErrCannotRun, err)
	}
	return answersOf(m.Spec, predictions), nil
}

func integerAnswers(m *prepare.Model, features []int32) (a answers) {
	tables, scores := target.Tables(m.Spec.Targets), m.Integer.Scores(features)
	for i, class := range m.Integer.Outcomes(features) {
		t := i % len(tables)
		if !tables[t].HasClasses() {
			class = 0
		}
		a.classes, a.risks = append(a.classes, int(class)), append(a.risks, float32(m.Integer.Links[t].At(scores[t][i/len(tables)])))
	}
	return a
}

// inBins returns the step model's answers, which have the value of each record's bin, but for a number whose error is counted.
func inBins(m *prepare.Model, layout counts.Layout, set *records.Set, unbinned answers) (a answers, _ error) {
	features, err := challenge.Integers(m.Spec, set)
	if err != nil {
		return a, err
	}
	stepped, err := m.Integer.In(layout.Tables, layout.Binning)
	if err != nil {
		return a, err
	}
	for i, outcome := range stepped.Outcomes(features) {
		class, risk := layout.Prediction(i%len(layout.Tables), int(outcome))
		if layout.Tables[i%len(layout.Tables)].ErrorScale != nil {
			risk = unbinned.risks[i]
		}
		a.classes, a.risks = append(a.classes, class), append(a.risks, risk)
	}
	return a, nil
}

// forBins returns the risks as they are counted, in the tables that have bins.
func forBins(tables []target.Table, a answers) (risks []float32) {
	for i, risk := range asCounted(tables, a) {
		if tables[i%len(tables)].HasBins() {
			risks = append(risks, risk)
		}
	}
	return risks
}
