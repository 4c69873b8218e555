package quantize

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withGap returns logits that are those of x where the gap is 0, and their opposite where it is x.
func (g graph) withGap(gap string) string {
	return g.op("Add", g.two(g.x), g.op("Mul", g.two(gap), g.list(-2)))
}

// lost returns x less what is left of it after adding and taking away something large.
func (g graph) lost(large string) string {
	return g.op("Sub", g.x, g.op("Sub", g.op("Add", g.x, large), large))
}

func (g graph) scaled(x string, factors ...float32) string {
	for _, factor := range factors {
		x = g.op("Mul", x, g.list(factor))
	}
	return x
}

func (g graph) swapped() string { return g.op("MatMul", g.x, g.matrix(2, 0, 1, 1, 0)) }

// gated passes a number from 0 to 40 through pairs of ReLUs in a row, and loses it unless the first feature is from 5 to 5.1.
// Each ReLU adds 1, so that it is open at some of the probes, and no probe opens both of a pair.
func (g graph) gated(x string, pairs int) string {
	first := g.op("MatMul", g.x, g.matrix(2, 1, 1, 0, 0))
	for range pairs {
		for _, beyond := range []string{g.op("Sub", g.list(5), first), g.op("Sub", first, g.list(5.1))} {
			x = g.op("Relu", g.op("Sub", g.op("Add", x, g.list(1)), g.scaled(g.op("Relu", beyond), 1000)))
		}
	}
	return x
}

// averaged passes a positive number through layers that each take the mean of two copies, so that no one path carries much of it.
func (g graph) averaged(x string, layers int) string {
	for range layers {
		x = g.scaled(g.op("Add", g.op("Relu", x), g.op("Relu", x)), 0.5)
	}
	return x
}

// behindGates is withGap for a gap that counts only where the gates are open. It adds 20, for the ReLUs, and takes that away again.
func (g graph) behindGates(gap string, layers, pairs int) string {
	return g.withGap(g.op("Sub", g.gated(g.averaged(g.op("Add", gap, g.list(20)), layers), pairs), g.gated(g.op("Add", g.scaled(g.x, 0), g.list(20)), pairs)))
}

func stump(low, high float32) onnx.Tree {
	return onnx.Tree{{Left: 1, Right: 2}, {Weights: []float32{low}}, {Weights: []float32{high}}}
}

// twoFaced models give one answer in float32, and another when their formulas are multiplied out.
var twoFaced = map[string]func(graph) string{
	"a large constant that cancels": func(g graph) string { return g.withGap(g.lost(g.list(1 << 40))) },
	"one that is only just large":   func(g graph) string { return g.withGap(g.lost(g.list(1 << 26))) },
	"the same in tiny scores":       func(g graph) string { return g.scaled(g.withGap(g.lost(g.list(1<<40))), 1e-20) },
	"a large feature that cancels":  func(g graph) string { return g.withGap(g.lost(g.scaled(g.swapped(), 1<<30))) },
	"an underflow": func(g graph) string {
		return g.withGap(g.op("Sub", g.x, g.scaled(g.x, 0x1p-100, 0x1p-100, 0x1p100, 0x1p100)))
	},
	"an overflow": func(g graph) string { return g.two(g.scaled(g.x, 0x1p100, 0x1p100, 0x1p-100, 0x1p-100)) },
	"ReLUs that cancel": func(g graph) string {
		large := g.scaled(g.op("Add", g.swapped(), g.list(9)), 1<<30)
		return g.withGap(g.op("Sub", g.x, g.op("Sub", g.op("Relu", g.op("Add", g.x, large)), g.op("Relu", large))))
	},
	"a gap that is averaged over many layers": func(g graph) string {
		return g.withGap(g.op("Sub", g.averaged(g.op("Add", g.lost(g.list(1<<40)), g.list(20)), 30), g.list(20)))
	},
	"a gap behind two gates":           func(g graph) string { return g.behindGates(g.lost(g.list(1<<28)), 0, 1) },
	"a gap behind sixty gates":         func(g graph) string { return g.behindGates(g.lost(g.list(1<<28)), 0, 30) },
	"an averaged gap behind two gates": func(g graph) string { return g.behindGates(g.lost(g.list(1<<28)), 30, 1) },
	"a gap beside a large unit that real records leave at 0": func(g graph) string {
		idle := g.scaled(g.op("Relu", g.op("Sub", g.x, g.list(7, 4))), 1<<20)
		return g.op("Add", g.withGap(g.lost(g.list(1<<28))), idle)
	},
	"a gap behind a tanh": func(g graph) string { return g.withGap(g.scaled(g.op("Tanh", g.lost(g.list(1<<40))), 5)) },
	"a gap in the risk alone": func(g graph) string {
		g.Output(g.Op("ArgMax", []string{g.two(g.x)}, onnx.Int("axis", 1)), onnx.DataType_INT64, 1)
		return g.withGap(g.lost(g.list(1 << 40)))
	},
	"logits too small for a softmax": func(g graph) string { return g.op("Softmax", g.scaled(g.two(g.x), 1e-12)) },
	"leaves that cancel": func(g graph) string {
		_, scores := g.Forest(g.x, []onnx.Tree{stump(-2, 2), stump(1<<27, 1<<27), stump(-1<<27, -1<<27), stump(1, -1)}, 2, "LOGISTIC")
		return scores
	},
	"a tree that tests a gap": func(g graph) string {
		_, scores := g.Forest(g.op("Sub", g.x, g.scaled(g.lost(g.list(1<<40)), 2)), []onnx.Tree{stump(-2, 2)}, 2, "LOGISTIC")
		return scores
	},
}

func randomRecords(count int) (features []float32) {
	for rng := rand.New(rand.NewPCG(1, 2)); len(features) < 2*count; {
		features = append(features, float32(float64(rng.IntN(141)-70)/10), float32(float64(rng.IntN(401))/100))
	}
	return features
}

// Rounding takes each of these files far from its integer model. What is exported must still be what is scored.
func TestAFileWithTwoFacesIsExportedWithOne(t *testing.T) {
	wide, converted := &wire.Scale{Decimals: 3, Low: -8_000_000, High: 8_000_000}, 0
	for name, build := range twoFaced {
		admitted := must(model.Admit(file(build), model.Task{Shape: []int{2}, Heads: model.Classifier(2)}))
		for _, scales := range [][]*wire.Scale{scales, {wide, wide}} {
			if m, err := inBins(admitted, scales, binningtest.Equal(16)); err == nil {
				converted++
				checkExport(t, name, m, randomRecords(500))
			}
		}
	}
	if converted < len(twoFaced) {
		t.Errorf("only %d were converted", converted)
	}
}

// The weights are those that batch normalisation leaves: each sum has a mean of 0 and a variance of 1.
func TestSixteenNormalisedLayersAreProved(t *testing.T) {
	const width, mean, deviation = 64, 0.4, 0.58 // of a ReLU of such a sum
	rng := rand.New(rand.NewPCG(5, 6))
	layer := func(g graph, x string, inputs, outputs int, mean, deviation float64) string {
		weights, biases := make([]float32, inputs*outputs), make([]float32, outputs)
		for i := range weights {
			weights[i] = float32(rng.NormFloat64() / deviation / math.Sqrt(float64(inputs)))
			biases[i%outputs] -= weights[i] * float32(mean)
		}
		return g.op("Add", g.op("MatMul", x, g.matrix(inputs, weights...)), g.list(biases...))
	}
	content := file(func(g graph) string {
		x := layer(g, g.x, 2, width, 1, 3)
		for range 15 {
			x = layer(g, g.op("Relu", x), width, width, mean, deviation)
		}
		return layer(g, g.op("Relu", x), width, 2, mean, deviation)
	})
	wide := &wire.Scale{Decimals: 3, Low: -8_000_000, High: 8_000_000}
	m, err := inBins(must(model.Admit(content, model.Task{Shape: []int{2}, Heads: model.Classifier(2)})), []*wire.Scale{wide, wide}, nil)
	if err != nil {
		t.Fatal(err)
	}
	features := randomRecords(1000)
	logits := run(t, content, features, 2)[0]
	m.Integer.Evaluator().Values(integersOf(t, []*wire.Scale{wide, wide}, features), func(i int, values []int64) {
		if got, want := float64(values[len(values)-1])*m.Links[0].Step/m.Links[0].Per, logits[2*i+1]-logits[2*i]; math.Abs(got-want) > 0.05 {
			t.Fatalf("record %d has the margin %v, and %v in the file", i, got, want)
		}
	})
}

// Separate sigmoids are all 1 in a float32 if their logits are large, and the first class then wins.
func TestSaturatedSigmoidsAreNotRankedByTheirLogits(t *testing.T) {
	content := file(func(g graph) string {
		return g.Op("ArgMax", []string{g.op("Sigmoid", g.op("Add", g.two(g.x), g.list(100)))}, onnx.Int("axis", 1))
	})
	if integer, err := convert(content, 0); err == nil && outcomeOf(t, integer.Evaluator(), scales, []float32{-5, 0}) != 0 {
		t.Error("the integer model tells apart what the file cannot")
	}
}

// Records that are spread over the default scale reach only this tree's outer leaves, which are all but equal.
func TestATreeWithinASmallPartOfItsScaleIsProved(t *testing.T) {
	leaf := func(risk float32) onnx.TreeNode { return onnx.TreeNode{Weights: []float32{risk}} }
	content := file(func(g graph) string {
		tree := onnx.Tree{{Threshold: 7.35, Left: 1, Right: 2}, leaf(0.9), {Threshold: 7.45, Left: 3, Right: 4}, leaf(0.1), leaf(0.9001)}
		_, scores := g.Forest(g.x, []onnx.Tree{tree}, 2, "NONE")
		return scores
	})
	wide := &wire.Scale{Decimals: 3, Low: -8_000_000, High: 8_000_000}
	if _, err := inBins(must(model.Admit(content, model.Task{Shape: []int{2}, Heads: model.Classifier(2)})), []*wire.Scale{wide, wide}, nil); err != nil {
		t.Error(err)
	}
}

// These scores add up to 1 within the slack, so the file's risk is the second, which falls with the first feature.
// Their difference rises with it, and would be the logit of the integer model's risk.
func TestScoresThatAreNearlyProbabilitiesAreNotProvedAsLogits(t *testing.T) {
	admitted := must(model.Admit(file(func(g graph) string {
		return g.op("Add", g.op("MatMul", g.x, g.matrix(2, -1.5e-5, -0.5e-5, 0, 0)), g.list(0.6, 0.4))
	}), model.Task{Shape: []int{2}, Heads: model.Classifier(2)}))
	wide := &wire.Scale{Decimals: 3, Low: -8_000_000, High: 8_000_000}
	for _, scales := range [][]*wire.Scale{scales, {wide, wide}} {
		if _, err := inBins(admitted, scales, nil); err == nil || !strings.Contains(err.Error(), "nearly add up to 1") {
			t.Errorf("on %v: got %v", scales[0], err)
		}
	}
}
