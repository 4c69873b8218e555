package quantize

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	ledgerform "github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	label   = target.Numbered(2, 32)
	stay    = &wire.Target{Grid: []float32{-2, 0, 0.5, 1, 2, 4, 9}, Bins: 24}
	relapse = &wire.Target{Event: "relapsed", Grid: []float32{30, 90}, Bins: 24}
)

// wide returns so many different weighted sums of both features.
func (g graph) wide(x string, width int) string {
	random := rand.New(rand.NewPCG(uint64(width), 0))
	weights := make([]float32, 2*width)
	for i := range weights {
		weights[i] = float32(random.NormFloat64() / 2)
	}
	return g.op("MatMul", x, g.matrix(2, weights...))
}

func (g graph) votes(weights ...[]float32) string {
	tree := onnx.Tree{{Threshold: 1.05, Left: 1, Right: 2}, {Weights: weights[0]}, {Feature: 1, Threshold: 2.005, Left: 3, Right: 4}, {Weights: weights[1]}, {Weights: weights[2]}}
	_, scores := g.Forest(g.x, []onnx.Tree{tree}, 3, "NONE")
	return scores
}

// A modelOfTargets has the outputs that some targets call for.
type modelOfTargets struct {
	targets []*wire.Target
	outputs func(g graph) []string
}

var modelsOfTargets = map[string]modelOfTargets{
	"14 labels": {slices.Repeat([]*wire.Target{label}, 14), func(g graph) []string {
		return []string{g.op("Sigmoid", g.wide(g.op("Relu", g.two(g.x)), 14))}
	}},
	"a number":           {[]*wire.Target{stay}, func(g graph) []string { return []string{g.one(g.x)} }},
	"a number, by Exp":   {[]*wire.Target{stay}, func(g graph) []string { return []string{g.op("Exp", g.one(g.x))} }},
	"a hazard":           {[]*wire.Target{relapse}, func(g graph) []string { return []string{g.op("Neg", g.one(g.op("Relu", g.two(g.x))))} }},
	"a risk of an event": {[]*wire.Target{relapse}, func(g graph) []string { return []string{g.op("Sigmoid", g.one(g.x))} }},
	"three logits":       {[]*wire.Target{target.Numbered(3, 32)}, func(g graph) []string { return []string{g.wide(g.x, 3)} }},
	"a softmax of 27":    {[]*wire.Target{target.Numbered(27, 32)}, func(g graph) []string { return []string{g.op("Softmax", g.wide(g.x, 27))} }},
	"a log softmax": {[]*wire.Target{target.Numbered(5, 16)}, func(g graph) []string {
		return []string{g.op("LogSoftmax", g.wide(g.op("Tanh", g.two(g.x)), 5))}
	}},
	"a tree's probabilities": {[]*wire.Target{target.Numbered(3, 16)}, func(g graph) []string {
		return []string{g.votes([]float32{0.1, 0.2, 0.7}, []float32{0.6, 0.4, 0}, []float32{0.3, 0.45, 0.25})}
	}},
	"one of each, in outputs of their own": {[]*wire.Target{stay, target.Numbered(4, 8), target.Numbered(2, 0), relapse, target.Numbered(3, 0), label}, func(g graph) []string {
		return []string{g.one(g.x), g.op("Softmax", g.wide(g.x, 4)), g.op("Sigmoid", g.wide(g.x, 1)), g.one(g.two(g.x)), g.wide(g.x, 3), g.op("Sigmoid", g.one(g.x))}
	}},
}

func (c modelOfTargets) file() []byte {
	g := graph{Builder: onnx.NewBuilder()}
	g.x = g.Input("x", float, 2)
	for _, output := range c.outputs(g) {
		g.Output(output, float)
	}
	return g.Model().Bytes()
}

func (c modelOfTargets) admit() (*model.Model, counts.Layout) {
	spec := &wire.ChallengeSpec{Features: []string{"a", "b"}, Targets: c.targets}
	return must(model.Admit(c.file(), model.TaskOf(spec))), must(ledgerform.LayoutWith(spec, new(wire.Bins)))
}

// An outcome may differ from the file's only where the file's prediction is within 1% of an edge, or as near a tie of classes.
func TestEveryTablesOutcomeIsTheFiles(t *testing.T) {
	var features []float32
	for a := -80; a <= 80; a += 3 {
		for b := 0; b <= 400; b += 7 {
			features = append(features, float32(a)/10, float32(b)/100)
		}
	}
	for name, c := range modelsOfTargets {
		admitted, layout := c.admit()
		m, err := inBins(admitted, scales, layout.Binning...)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		predictions := make([]readout.Prediction, len(features)/2*len(layout.Tables))
		if err := readout.Predict(admitted.Outputs, predictions, nil, run(t, admitted.Runnable(), features, 2)[0]); err != nil {
			t.Fatal(err)
		}
		outcomes, exported := make([]uint16, len(predictions)), run(t, m.ONNX(), features, 2)[1]
		m.Integer.Evaluator().Outcomes(integersOf(t, scales, features), outcomes)
		differ, seen := 0, map[uint16]bool{}
		for i, p := range predictions {
			table, got := i%len(layout.Tables), int(outcomes[i])
			seen[outcomes[i]] = true
			if int(exported[i]) != got {
				t.Fatalf("%s: the exported file has the outcome %v, and the integer model %d", name, exported[i], got)
			}
			if got == layout.Outcome(table, p.Class, float32(p.Risk)) {
				continue
			}
			differ++
			if bins := layout.Binning[table]; bins != nil {
				if low, high := bins.Range(got); p.Risk < float64(low)-0.01*math.Abs(float64(low))-1e-6 || p.Risk > float64(high)+0.01*math.Abs(float64(high))+1e-6 {
					t.Fatalf("%s, table %d: %v is counted between %v and %v", name, table, p.Risk, low, high)
				}
			}
		}
		if differ > len(predictions)/200 || len(seen) < 3 {
			t.Errorf("%s: %d of %d outcomes differ, and there are %d different ones", name, differ, len(predictions), len(seen))
		}
	}
}

func TestScoresThatCouldBeReadTwoWaysAreNotProved(t *testing.T) {
	for says, c := range map[string]modelOfTargets{
		"nearly add up to 1": {[]*wire.Target{target.Numbered(3, 16)}, func(g graph) []string {
			return []string{g.op("Add", g.op("Mul", g.wide(g.x, 3), g.list(0.001)), g.list(0.2, 0.3, 0.5))}
		}},
		"or do for some records": {[]*wire.Target{target.Numbered(3, 16)}, func(g graph) []string {
			return []string{g.votes([]float32{0.1, 0.2, 0.7}, []float32{0.6, 0.4, 0}, []float32{0.3, 0.45, 3})}
		}},
		"Exp other than last": {[]*wire.Target{label}, func(g graph) []string { return []string{g.op("Exp", g.one(g.x))} }},
	} {
		admitted, layout := c.admit()
		if _, err := inBins(admitted, scales, layout.Binning...); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("want %q, got %v", says, err)
		}
	}
}
