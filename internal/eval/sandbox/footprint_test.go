package sandbox

import (
	"slices"
	"syscall"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// hungryModels need far more memory than admission reckons, on the stay that is sought. No tensor is larger there than at the greatest sides.
var hungryModels = map[string]func(b stayModel) string{
	// Resize copies a tensor whose sides stay the same, and otherwise builds tables of several times its size.
	"a kernel's own tables": func(b stayModel) string {
		const side = 1 << 20
		size := b.sizesBy([]int64{soughtStay}, []int64{1, 1, 1, side - 1}, []int64{1, 1, 1, side})
		resized := b.Op("Resize", []string{b.op("ConstantOfShape", b.list(1, 1, 1, side)), "", "", size}, onnx.String("mode", "linear"))
		return b.Op("ReduceMax", []string{resized}, onnx.Int("keepdims", 0))
	},
	// As in P580, but within what one blank patient was allowed. Each thread can hold as much.
	"the runtime's order of nodes": func(b stayModel) string {
		size := b.sizesBy([]int64{soughtStay, longestStay}, []int64{4 << 20}, []int64{1})
		var firsts, lasts []string
		for range 4 {
			waste := b.op("ConstantOfShape", size)
			firsts, lasts = append(firsts, b.op("Gather", waste, b.list(0))), append(lasts, b.op("Gather", waste, b.list(-1)))
		}
		return b.op("Add", b.op("Sum", firsts...), b.op("Sum", lasts...))
	},
}

// The patient alone must fail: an error would be public, and so would a change in the others' results.
func TestAPatientWhoDoesNotFitTheArenaFailsAlone(t *testing.T) {
	b := newStayModel()
	m, lengths := must(b.admitWithin(1e10, hungryModels["a kernel's own tables"](b))), slices.Repeat([]int{5, soughtStay, longestStay}, 4)
	pool, features := testPool(t, Options{}, Probe()), staysOf(t, lengths...)
	req := must(newRequest(m, features, 2))
	req.ArenaBytes = 16 << 20
	for i, got := range must(listed(pool.run(t.Context(), req, features))) {
		if got != (model.Prediction{Failed: lengths[i] == soughtStay}) {
			t.Errorf("a stay of %d gets %+v", lengths[i], got)
		}
	}
}

// The runtime must survive a refusal at any of its allocations, of which a cubic Resize makes many small ones.
func TestAnArenaOfAnySizeGivesTheAnswerOrFailsThePatient(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts many children")
	}
	b := newStayModel()
	size := b.sizesBy([]int64{soughtStay}, []int64{1, 1, 1, 9973}, []int64{1, 1, 1, 10_000})
	resized := b.Op("Resize", []string{b.op("ConstantOfShape", b.list(1, 1, 1, 10_000)), "", "", size}, onnx.String("mode", "cubic"))
	m := must(b.admitWithin(1e10, b.Op("ReduceMax", []string{resized}, onnx.Int("keepdims", 0))))
	pool, features, failed := testPool(t, Options{}, Probe()), staysOf(t, 5, soughtStay, 5, soughtStay), map[bool]int{}
	for bytes := uint64(1); bytes < 4<<20; bytes += 256 << 10 {
		req := must(newRequest(m, features, 1))
		req.ArenaBytes, req.Rehearses = bytes, false
		got := must(listed(pool.run(t.Context(), req, features)))
		if got[0].Failed || !slices.Equal(got[:2], got[2:]) {
			t.Errorf("with %d bytes: %+v", bytes, got)
		}
		failed[got[1].Failed]++
	}
	if len(failed) != 2 {
		t.Errorf("whether it failed: %v", failed)
	}
}

// footprint returns the most memory that a run's child has held, in MiB.
func footprint(t *testing.T, m *model.Model, features *Features) (int64, error) {
	pool := testPool(t, Options{}, Probe())
	pool.insist()
	run := must(pool.Start(pool.Plan(m), features, 4))
	defer run.Close()
	err := run.Load(t.Context(), 0)
	if err == nil {
		_, err = run.Predict(t.Context(), 0)
	}
	return run.child.outcome().SysUsage().(*syscall.Rusage).Maxrss >> 10, err
}

// P700. A machine with room for the one run and not for the other would tell everyone which records it has.
func TestARunHoldsTheSameMemoryOnAnySides(t *testing.T) {
	for name, build := range hungryModels {
		t.Run(name, func(t *testing.T) {
			b := newStayModel()
			m := must(b.admitWithin(1e10, build(b)))
			without, errWithout := footprint(t, m, staysOf(t, slices.Repeat([]int{soughtStay + 1}, 8)...))
			with, errWith := footprint(t, m, staysOf(t, slices.Repeat([]int{soughtStay}, 8)...))
			t.Logf("%d MiB are set aside; it holds %d (%v) with such stays, and %d (%v) without", m.Resident(4)>>20, with, errWith, without, errWithout)
			if (errWith == nil) != (errWithout == nil) || max(with-without, without-with) > 8 {
				t.Error("that tells the two apart")
			}
		})
	}
}
