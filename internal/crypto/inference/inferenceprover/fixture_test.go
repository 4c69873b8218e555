package inferenceprover

import (
	"cmp"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// toyProgram is a circuit that needs no compiler, and has every kind of wire and gate.
// With u_f the features less their minimum, and t = u_0 + u_1, its outcome is
//
//	(u_2·u_1 + t·u_1 + u_0·u_0 + 3·t + offset) mod outcomes
//
// It has spare bits, of which the first is always 1, to make it as large as wanted.
func toyProgram(features []intmodel.Range, outcomes, offset, spare int) *circuit.Program {
	var spans []int64
	for _, r := range features {
		spans = append(spans, inference.Span(r))
	}
	c, one := circuit.New(spans), circuit.Total(circuit.One)
	u := func(f int) circuit.Sum { return circuit.Total(circuit.Feature(f)) }
	total := circuit.Total(c.Define(u(0).PlusSum(1, u(1))))
	value := c.Multiply(u(2), u(1)).PlusSum(1, c.Multiply(total, u(1))).PlusSum(1, c.Multiply(u(0), u(0))).PlusSum(3, c.Multiply(total, one))
	quotient := c.Number(bits.Len64(uint64(slices.Max(spans[:3])))*2 + 4)
	outcome := c.UpTo(int64(outcomes - 1))
	c.Outcomes = []circuit.Outcome{{Wire: outcome, Values: outcomes}}
	c.Require(value.Plus(int64(offset), circuit.One).Plus(-int64(outcomes), quotient).Plus(-1, outcome))
	choice := c.Choice(1 + spare)

	evaluate := func(x []int32) int64 {
		u := func(f int) int64 { return int64(x[f]) - int64(features[f].Min) }
		return u(2)*u(1) + (u(0)+u(1))*(u(1)+3) + u(0)*u(0) + int64(offset)
	}
	return &circuit.Program{
		Circuit: c, Encoding: fmt.Append(nil, "toy ", features, outcomes, offset, spare),
		Evaluate: func(x []int32, out []uint16) {
			for i := range out {
				out[i] = uint16(evaluate(x[i*len(features):]) % int64(outcomes))
			}
		},
		Assigner: func() func([]int32, []int64) {
			return func(x []int32, wires []int64) {
				wires[quotient], wires[outcome], wires[choice[0]] = evaluate(x)/int64(outcomes), evaluate(x)%int64(outcomes), 1
			}
		},
	}
}

// withTables adds two outcomes to a toy program: its first feature, which has 6 values, and its first outcome reversed.
func withTables(p *circuit.Program, features []intmodel.Range) *circuit.Program {
	first, evaluate := p.Outcomes[0], p.Evaluate
	reversed := p.Define(circuit.Sum{}.Plus(int64(first.Values-1), circuit.One).Plus(-1, first.Wire))
	p.Outcomes = append(p.Outcomes, circuit.Outcome{Wire: circuit.Feature(0), Values: 6}, circuit.Outcome{Wire: reversed, Values: first.Values})
	p.Encoding = append(p.Encoding, " with three tables"...)
	p.Evaluate = func(x []int32, out []uint16) {
		for ; len(out) > 0; x, out = x[len(features):], out[3:] {
			evaluate(x, out[:1])
			out[1], out[2] = uint16(x[0]-features[0].Min), uint16(first.Values-1)-out[0]
		}
	}
	return p
}

// toyFeatures fill two packs. One has a span that is no power of two, and one has none.
var toyFeatures = append([]intmodel.Range{{Min: -3, Max: 2}, {Min: 0, Max: 100}, {Min: -128, Max: 127}, {Min: 7, Max: 7}},
	slices.Repeat([]intmodel.Range{{Min: -1 << 31, Max: 1<<31 - 1}}, 8)...)

// scene says what a fixture holds. Zeros stand for small defaults.
type scene struct {
	records, rows, outcomes, spare int
	strides                        inference.Strides
	front                          bool // the last row is rare, and the front is a quarter
	longPages                      bool
	features                       []intmodel.Range
	program                        *circuit.Program
}

// fixture is a hospital's records and a model.
type fixture struct {
	inference.Subject
	schema   inference.Schema
	features []int32
	rows     []int
	set      *TestSet
}

var testKey = new(group.Point).ScalarBaseMult(group.ScalarFromUint64(20270104))

func newFixture(t testing.TB, s scene) *fixture {
	t.Helper()
	records, random := cmp.Or(s.records, 150), rand.New(rand.NewPCG(1, uint64(s.records)))
	f := &fixture{schema: inference.Schema{Features: toyFeatures, Rows: []int{cmp.Or(s.rows, 4)}, LongPages: s.longPages}}
	if s.features != nil {
		f.schema.Features = s.features
	}
	if s.front {
		f.schema.Rare, f.schema.FrontPPM = []int{f.schema.Rows[0] - 1}, inference.Million/4
	}
	if s.program == nil {
		s.program = toyProgram(f.schema.Features, cmp.Or(s.outcomes, 3), 0, s.spare)
	}
	// Each further table has one more row than the last.
	for table := 1; table < len(s.program.Outcomes); table++ {
		f.schema.Rows = append(f.schema.Rows, 1+table)
	}
	for i := range records {
		for _, r := range f.schema.Features {
			f.features = append(f.features, int32(int64(r.Min)+random.Int64N(inference.Span(r)+1)))
		}
		row := random.IntN(f.schema.Rows[0] - len(f.schema.Rare))
		if s.front && i%10 == 9 {
			row = f.schema.Rare[0]
		}
		f.rows = append(f.rows, row)
		for _, rows := range f.schema.Rows[1:] {
			f.rows = append(f.rows, random.IntN(rows))
		}
	}
	f.set = must(Enrol(t.Context(), nil, f.schema, []byte("enrolment"), f.features, f.rows, [32]byte{1}, 2))
	model := must(inference.NewModel(f.schema, s.program, countsOf(f.schema, s.program)))
	f.Subject = inference.Subject{Context: []byte("tally 7, seat 3"), Enrolment: f.set.Enrolment(), Model: model, Strides: cmp.Or(s.strides, inference.Strides{Front: 1, Rest: 1})}
	return f
}

// refusal returns what the verifier says of a flaw. It cannot tell a false claim from a false commitment.
func refusal(err error) error {
	if err == inference.ErrSumcheck {
		return inference.ErrOpening
	}
	return err
}

func countsOf(schema inference.Schema, p *circuit.Program) (counts []inference.Count) {
	for table, rows := range schema.Rows {
		counts = append(counts, countsOfTable(table, rows, p.Outcomes[table].Values)...)
	}
	return counts
}

// countsOfTable counts each outcome. Four rows stand for two groupings, row/2 and row%2,
// whose counts are only sums of the joint ones. Any other number are counted one by one.
func countsOfTable(table, rows, outcomes int) (counts []inference.Count) {
	groups := [][]int{{0, 1}, {2, 3}, {0, 2}, {1, 3}}
	if rows != 4 {
		groups = nil
		for row := range min(rows, 100) {
			groups = append(groups, []int{row})
		}
	}
	for _, group := range groups {
		for o := range outcomes {
			counts = append(counts, inference.Count{Table: table, Rows: group, Outcomes: []int{o}})
		}
	}
	return counts
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// outcomes returns the model's true outcomes, by record.
func (f *fixture) outcomes() []uint16 {
	outcomes := make([]uint16, len(f.rows))
	f.Model.Program.Evaluate(f.features, outcomes)
	return outcomes
}

// count returns the counts that these outcomes give.
func (f *fixture) count(outcomes []uint16) []uint64 {
	cells, counts := map[[3]int]uint64{}, make([]uint64, len(f.Model.Counts))
	for i, row := range f.rows {
		cells[[3]int{i % len(f.schema.Rows), row, int(outcomes[i])}]++
	}
	for j, count := range f.Model.Counts {
		for _, row := range count.Rows {
			for _, o := range count.Outcomes {
				counts[j] += cells[[3]int{count.Table, row, o}]
			}
		}
	}
	return counts
}

var testKeyTable = group.NewTable(testKey)

// statement encrypts counts, and returns the randomness too.
func (f *fixture) statement(counts []uint64, coin [32]byte) (*inference.Statement, []group.Scalar) {
	randomness := scalars.Random(len(counts))
	ciphertexts := group.AppendCiphertexts(nil, group.Encrypt(testKeyTable, counts, randomness))
	return &inference.Statement{Subject: f.Subject, Coin: coin, Key: [32]byte(testKey.Bytes()), Ciphertexts: ciphertexts}, randomness
}

// report commits to outcomes, true or false, and follows the protocol for them.
func (f *fixture) report(t testing.TB, outcomes []uint16, coin [32]byte) inference.Item {
	t.Helper()
	s, randomness := f.statement(f.count(outcomes), coin)
	commitment := must(f.set.CommitTo(t.Context(), f.Subject, outcomes, 2))
	return inference.Item{Statement: s, Proof: must(ProveUnchecked(On(t.Context(), 2), s, commitment, randomness))}
}

func (f *fixture) honest(t testing.TB) inference.Item { return f.report(t, f.outcomes(), [32]byte{9}) }

func (p *prover) steps() []func() error { return slices.Concat(p.stages()...) }
