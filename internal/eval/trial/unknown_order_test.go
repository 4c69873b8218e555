//go:build linux && cgo

package trial

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Each target follows one feature, and both follow a third. No sample settles their order.
func TestAFileOfSeveralTargetsIsStoppedUnlessItsOrderIsKnown(t *testing.T) {
	label := func(name string) challenge.Target { return challenge.Target{Label: name, Classes: []string{"0", "1"}} }
	for _, second := range []challenge.Target{label("b"), {Label: "b", Event: "died", Grid: []float32{0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 0.7, 1, 1.5, 2, 3, 5, 10}}, {Label: "b", Grid: []float32{0, 0.25, 0.5, 0.75, 1}}} {
		spec := must((&challenge.File{Name: "c", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x", "y", "z"},
			Targets: []challenge.Target{label("a"), second}, Noise: challenge.NoNoise(), Inference: challenge.InferenceOff}).Spec())
		sampleOf := func(n int) *records.Set {
			random, set := rand.New(rand.NewPCG(1, 2)), &records.Set{Schema: challenge.Schema(spec)}
			for range n {
				x, y, z := random.NormFloat64(), random.NormFloat64(), random.NormFloat64()
				chance := 1 / (1 + math.Exp(-y-z))
				truth, value := int(one(random.Float64() < chance)), float32(random.ExpFloat64()/math.Exp(y+z))
				switch {
				case second.Event != "":
					truth = target.Outcome(&wire.Target{Grid: second.Grid}, value, true)
				case second.Grid != nil:
					truth = min(int(4*chance+random.Float64()), 4)
					value = second.Grid[truth]
				}
				set.Features, set.Truths = append(set.Features, float32(x), float32(y), float32(z)), append(set.Truths, value)
				set.Labels = append(set.Labels, int(one(random.Float64() < 1/(1+math.Exp(-x-z)))), truth)
			}
			return set
		}
		unlabelled := sampleOf(2000)
		unlabelled.Labels, unlabelled.Truths = nil, nil
		const sent, unknown, other = "<nil>", "say so with --outputs", "would be scored as"
		for name, c := range map[string]struct {
			swapped       bool
			sample        *records.Set
			output, given string
			want          string
		}{
			"swapped, on a few records":  {true, sampleOf(30), "", "", unknown},
			"swapped, with no labels":    {true, unlabelled, "", "", unknown},
			"swapped, with no sample":    {true, nil, "", "", unknown},
			"swapped, and named so":      {true, unlabelled, "b,a", "", other},
			"named against what is said": {true, unlabelled, "b,a", "a,b", other},
			"swapped, and said to be":    {true, unlabelled, "", "b,a", other},
			"said, with labels":          {false, sampleOf(2000), "", "a,b", sent},
			"right, and not said":        {false, sampleOf(2000), "", "", unknown},
			"named":                      {false, unlabelled, "a,b", "", sent},
			"said":                       {false, unlabelled, "", "a,b", sent},
		} {
			b, weights := onnx.NewBuilder(), []float32{1, 0, 0, 1, 1, 1}
			if c.swapped {
				weights = []float32{0, 1, 1, 0, 1, 1}
			}
			b.Output(b.Op("Sigmoid", []string{b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 3), b.Constant(onnx.NewTensor(weights, 3, 2))})}), onnx.DataType_FLOAT, 2)
			if graph := b.Model().Graph; c.output != "" {
				graph.Node[1].Output[0], graph.Output[0].Name = c.output, c.output
			}
			if r, _ := try(t, spec, b.Model().Bytes(), c.sample, nil, c.given); !strings.Contains(fmt.Sprint(r.FarOff), c.want) {
				t.Errorf("%+v, %s: got %v", second, name, r.FarOff)
			}
		}
	}
}
