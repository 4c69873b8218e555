package forest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	onnxruntime "github.com/yalue/onnxruntime_go"

	"github.com/tallyboard/tallyboard/internal/model"
	"github.com/tallyboard/tallyboard/internal/ort"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// stock runs a model in the runtime.
func stock(t testing.TB, m *model.Model, values []float32) (labels []int64, scores []float64) {
	if err := ort.Load(); err != nil {
		t.Fatal(err)
	}
	options := must(onnxruntime.NewSessionOptions())
	defer options.Destroy()
	options.SetIntraOpNumThreads(1)
	names := []string{m.Outputs.Scores}
	if m.Outputs.Label != "" {
		names = append(names, m.Outputs.Label)
	}
	session := must(onnxruntime.NewDynamicAdvancedSessionWithONNXData(m.Runnable(), []string{m.InputName}, names, options))
	defer session.Destroy()
	input := must(onnxruntime.NewTensor(onnxruntime.Shape{int64(len(values) / m.Shape[0]), int64(m.Shape[0])}, values))
	defer input.Destroy()
	outputs := make([]onnxruntime.Value, len(names))
	if err := session.Run([]onnxruntime.Value{input}, outputs); err != nil {
		t.Fatal(err)
	}
	for _, output := range outputs {
		defer output.Destroy()
		switch tensor := output.(type) {
		case *onnxruntime.Tensor[int64]:
			labels = append(labels, tensor.GetData()...)
		case *onnxruntime.Tensor[float64]:
			scores = append(scores, tensor.GetData()...)
		}
	}
	return labels, scores
}

// compare returns an error if a forest's outputs differ in any bit from the
// runtime's, except that all NaNs are alike.
func compare(t testing.TB, m *model.Model, f *Forest, values []float32) error {
	wantLabels, wantScores := stock(t, m, values)
	labels, scores := f.Evaluate(values, m.Shape[0])
	for i, want := range wantScores {
		if got := float64(scores[i]); math.Float64bits(got) != math.Float64bits(want) && !(math.IsNaN(got) && math.IsNaN(want)) {
			return fmt.Errorf("record %d, score %d: got %v, and the runtime %v", i/f.Width(), i%f.Width(), got, want)
		}
	}
	for i, want := range wantLabels {
		if labels[i] != want {
			return fmt.Errorf("record %d: got label %d, and the runtime %d", i, labels[i], want)
		}
	}
	return nil
}

// tryRandom reports whether the seed's ensemble was admitted and compiled.
func tryRandom(t *testing.T, seed uint64) bool {
	r := rand.New(rand.NewPCG(seed, 0))
	e := randomEnsemble(r)
	m, err := model.Admit(e.file(), model.Task{Shape: []int{e.features}, Classes: max(2, e.width)})
	if err != nil {
		return false
	}
	parts, err := Split(m.Runnable())
	if err != nil {
		return false
	}
	if err := compare(t, m, parts.Forest, randomRecords(r, pick(r, 1, 7, block, 2*block+3), e.features)); err != nil {
		t.Errorf("seed %d (modes %v, missing %v, %+v): %v", seed, e.modes, e.missing, parts.Forest.finish, err)
	}
	return true
}

func TestRandomEnsemblesMatchTheRuntime(t *testing.T) {
	const seeds = 1000
	compared := 0
	for seed := range uint64(seeds) {
		if tryRandom(t, seed) {
			compared++
		}
	}
	if t.Logf("%d ensembles were compared", compared); compared < seeds/3 {
		t.Error("that is too few")
	}
}

func FuzzAgainstTheRuntime(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) { tryRandom(t, seed) })
}
