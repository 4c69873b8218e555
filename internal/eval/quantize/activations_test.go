package quantize

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

func TestCurvesKeepTheirBoundsAndNoKnotIsNearATie(t *testing.T) {
	for c, f := range map[*curve]func(float64) float64{
		tanhCurve:     math.Tanh,
		bumpCurve:     bump,
		geluCurve:     func(x float64) float64 { return exactGELU(x) - max(x, 0) },
		tanhGELUCurve: func(x float64) float64 { return tanhGELU(x) - max(x, 0) },
	} {
		for _, cut := range c.table.Cuts {
			x := math.Ldexp(float64(cut), -c.inBits)
			if _, fraction := math.Modf(math.Abs(math.Ldexp(f(x), c.outBits-c.inBits))); math.Abs(fraction-0.5) < 1e-4 {
				t.Errorf("the value at %v could be rounded either way", x)
			}
		}
		for n := int64(-9 << c.inBits); n < 9<<c.inBits; n++ {
			k, x := intmodel.Passed(n, c.table.Cuts), math.Ldexp(float64(n), -c.inBits)
			value := math.Ldexp(float64(c.table.Intercepts[k]+c.table.Slopes[k]*n), -c.outBits)
			if math.Abs(value-f(x)) > c.error || math.Abs(value) > c.size || math.Abs(f(x+1e-6)-f(x)) > c.slope*1.0001e-6 {
				t.Fatalf("at %v the table gives %v, and the function %v", x, value, f(x))
			}
		}
	}
}

func (g graph) gelu(attributes ...*onnx.Attribute) string {
	g.Model().OpsetImport[0].Version = 20
	return g.op("Sigmoid", g.one(g.Op("Gelu", []string{g.two(g.x)}, attributes...)))
}

// curved models are only close to their files, since their tables have straight pieces.
var curved = map[string]func(graph) string{
	"tanh":            func(g graph) string { return g.op("Sigmoid", g.one(g.op("Tanh", g.two(g.x)))) },
	"sigmoid":         func(g graph) string { return g.op("Sigmoid", g.one(g.op("Sigmoid", g.two(g.x)))) },
	"GELU":            func(g graph) string { return g.gelu() },
	"GELU, with tanh": func(g graph) string { return g.gelu(onnx.String("approximate", "tanh")) },
	"GELU, with Erf": func(g graph) string {
		x := g.two(g.x)
		gate := g.op("Add", g.op("Erf", g.op("Div", x, g.list(math.Sqrt2))), g.list(1))
		return g.op("Sigmoid", g.one(g.scaled(g.op("Mul", x, gate), 0.5)))
	},
	"an average of two risks": func(g graph) string {
		return g.scaled(g.op("Add", g.op("Sigmoid", g.one(g.x)), g.op("Sigmoid", g.one(g.two(g.x)))), 0.5)
	},
}

func TestCurvedModelsGiveTheRuntimesRisks(t *testing.T) {
	features := randomRecords(5000)
	for name, build := range curved {
		admitted := must(model.Admit(file(build), model.Task{Shape: []int{2}, Heads: model.Classifier(2)}))
		m, err := inBins(admitted, scales, nil)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		want := run(t, file(build), features, 2)[0]
		for i, risk := range m.Risks(integersOf(t, scales, features)) {
			if math.Abs(float64(risk)-want[i]) > 2.5e-4 {
				t.Fatalf("%s: a risk is %v, and in the runtime %v", name, risk, want[i])
			}
		}
	}
}
