package inference

import (
	"testing"
)

// kinds has a small model of each kind.
var kinds = map[string]shape{
	"logistic":      {features: 2, classes: 2, bins: 4},
	"linear":        {features: 2, classes: 3},
	"network":       {features: 2, classes: 3, hidden: 2},
	"binary forest": {features: 2, classes: 2, bins: 2, trees: 2, depth: 2},
}

func TestTrueStatementsPass(t *testing.T) {
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			h := newHospital(t, kind, 2, 150, 27)
			proof := h.prove(t, 3)
			if size, err := h.ProofSize(); err != nil || size != len(proof) {
				t.Errorf("a proof of %d bytes should have %d: %v", len(proof), size, err)
			}
			if err := Verify(h.Statement, proof); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestEdgesOfTheLayout(t *testing.T) {
	for _, c := range []struct{ records, lanes int }{{1, 0}, {1, 3}, {64, 1}, {65, 65}, {192, 32}, {300, 101}} {
		h := newHospital(t, kinds["logistic"], 1, c.records, 12+c.lanes)
		h.prove(t, 1)
		h.enrolment().prove(t, 2)
	}
}
