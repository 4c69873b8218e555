package prepare

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// mostHeld is the share of a model's risks that may lie outside 0 to 1. They are counted as 0 or 1.
const mostHeld = 0.05

// CheckRisks finds a raw logit among predictions, as [Model.SamplesOf] takes them.
func (m *Model) CheckRisks(predictions []float32) error {
	tables := slices.DeleteFunc(target.Tables(m.Spec.Targets), func(t target.Table) bool { return !t.HasBins() })
	held := make([]float64, len(tables))
	for i := 0; i < len(predictions) && len(tables) > 0; i++ {
		t := i % len(tables)
		if tables[t].Kind == target.Risk && (predictions[i] < -1e-4 || predictions[i] > 1+1e-4) {
			held[t]++
		}
		if held[t] > mostHeld*float64(len(predictions)/len(tables)) {
			return errors.New("many of the model's risks are outside 0 to 1, so its score would be far off. If it gives a logit, end the model with a Sigmoid")
		}
	}
	return nil
}

// CheckRisksOn is [Model.CheckRisks] on what the integer model, if there is one, makes of some records. It needs no runtime.
func (m *Model) CheckRisksOn(set *records.Set) error {
	if m.Integer == nil {
		return nil
	}
	features, err := challenge.Integers(m.Spec, set)
	if err != nil {
		return err
	}
	var predictions []float32
	tables, scores := target.Tables(m.Spec.Targets), m.Integer.Scores(features)
	for record := range set.Len() {
		for head, link := range m.Integer.Links {
			if link.Curve == stepmodel.Held {
				link.Curve = stepmodel.Identity
			}
			if tables[head].HasBins() {
				predictions = append(predictions, float32(link.At(scores[head][record])))
			}
		}
	}
	return m.CheckRisks(predictions)
}
