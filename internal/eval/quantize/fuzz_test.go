package quantize

import (
	"maps"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	ledgerform "github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func FuzzConvert(f *testing.F) {
	for _, builds := range []map[string]func(graph) string{provable, unprovable, twoFaced} {
		for _, build := range builds {
			f.Add(file(build))
		}
	}
	for _, c := range modelsOfTargets {
		f.Add(c.file())
	}
	f.Fuzz(func(t *testing.T, file []byte) { tryConverting(t, file) })
}

// FuzzOperators reaches odd shapes and pairs of operators, which few changes to a file's bytes do.
// It reads its input as a series of choices, and keeps each node so made that admission accepts.
func FuzzOperators(f *testing.F) {
	names := slices.Sorted(maps.Keys(operators))
	for i := range names {
		for inputs := range byte(3) {
			f.Add([]byte{byte(i), inputs, 0, 6, 0, 0, byte(i), inputs, 1, 7, 1, 2, 3})
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = data[:min(len(data), 96)]
		choose := func(n int) (choice int) {
			if len(data) > 0 {
				choice, data = int(data[0])%n, data[1:]
			}
			return choice
		}
		g := graph{Builder: onnx.NewBuilder()}
		g.x = g.Input("x", float, 2)
		ints := func(values ...int64) string { return g.Constant(onnx.NewTensor(values, len(values))) }
		values := []string{
			g.x, g.one(g.x), g.op("Sigmoid", g.two(g.x)), g.op("Reshape", g.x, ints(0, 1, 2)), g.op("Transpose", g.one(g.x)),
			g.Op("ArgMax", []string{g.x}, onnx.Int("axis", 1)), g.list(1), g.list(0.5, -2), g.matrix(2, 1, 2), g.matrix(2, 1, 2, 3, 4),
			g.Constant(onnx.NewTensor([]float32{0.5})), g.Constant(onnx.NewTensor([]int64{1})), ints(0, 1), ints(-1), ints(1),
			g.op("Greater", g.x, g.list(1)), g.op("Erf", g.x), g.Constant(onnx.NewTensor([]float32{1, -2}, 1, 1, 2)),
			g.recoded(nan), g.imputed(g.x, 1), g.op("IsNaN", g.x), g.wide(g.x, 3), g.op("Softmax", g.wide(g.x, 3)),
			g.votes([]float32{0.5, 0.5, 0}, []float32{0, 0, 1}, []float32{1, 0, 0}),
		}
		attributes := []*onnx.Attribute{
			onnx.Int("axis", 0), onnx.Int("axis", 1), onnx.Int("axis", -1), onnx.Int("keepdims", 0), onnx.Int("transA", 1), onnx.Int("transB", 1),
			onnx.Int("to", int64(float)), onnx.Int("to", int64(onnx.DataType_INT64)), onnx.Ints("perm", 1, 0, 2), onnx.Ints("value_ints", 1),
			onnx.String("norm", "L1"), onnx.Floats("offset", 1), onnx.Floats("scale", 2), onnx.Int("targets", 1), onnx.Floats("coefficients", 1, 2),
			onnx.Ints("cats_int64s", 1, 2), onnx.Ints("kernel_shape", 2), onnx.Ints("pads", 1, 1), onnx.Ints("axes", -1), onnx.Int("ceil_mode", 1), onnx.Ints("strides", 2),
		}
		m := g.Model()
		for len(data) > 0 {
			op, inputs, given := names[choose(len(names))], make([]string, 1+choose(3)), []*onnx.Attribute(nil)
			for i := range inputs {
				inputs[i] = values[choose(len(values))]
			}
			for range choose(3) {
				given = append(given, attributes[choose(len(attributes))])
			}
			if slices.Contains([]string{"ArrayFeatureExtractor", "LinearRegressor", "Normalizer", "OneHotEncoder", "Scaler"}, op) {
				op = onnx.DomainML + "." + op
			}
			result := g.Op(op, inputs, given...)
			m.Graph.Output = []*onnx.Value{{Name: g.x}}
			if !tryConverting(t, m.Bytes()) {
				m.Graph.Node = m.Graph.Node[:len(m.Graph.Node)-1]
				continue
			}
			values = append(values, result)
			for _, outputs := range [][]*onnx.Value{{{Name: result}}, {{Name: result}, {Name: values[choose(len(values))]}}} {
				m.Graph.Output = outputs
				tryConverting(t, m.Bytes())
			}
		}
	})
}

// tryConverting requires an error or a sound model, of a file that is admitted for some targets. It reports whether it is for two classes.
func tryConverting(t *testing.T, file []byte) (isAdmitted bool) {
	for _, targets := range [][]*wire.Target{{stay}, {relapse, label}, {target.Numbered(3, 8)}, {label, target.Numbered(3, 8)}, {target.Numbered(2, 64)}} {
		spec := &wire.ChallengeSpec{Features: []string{"a", "b"}, Targets: targets}
		admitted, err := model.Admit(file, model.TaskOf(spec))
		isAdmitted = err == nil
		if !isAdmitted {
			continue
		}
		layout := must(ledgerform.LayoutWith(spec, new(wire.Bins)))
		fits := func(h intmodel.Head, table target.Table) bool { return h.Outcomes() == table.Columns }
		for _, scales := range [][]*wire.Scale{scales, gappedScales} {
			if m, err := inBins(admitted, scales, layout.Binning...); err == nil && (m.Integer.Validate() != nil || !slices.EqualFunc(m.Integer.Heads, layout.Tables, fits)) {
				t.Fatalf("%+v is no model of %v: %v", m.Integer, targets, m.Integer.Validate())
			}
		}
	}
	return isAdmitted
}
