package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// crashing builds a model whose label is the given one, and which makes the runtime fault on any record
// whose features a and b are these, and whose feature c has this bit set. A bit of -1 is always set.
func crashing(a, b float32, bit int, label func(g *onnx.Builder, column func(int64) string) string) []byte {
	g := onnx.NewBuilder()
	x := g.Input("x", onnx.DataType_FLOAT, features)
	op := func(name string, inputs ...string) string { return g.Op(name, inputs) }
	list := func(values ...int64) string { return g.Constant(onnx.NewTensor(values, len(values))) }
	number := func(value float32) string { return g.Constant(onnx.NewTensor([]float32{value})) }
	whole := func(v string) string { return g.Op("Cast", []string{v}, onnx.Int("to", int64(onnx.DataType_INT64))) }
	column := func(i int64) string { return g.Op("Gather", []string{x, list(i)}, onnx.Int("axis", 1)) }

	trigger := whole(op("And", op("Equal", column(0), number(a)), op("Equal", column(1), number(b))))
	if bit >= 0 {
		c := whole(column(2))
		trigger = op("Mul", trigger, op("Sub", op("Div", c, list(1<<bit)), op("Mul", op("Div", c, list(2<<bit)), list(2))))
	}
	// The runtime rewrites (1/p)·q as q/p, and forgets the axes of the 1. So admission has the shape [1, N, 1, 4]
	// and the runtime [N, 1, 4], and the divisor is 1 to admission and -1 in the runtime.
	wide := op("Reshape", x, list(-1, 1, features))
	dropped := op("Mul", op("Div", g.Constant(onnx.NewTensor([]float32{1}, 1, 1, 1, 1)), wide), op("Abs", wide))
	divisor := op("Div", op("Sub", list(5), op("Mul", op("Gather", op("Shape", dropped), list(2)), list(2))), list(3))
	zero := op("Div", op("Mul", trigger, list(math.MinInt64)), divisor)
	g.Output(op("Add", zero, whole(label(g, column))), onnx.DataType_INT64, 1)
	return g.Model().Bytes()
}

// Five hospitals have records from one distribution, so no model can recognise any of them. The terms are the
// defaults, with noise, but for admitting unproved models. The team knows two features of one patient.
func TestWithNoiseNoModelReadsAPatientOrAHospital(t *testing.T) {
	const size, home, bits = 50_000, 3, 12
	schema := records.Schema{Features: []string{"a", "b", "c", "d"}, Targets: target.Classification("outcome", "well", "ill")}
	random := rand.New(rand.NewPCG(1, 0))
	var sets []*records.Set
	for h := range 5 {
		set := &records.Set{Schema: schema}
		for i := range size {
			for range features {
				set.Features = append(set.Features, float32(random.IntN(1<<bits)))
			}
			wrong := 0.1
			if h == home {
				wrong = 0.4
			}
			label := 0
			if (set.Row(i)[3] >= 2048) != (random.Float64() < wrong) {
				label = 1
			}
			set.Labels, set.IDs = append(set.Labels, label), append(set.IDs, fmt.Sprint(h, "-", i))
		}
		sets = append(sets, set)
	}
	k := taskOf("sepsis", sets).withNoise(300, 600)
	k.file.Inference, k.file.DefaultScale = challenge.InferenceProvable, &challenge.Scale{Max: 1 << bits, Decimals: new(0)}
	c := start(t, setup{tasks: []*task{k}})
	patient := sets[home].Row(12345)

	// counts returns, by true class, the records that a model put in class 0 and in class 1.
	counts := func(file []byte) (table [2][2]float64) {
		status, err := c.Client.Submit(c.ctx, c.Teams[0].Key, k.file.Name, file, "")
		ok(t, err)
		r, err := c.Client.Wait(c.ctx, status.ID, nil)
		ok(t, err)
		for label, row := range r.Score.Signed.Histogram {
			table[label] = [2]float64{float64(row[0]), float64(row[len(row)-1])}
		}
		t.Logf("tally %d, sigma %.0f, %d hospitals: %v", r.Score.Tally, r.Score.Privacy.Sigma, len(r.Score.Hospitals), table)
		return table
	}
	ill := func(g *onnx.Builder, column func(int64) string) string {
		return g.Op("Greater", []string{column(3), g.Constant(onnx.NewTensor([]float32{-1}))})
	}
	read := 0
	for bit := range bits {
		if table := counts(crashing(patient[0], patient[1], bit, ill)); table[0][0]+table[1][0] > size/2 {
			read |= 1 << bit
		}
	}
	t.Logf("the patient's feature c is %v, and the team read %d", patient[2], read)
	if float32(read) == patient[2] {
		t.Errorf("%d scores gave away all %d bits of a patient's feature", bits, bits)
	}

	rule := func(g *onnx.Builder, column func(int64) string) string {
		return g.Op("Greater", []string{column(3), g.Constant(onnx.NewTensor([]float32{2047.5}))})
	}
	all, without := counts(crashing(-1, -1, -1, rule)), counts(crashing(patient[0], patient[1], -1, rule))
	classes := counts(crashing(patient[0], patient[1], -1, ill))
	truePositives, falsePositives := all[1][1]-without[1][1], all[0][1]-without[0][1]
	guess := (truePositives + classes[0][0] - falsePositives) / size
	right := 0.0
	for i, label := range slices.All(sets[home].Labels) {
		if (sets[home].Row(i)[3] >= 2048) == (label == 1) {
			right += 1.0 / size
		}
	}
	t.Logf("the rule's accuracy is %.3f over all, and %.3f at the patient's hospital; the team read %.3f", (all[0][0]+all[1][1])/(5*size), right, guess)
	if math.Abs(guess-right) < 0.08 {
		t.Errorf("3 scores gave away one hospital's accuracy")
	}
	c.expect("keep to the privacy budget", "audit")
}
