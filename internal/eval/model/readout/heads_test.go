package readout

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

var severalHeads = []model.Head{{Name: "stay", Range: 30}, {Name: "grade", Classes: 3, AgainstRest: true}, {Name: "edema", Classes: 2}}

// withOutputs returns a model with an output of each width. One of width 0 is an integer label.
func withOutputs(widths ...int) []byte {
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 2)
	for _, width := range widths {
		if width == 0 {
			b.Output(b.Op("ArgMax", []string{x}, onnx.Int("axis", 1)), onnx.DataType_INT64, 1)
		} else {
			b.Output(b.Op("MatMul", []string{x, b.Constant(onnx.NewTensor(make([]float32, 2*width), 2, width))}), onnx.DataType_FLOAT, width)
		}
	}
	return b.Model().Bytes()
}

func TestOutputsAreSharedOutAmongTheTargets(t *testing.T) {
	for _, widths := range [][]int{{5}, {1, 3, 1}, {0, 4, 1}} {
		if m, err := model.Admit(withOutputs(widths...), model.Task{Shape: []int{2}, Heads: severalHeads}); err != nil || m.Outputs.Width != 5 || m.Outputs.Label != "" {
			t.Errorf("outputs of the widths %v: %v", widths, err)
		}
	}
	for says, c := range map[string]struct {
		heads  []model.Head
		widths []int
	}{
		"[N, 4] in all; give floating-point outputs that side by side have the shape [N, 5]": {severalHeads, []int{1, 3}},
		"which makes 6 columns": {severalHeads, []int{1, 3, 2}},
		"the predicted stay, then a score for each of the 3 classes of grade, then the probability of edema": {severalHeads, []int{0}},
		"the challenge needs each class's risk": {severalHeads[1:2], []int{0}},
	} {
		if _, err := model.Admit(withOutputs(c.widths...), model.Task{Shape: []int{2}, Heads: c.heads}); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("want %q, got %v", says, err)
		}
	}
}

func TestEachHeadReadsItsOwnScores(t *testing.T) {
	nan, failed, ln2 := math.NaN(), Prediction{Failed: true}, math.Ln2
	o := model.Outputs{Scores: "scores", Width: 5, Heads: severalHeads}
	scores := []float64{
		-7.5, 0.25, 0.125, 0.625, 0.75, // probabilities
		math.Inf(1), ln2, 0, 0, 3, // logits
		nan, 1 + ln2, 0, -ln2, nan, // logits that happen to add up to 1
		2, nan, 0, 0, 0.25,
	}
	e := 2 * math.E
	want := []Prediction{
		{Risk: -7.5}, {Class: 2}, {Risk: 0.25}, {Risk: 0.125}, {Class: 1, Risk: 0.625}, {Class: 1, Risk: 0.75},
		{Risk: math.MaxFloat32}, {}, {Risk: 0.5}, {Risk: 0.25}, {Risk: 0.25}, {Class: 1, Risk: 1},
		failed, {}, {Class: 1, Risk: e / (e + 1.5)}, {Risk: 1 / (e + 1.5)}, {Risk: 0.5 / (e + 1.5)}, failed,
		{Risk: 2}, failed, failed, failed, failed, {Risk: 0.25},
	}
	got := make([]Prediction, len(want))
	same := func(a, b Prediction) bool {
		return a.Class == b.Class && a.Failed == b.Failed && math.Abs(a.Risk-b.Risk) < 1e-12
	}
	if err := Predict(o, got, nil, scores); err != nil || !slices.EqualFunc(got, want, same) {
		t.Errorf("got %v, %v", got, err)
	}
}

// BenchmarkPredict is what [model.Outputs.ReadingCost] rests on.
func BenchmarkPredict(b *testing.B) {
	for name, o := range map[string]model.Outputs{
		"14 labels":  {Scores: "s", Width: 14, Heads: slices.Repeat(model.Classifier(2), 14)},
		"27 classes": {Scores: "s", Width: 27, Heads: []model.Head{{Classes: 27, AgainstRest: true}}},
	} {
		b.Run(name, func(b *testing.B) {
			scores, predictions := make([]float64, model.MaxBatch*o.Width), make([]Prediction, model.MaxBatch*len(o.Tables()))
			for i := range scores {
				scores[i] = math.Sin(float64(i * i))
			}
			for b.Loop() {
				_ = Predict(o, predictions, nil, scores)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(predictions)), "ns/table")
		})
	}
}
