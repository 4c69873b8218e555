package quantize

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel/steponnx"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// These are for an age and a creatinine.
var (
	defaultScales = slices.Repeat([]*wire.Scale{{Decimals: 3, Low: -8_000_000, High: 8_000_000}}, 2)
	narrowScales  = []*wire.Scale{{High: 120}, {Decimals: 2, High: 2000}}
)

func (g graph) standardised() string {
	return g.op("Div", g.op("Sub", g.x, g.list(60, 1.5)), g.list(15, 0.8))
}

func cubed(g graph) string { return g.op("Pow", g.standardised(), g.list(3)) }

func convertLogit(scales []*wire.Scale, terms func(graph) string) ([]byte, *Model, error) {
	written := file(func(g graph) string { return g.risks(g.one(terms(g))) })
	m, err := inBins(must(model.Admit(written, model.Task{Shape: []int{2}, Heads: model.Classifier(2)})), scales, binningtest.Equal(16))
	return written, m, err
}

func TestProductsAndLogarithmsGiveTheFilesRisks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var features []float32
	for range 2000 {
		features = append(features, float32(18+random.IntN(80)), float32(random.IntN(500))/100)
	}
	for name, c := range map[string]struct {
		scales []*wire.Scale
		terms  func(graph) string
	}{
		"squares":         {defaultScales, func(g graph) string { return g.op("Pow", g.standardised(), g.list(2)) }},
		"interactions":    {defaultScales, func(g graph) string { return g.op("Mul", g.standardised(), g.two(g.standardised())) }},
		"unequal squares": {defaultScales, func(g graph) string { return g.op("Div", g.op("Mul", g.x, g.x), g.list(2000, 7)) }},
		"cubes":           {narrowScales, cubed},
		"log1p":           {defaultScales, func(g graph) string { return g.op("Log", g.op("Add", g.x, g.list(1))) }},
		"a falling log":   {defaultScales, func(g graph) string { return g.op("Log", g.op("Sub", g.list(100, 5), g.x)) }},
		"roots":           {defaultScales, func(g graph) string { return g.op("Sqrt", g.x) }},
		"a steep ramp": {defaultScales, func(g graph) string {
			steep := g.op("Div", g.op("Sub", g.x, g.list(60.5, 1.505)), g.list(1e-7))
			return g.op("Clip", steep, g.Constant(onnx.NewTensor([]float32{0})), g.Constant(onnx.NewTensor([]float32{1})))
		}},
	} {
		written, m, err := convertLogit(c.scales, c.terms)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		want := run(t, written, features, 2)[0]
		for i, got := range m.Risks(integersOf(t, c.scales, features)) {
			if !(math.Abs(float64(got)-want[2*i+1]) < 5e-4) {
				t.Fatalf("%s: record %d has the risk %v, and in the file %v", name, i, got, want[2*i+1])
			}
		}
		checkExport(t, name, m, features)
	}
}

// Nothing else would stop a team without a sample from being scored on such a model.
func TestAProductThatTheScalesLeaveNoBitsForIsRefused(t *testing.T) {
	for name, terms := range map[string]func(graph) string{
		"a cube":                     cubed,
		"the square of a tiny value": func(g graph) string { return g.op("Pow", g.op("Div", g.x, g.list(0.001)), g.list(2)) },
	} {
		if _, _, err := convertLogit(defaultScales, terms); err == nil || !strings.Contains(err.Error(), "narrower scales") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAWideModelIsExportedWithItsFilters(t *testing.T) {
	random, scales := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]*wire.Scale{{Low: -3, High: 9}}, 3000)
	drawn := intmodeltest.Convolutions(random, scale.Ranges(scales), 64, intmodel.ReLU, intmodel.Linear)
	m := must(stepmodel.Parse(must(stepmodel.New(drawn, []stepmodel.Link{{Step: 1, Per: 1}})).Bytes(), intmodel.MaxSize))
	exported := steponnx.Export(m, []int{len(scales)}, scales)
	if !m.Integer.IsWide() || len(exported) > 6*m.Integer.Operations() {
		t.Errorf("%d weights take %d bytes", m.Integer.Operations(), len(exported))
	}
	integers := intmodeltest.Records(random, drawn.Features, 20)
	var features []float32
	for _, n := range integers {
		features = append(features, float32(n))
	}
	got := run(t, exported, features, len(scales))[1]
	for i, record := range slices.Collect(slices.Chunk(integers, len(scales))) {
		values := intmodeltest.Values(drawn, record)
		for class, want := range values[len(values)-3:] {
			if got[3*i+class] != float64(float32(want)) {
				t.Fatalf("record %d has the score %v, and in the model %d", i, got[3*i+class], want)
			}
		}
	}
}
