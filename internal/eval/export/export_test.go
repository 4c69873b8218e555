package export_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/export"
	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestTheFileIsAdmittedAndPredictsAsTheWeightsDo(t *testing.T) {
	const records = 2000
	random := rand.New(rand.NewPCG(1, 2))
	values := make([]float32, 4*records)
	for i := range values {
		values[i] = float32(40 * random.NormFloat64()) // many are cut off after scaling
	}
	pool, features := must(sandbox.NewPool(sandbox.Options{})), must(sandbox.NewFeatures(values, 4))
	defer pool.Close()
	defer features.Close()
	for _, c := range []struct {
		model   string
		hidden  uint32
		classes int
		shape   []uint32
	}{{"logistic", 0, 2, nil}, {"softmax", 0, 2, nil}, {"softmax", 0, 5, []uint32{1, 2, 2}}, {"network", 7, 2, nil}, {"network", 7, 5, nil}} {
		spec := &wire.ChallengeSpec{
			Features: []string{"a", "b", "c", "d"}, Shape: c.shape, Targets: []*wire.Target{{Classes: make([]string, c.classes)}}, MinHospitals: 5,
			MaxModelBytes: model.DefaultMaxBytes, MaxModelCost: model.DefaultMaxCost,
		}
		file := jobfile.File{Model: c.model, Hidden: c.hidden, ExactSums: true, Scaling: map[string][2]float32{"a": {-9, 20}, "*": {5, 3}}}
		plan := must(file.Plan(spec))
		weights := make([]int64, plan.Parameters)
		for i := range weights {
			weights[i] = int64(training.One * random.NormFloat64())
		}
		written := export.ONNX(plan, spec, weights)
		admitted := must(model.Admit(written, model.TaskOf(spec)))
		want, seen := plan.Predict(weights, values), map[int]bool{}
		predictions := must(pool.Run(t.Context(), admitted, features, 1))
		for i := range features.Len() {
			got := predictions.At(i)
			seen[want[i]] = true
			if got.Failed || got.Class != want[i] {
				t.Fatalf("%+v: record %d gets %+v, want class %d", c, i, got, want[i])
			}
		}
		if len(seen) < 2 {
			t.Errorf("%+v: every record is in one class, which shows nothing", c)
		}
	}
}

// A receipt vouches for a file by writing it again, so a change here disowns every model trained so far.
func TestTheBytesNeverChange(t *testing.T) {
	spec := &wire.ChallengeSpec{Features: []string{"a"}, Targets: []*wire.Target{{Classes: make([]string, 3)}}, MinHospitals: 5}
	plan := must((&jobfile.File{Model: "network", Hidden: 1, ExactSums: true, Scaling: map[string][2]float32{"a": {1, 2}}}).Plan(spec))
	const want = "fa9e8e4f18841a3d2306fba4613b66425c367dbb043d5bdde0264df94868eb9f"
	file := export.ONNX(plan, spec, []int64{1, -2, 3, -4, 5, -6, 7, -8})
	if got := fmt.Sprintf("%x", wire.Hash(file)); got != want {
		t.Errorf("the file has the hash %s", got)
	}
}
