package model

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/crossingtest"
)

// What is left out serves only admission itself, or an encoder or a team's own trial, which are never admitted in a child.
func TestNoFieldIsLostBetweenProcesses(t *testing.T) {
	crossingtest.Check(t, func(m *Model) *Model {
		task := Task{Shape: m.Shape, Inputs: m.Bundle, Heads: m.Outputs.Heads}
		task.Masks = append(task.Masks, m.Outputs.Masks[0].Target)
		m.Inputs[0].From, m.runnable, m.MaxResident, m.Batch = 0, make([]byte, 1000), task.MaxResident(), 1
		encoded, err := m.Summary()
		if err != nil {
			t.Fatal(err)
		}
		arrived, err := FromSummary(encoded, m.runnable, task)
		if err != nil {
			t.Fatal(err)
		}
		return arrived
	}, "Nodes", "Constants", "values", "scoreNames", "maskNames", "isUnpadded", "isUnguarded", "mayHaveLostGaps", "usage.recordWork", "usage.callWork", "usage.unevenWork", "usage.surcharge", "usage.forestSaving", "usage.ensembles")
}
