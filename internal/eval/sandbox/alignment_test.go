package sandbox

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// P582. The runtime adds up a tensor in an order that goes by its address. A thread's buffer for an input
// moves when a longer series comes, so a model could tell on every later patient that one had come.
func TestAnEarlierPatientsLengthChangesNoLaterResult(t *testing.T) {
	const patients, inputs = 20, 8
	var offered []bundle.Input
	b := onnx.NewBuilder()
	var sums []string
	for i := range inputs {
		offered = append(offered, bundle.Input{Name: string(rune('a' + i)), Least: []int{1}, Most: []int{50}})
		sum := b.Op("ReduceSum", []string{b.Input(offered[i].Name, onnx.DataType_FLOAT, 0)})
		sums = append(sums, sum)
	}
	b.Input("a_valid", onnx.DataType_FLOAT, 0)
	b.Output(b.Op("Concat", sums, onnx.Int("axis", 1)), onnx.DataType_FLOAT, inputs)
	m := must(model.Admit(b.Model().Bytes(), model.Task{Inputs: offered, Heads: make([]model.Head, inputs), MaxCost: 1e6}))
	after := func(firstLength int) []readout.Prediction {
		file := must(os.Create(filepath.Join(t.TempDir(), "patients")))
		defer file.Close()
		w := bundlefile.NewWriter(file, patients)
		must(0, w.Add(slices.Repeat(bundlefile.AppendTensor(nil, []int{firstLength}, make([]float32, firstLength)), inputs)))
		for patient := 1; patient < patients; patient++ {
			var series []float32
			for i := range 6 {
				series = append(series, float32(100*math.Sin(float64(6*patient+i))))
			}
			must(0, w.Add(slices.Repeat(bundlefile.AppendTensor(nil, []int{len(series)}, series), inputs)))
		}
		must(0, w.Finish())
		features := must(OpenBundles(file, patients))
		defer features.Close()
		return must(listed(testPool(t, Options{}, Probe()).Run(t.Context(), m, features, 1)))[inputs:]
	}
	short, long, changed := after(6), after(50), 0
	for patient := range patients - 1 {
		if !slices.Equal(short[patient*inputs:][:inputs], long[patient*inputs:][:inputs]) {
			changed++
		}
	}
	if changed > 0 {
		t.Errorf("the first patient's length changes the results of %d of the %d others", changed, patients-1)
	}
}
