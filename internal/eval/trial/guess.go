package trial

import (
	"math"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A table gets this many made-up records. An image gets fewer, since nothing is learnt from noise but that the model runs.
const guessedRows, guessedImages = 4096, 256

// guess makes up records for a model when there is no sample, the same ones each time.
//
// A model says something of the data that it was trained on. A scaler holds each feature's mean and
// spread, and a tree's thresholds lie where that feature's values do. Any other feature is drawn
// from a standard normal, or evenly from its scale if that does not reach so far.
func guess(spec *wire.ChallengeSpec, m *model.Model) (*records.Set, binning.Source) {
	rng, width, count := rand.New(rand.NewPCG(0, 0)), len(spec.Features), guessedRows
	if len(spec.Shape) > 0 {
		count = guessedImages
	}
	set := &records.Set{Schema: challenge.Schema(spec), Features: make([]float32, count*width)}
	hints := hintsIn(m, width)
	var stretch float64
	for i := range set.Features {
		if i%width == 0 {
			// Real features move together, and so give a wider range of risks than independent ones would.
			stretch = 0.8 + rng.ExpFloat64()/2
		}
		value := rng.Float32()
		if len(spec.Shape) == 0 {
			value = hints[i%width].draw(rng, stretch)
		}
		if len(spec.Scales) > 0 {
			s := spec.Scales[i%width]
			n, inside := scale.Round(s, value)
			if !inside || (s.Missing && n == scale.Missing(s)) {
				n = s.Low + rng.Int32N(s.High-s.Low)
			}
			value = float32(scale.Value(s, n))
		}
		set.Features[i] = value
	}
	if slices.ContainsFunc(hints, func(h hint) bool { return h.mean != 0 || h.spread != 1 || h.thresholds != nil }) {
		return set, binning.Guess
	}
	return set, binning.BlindGuess
}

// A hint is what a model's graph says about one feature.
type hint struct {
	mean, spread float64
	thresholds   []float32
}

func (h *hint) draw(rng *rand.Rand, stretch float64) float32 {
	standard := stretch * rng.NormFloat64()
	if n := len(h.thresholds); n > 0 {
		// A value beside a threshold goes either way, as those of a yes-or-no feature must.
		at, other := float64(h.thresholds[rng.IntN(n)]), float64(h.thresholds[rng.IntN(n)])
		standard = at + standard*(math.Abs(at-other)+1e-3*math.Abs(at))/2
	}
	return float32(h.mean + h.spread*standard)
}

// hintsIn follows the input through the operators that shift and scale each feature by itself, as far as any trees.
func hintsIn(m *model.Model, width int) []hint {
	hints := slices.Repeat([]hint{{spread: 1}}, width)
	var file onnx.Model
	if proto.Unmarshal(m.Runnable(), &file) != nil {
		return hints
	}
	constants := map[string]*onnx.Tensor{}
	for _, t := range file.Graph.Initializer {
		constants[t.Name] = t
	}
	// apply takes a number for each feature, or one for all.
	apply := func(numbers []float64, change func(h *hint, number float64)) {
		if len(numbers) != 1 && len(numbers) != width {
			return
		}
		for i := range hints {
			change(&hints[i], numbers[i%len(numbers)])
		}
	}
	features := m.InputName
	for _, node := range file.Graph.Node {
		if len(node.Input) == 0 || node.Input[0] != features {
			continue
		}
		switch node.OpType {
		case "Cast", "Identity", "Imputer":
		case "Scaler":
			apply(floats(node, "offset"), undo["Sub"])
			apply(floats(node, "scale"), undo["Mul"])
		case "Add", "Sub", "Mul", "Div":
			if constant := constants[node.Input[1]]; constant != nil {
				apply(constant.Numbers(), undo[node.OpType])
			}
		default:
			addThresholds(hints, node)
			continue
		}
		features = node.Output[0]
	}
	return hints
}

// undo changes a hint so that the feature is standard after the operator, and no longer before it.
var undo = map[string]func(h *hint, number float64){
	"Add": func(h *hint, number float64) { h.mean -= h.spread * number },
	"Sub": func(h *hint, number float64) { h.mean += h.spread * number },
	"Div": func(h *hint, number float64) { h.spread *= number },
	"Mul": func(h *hint, number float64) {
		if number != 0 {
			h.spread /= number
		}
	},
}

// addThresholds does nothing unless the node is a tree ensemble, whose lists admission has checked.
func addThresholds(hints []hint, node *onnx.Node) {
	modes, features := attribute(node, "nodes_modes").GetStrings(), attribute(node, "nodes_featureids").GetInts()
	for i, threshold := range attribute(node, "nodes_values").GetFloats() {
		if string(modes[i]) != "LEAF" && features[i] < int64(len(hints)) && math.Abs(float64(threshold)) < 1e30 {
			hints[features[i]].thresholds = append(hints[features[i]].thresholds, threshold)
		}
	}
}

func attribute(node *onnx.Node, name string) *onnx.Attribute {
	if i := slices.IndexFunc(node.Attribute, func(a *onnx.Attribute) bool { return a.Name == name }); i >= 0 {
		return node.Attribute[i]
	}
	return nil
}

func floats(node *onnx.Node, name string) (numbers []float64) {
	for _, number := range attribute(node, name).GetFloats() {
		numbers = append(numbers, float64(number))
	}
	return numbers
}
