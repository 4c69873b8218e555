package model

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
)

// A summary is what running a model takes beside its runnable file, for when another process has admitted it.
type summary struct {
	*Model
	// These are as in [usage].
	Alone bool
	Bytes [7]int64
}

func (u *usage) sizes() [7]*int64 {
	return [...]*int64{&u.tensorBytes, &u.listedBytes, &u.fixedBytes, &u.recordBytes, &u.computedBytes, &u.peakBytes, &u.unpaddedBytes}
}

// Summary returns what [FromSummary] takes.
func (m *Model) Summary() ([]byte, error) {
	s := summary{Model: m.OnlyToRun(), Alone: m.usage.alone}
	for i, size := range m.usage.sizes() {
		s.Bytes[i] = *size
	}
	return json.Marshal(s)
}

// mostSurcharge is how many times a model's cost its surcharge can be, with room to spare.
const mostSurcharge = 64

var errBadSummary = errors.New("a model's summary does not fit its task")

// FromSummary returns a model as [Model.OnlyToRun] does. The file may have taken over the process that
// summed it up, so whatever the task says is taken from the task, and the rest is held to what is possible.
func FromSummary(encoded, runnable []byte, task Task) (*Model, error) {
	m := new(Model)
	s := summary{Model: m}
	isPossible := json.Unmarshal(encoded, &s) == nil && len(m.Outputs.Masks) == len(task.Masks) && max(m.Cost, m.Loading) <= saturated && m.Surcharge/mostSurcharge <= m.Cost &&
		!slices.ContainsFunc(m.Inputs, func(in Input) bool { return in.From < 0 || in.From >= len(task.inputs()) }) &&
		slices.Min(s.Bytes[:]) >= 0 && slices.Max(s.Bytes[:]) <= saturated
	if !isPossible {
		return nil, errBadSummary
	}
	for i, size := range m.usage.sizes() {
		*size = s.Bytes[i]
	}
	for i, target := range task.Masks {
		m.Outputs.Masks[i].Target = target
	}
	m.MaxResident, m.Shape, m.Bundle, m.Outputs.Heads, m.runnable = task.MaxResident(), task.Shape, task.Inputs, task.Heads, runnable
	m.usage.alone = s.Alone
	m.Batch = int(m.usage.batch())
	if !m.isWithin(task) {
		return nil, errBadSummary
	}
	const mostRunnableNodes, leastNodeBytes = 8 * maxNodes, 8 // generously, with those that admission adds
	m.usage.fixedBytes = min(m.usage.fixedBytes, mostRunnableNodes*nodeBytes+weightCopies*(m.usage.tensorBytes+m.usage.listedBytes))
	nodes := uint64(min(mostRunnableNodes, len(runnable)/leastNodeBytes))
	m.Loading = min(m.Loading, nodes*nodes*perNodePair)
	return m.OnlyToRun(), nil
}

// isWithin reports whether the figures from which a run gets its time and its memory keep to the limits that the hospital has agreed to.
func (m *Model) isWithin(task Task) bool {
	isTooLarge := func(mask Mask) bool {
		return slices.ContainsFunc(mask.Shape, func(side int64) bool { return side < 0 }) || product(4, shape(mask.Shape).elements()) > m.MaxResident
	}
	onRecord := m.Cost - min(m.Cost, uint64(callAllowance/nanosecond))
	return onRecord <= cmp.Or(task.MaxCost, DefaultMaxCost) && m.usage.resident(1) <= m.MaxResident && !slices.ContainsFunc(m.Outputs.Masks, isTooLarge)
}
