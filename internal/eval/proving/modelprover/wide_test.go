package modelprover_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
)

// A file of under a megabyte can stand for 26 million weights. A hospital allows 640 MiB for compiling any model.
func TestAWideFileIsAdmittedOrRefusedInBoundedMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads 26 million weights many times")
	}
	const taps, units = 1000, 26_000
	s := newScene(2, 132, 1, func(f *challenge.File) { f.MaxProofCost, f.MaxModelCost = 100_000_000, 10_000_000 })
	plain, window := must(prepare.InBins(s.spec, s.Model(linear), nil)), sumOf(taps+1)
	first, second := intmodel.Unit{Inputs: window.Inputs[:taps], Weights: window.Weights[:taps]}, intmodel.Unit{Inputs: window.Inputs[1:], Weights: window.Weights[:taps]}
	withTail := intmodel.Unit{Inputs: window.Inputs, Weights: window.Weights}
	fifties := func(a, b intmodel.Unit) []intmodel.Unit {
		return slices.Repeat(slices.Concat(slices.Repeat([]intmodel.Unit{a, b}, 25), slices.Repeat([]intmodel.Unit{second}, 50)), units/100)
	}
	for name, c := range map[string]struct {
		units      []intmodel.Unit
		isAdmitted bool
	}{
		"windows of fifty rows":         {fifties(first, first), true},
		"rows with inputs of their own": {fifties(first, withTail), true},
		"a window for each unit":        {slices.Repeat([]intmodel.Unit{first, second}, units/2), false},
		"one window for all of them":    {slices.Repeat([]intmodel.Unit{first}, units), false},
	} {
		m := must(stepmodel.Parse(plain.File, intmodel.MaxSize))
		m.Integer.Layers = slices.Insert(m.Integer.Layers, 0, intmodel.Layer{Units: make([]intmodel.Unit, taps)}, intmodel.Layer{Units: c.units})
		file := m.Bytes()
		if _, err := admission.AdmitSmall(s.spec, file, plain.Bins); !errors.Is(err, proving.ErrLarge) {
			t.Errorf("%s, within the small limits: %v", name, err)
		}
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		admitted, err := admission.Admit(s.spec, file, plain.Bins)
		runtime.GC()
		runtime.ReadMemStats(&after)
		if err == nil && int(after.HeapAlloc)-int(before.HeapAlloc) > admitted.Proved.Bytes()*5/4 {
			t.Errorf("%s: it holds %d bytes, and says %d", name, after.HeapAlloc-before.HeapAlloc, admitted.Proved.Bytes())
		}
		if took := after.TotalAlloc - before.TotalAlloc; (err == nil) != c.isAdmitted || took > 640<<20 {
			t.Errorf("%s: %d bytes took %d MiB, and gave %v", name, len(file), took>>20, err)
		}
	}
}
