package quantize

import (
	"errors"
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A number from -3 to 3 in tenths, and one of five categories. Either may be missing.
var gappedScales = []*wire.Scale{{Decimals: 1, Low: -30, High: 30, Missing: true}, {High: 4, Missing: true}}

var nan = float32(math.NaN())

func (g graph) imputed(x string, fills ...float32) string {
	return g.Op(onnx.DomainML+".Imputer", []string{x}, onnx.Floats("imputed_value_floats", fills...), onnx.Float("replaced_value_float", nan))
}

// recoded gives the categories other numbers, and takes one of them for missing.
func (g graph) recoded(ifMissing float32) string {
	column := func(i int64) string {
		return g.Op("Gather", []string{g.x, g.Constant(onnx.NewTensor([]int64{i}, 1))}, onnx.Int("axis", 1))
	}
	codes := g.Op(onnx.DomainML+".LabelEncoder", []string{column(1)},
		onnx.Floats("keys_floats", 0, 1, 2, 3, 4), onnx.Floats("values_floats", 2, 0, nan, 3, 1), onnx.Float("default_float", ifMissing))
	return g.Op("Concat", []string{column(0), codes}, onnx.Int("axis", 1))
}

// stump returns a tree of one test.
func (g graph) stump(x, mode string, feature int64, threshold float32, nanIsTrue int64) string {
	return g.Op(onnx.DomainML+".TreeEnsembleRegressor", []string{x}, onnx.Int("n_targets", 1),
		onnx.Ints("nodes_treeids", 0, 0, 0), onnx.Ints("nodes_nodeids", 0, 1, 2), onnx.Ints("nodes_featureids", feature, 0, 0),
		&onnx.Attribute{Name: "nodes_modes", Type: onnx.Attribute_STRINGS, Strings: [][]byte{[]byte(mode), []byte("LEAF"), []byte("LEAF")}},
		onnx.Floats("nodes_values", threshold, 0, 0), onnx.Ints("nodes_missing_value_tracks_true", nanIsTrue, 0, 0),
		onnx.Ints("nodes_truenodeids", 1, 0, 0), onnx.Ints("nodes_falsenodeids", 2, 0, 0),
		onnx.Ints("target_treeids", 0, 0), onnx.Ints("target_nodeids", 1, 2), onnx.Ints("target_ids", 0, 0), onnx.Floats("target_weights", 1, -0.5))
}

func convertGapped(file []byte) (*Model, error) {
	return inBins(must(model.Admit(file, model.Task{Shape: []int{2}, Heads: model.Classifier(2)})), gappedScales, binningtest.Equal(16))
}

// checkEveryRecord holds the integer model against ONNX Runtime on every record that the scales allow.
func checkEveryRecord(t *testing.T, name string, logit func(graph) string) {
	original := file(func(g graph) string { return g.risks(logit(g)) })
	m, err := convertGapped(original)
	if err != nil {
		t.Errorf("%s: %v", name, err)
		return
	}
	var features []float32
	for a := int32(-31); a <= 30; a++ {
		for b := int32(-1); b <= 4; b++ {
			features = append(features, float32(scale.Value(gappedScales[0], a)), float32(scale.Value(gappedScales[1], b)))
		}
	}
	want := run(t, original, features, 2)[0]
	for i, risk := range m.Risks(integersOf(t, gappedScales, features)) {
		if !(math.Abs(float64(risk)-want[2*i+1]) < 1e-5) {
			t.Errorf("%s: the record %v has the risk %v, and %v in the file", name, features[2*i:2*i+2], risk, want[2*i+1])
			return
		}
	}
	checkExport(t, name, m, features)
}

var gappedInputs = map[string]func(graph) string{
	"as they are":           func(g graph) string { return g.x },
	"negated and shifted":   func(g graph) string { return g.op("Sub", g.list(2, 3), g.x) },
	"imputed":               func(g graph) string { return g.imputed(g.x, 1, 2) },
	"imputed off the scale": func(g graph) string { return g.imputed(g.x, 99) },
	"scaled, then imputed": func(g graph) string {
		return g.imputed(g.op("Add", g.op("Div", g.x, g.list(-2)), g.list(1.5)), 0.7, -4)
	},
	"filled in by Where": func(g graph) string { return g.op("Where", g.op("IsNaN", g.x), g.list(0.4, 3), g.x) },
	"recoded":            func(g graph) string { return g.recoded(nan) },
	"marked where missing": func(g graph) string {
		marks := g.Op("Cast", []string{g.op("IsNaN", g.x)}, onnx.Int("to", int64(float)))
		return g.Op(onnx.DomainML+".LabelEncoder", []string{marks}, onnx.Floats("keys_floats", 1), onnx.Floats("values_floats", 3), onnx.Float("default_float", 1))
	},
	"recoded and imputed": func(g graph) string { return g.imputed(g.recoded(7), 0.3, 1) },
}

func TestTreesSendAMissingValueWhereTheRuntimeDoes(t *testing.T) {
	for name, input := range gappedInputs {
		for _, mode := range []string{"BRANCH_LEQ", "BRANCH_LT", "BRANCH_GTE", "BRANCH_GT", "BRANCH_EQ", "BRANCH_NEQ"} {
			checkEveryRecord(t, name+", "+mode, func(g graph) string {
				x := input(g)
				var stumps []string
				for i := range int64(12) {
					stump := g.stump(x, mode, i%2, []float32{1, -50, float32(math.Inf(1))}[i/4], i/2%2)
					stumps = append(stumps, g.op("Mul", stump, g.list(float32(i+3)/29)))
				}
				return g.op("Sum", stumps...)
			})
		}
	}
}

func TestSumsNeedAnImputer(t *testing.T) {
	for name, input := range gappedInputs {
		checkEveryRecord(t, name, func(g graph) string {
			x := input(g)
			asked := g.op("Sum", g.op("Where", g.op("IsNaN", x), g.list(0.9), g.list(0)), g.op("Where", g.op("Less", x, g.list(1)), g.list(0.3), g.list(0)))
			return g.op("Div", g.one(g.op("Add", asked, g.op("Relu", g.imputed(x, 0.25)))), g.list(3))
		})
	}
	for name, build := range map[string]func(graph) string{
		"a product":      func(g graph) string { return g.op("Softmax", g.two(g.x)) },
		"a ReLU":         func(g graph) string { return g.imputed(g.op("Relu", g.x), 0) },
		"a sum":          func(g graph) string { return g.imputed(g.op("Add", g.x, g.x), 0) },
		"a fill of NaN":  func(g graph) string { return g.imputed(g.x, nan) },
		"the bare input": func(g graph) string { return g.op("Identity", g.x) },
	} {
		if _, err := convertGapped(file(build)); !errors.Is(err, errMissing) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
