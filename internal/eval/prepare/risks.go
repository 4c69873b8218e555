package prepare

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// mostHeld is the share of a model's risks that may lie outside 0 to 1. They are counted as 0 or 1.
const mostHeld = 0.05

// CheckRisks refuses predictions that are not as [Model.SamplesOf] takes them, or hold a raw logit.
func (m *Model) CheckRisks(predictions []float32) error {
	tables := slices.DeleteFunc(target.Tables(m.Spec.Targets), func(t target.Table) bool { return !t.HasBins() })
	if len(tables) > 0 && len(predictions)%len(tables) != 0 {
		return fmt.Errorf("there are %d risks, and each record needs %d: one for each of the model's outputs, in their order", len(predictions), len(tables))
	}
	if slices.ContainsFunc(predictions, func(p float32) bool { return p != p }) {
		return errors.New("a risk is NaN; leave that record out")
	}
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

// Unheld returns the integer model's output in each table, one record after another, before any is held between 0 and 1.
func (m *Model) Unheld(features []int32) (outputs []float32) {
	scores := m.Integer.Scores(features)
	for record := range scores[0] {
		for head, link := range m.Integer.Links {
			if link.Curve == stepmodel.Held {
				link.Curve = stepmodel.Identity
			}
			outputs = append(outputs, float32(link.At(scores[head][record])))
		}
	}
	return outputs
}
