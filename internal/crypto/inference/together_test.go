package inference

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

func needMachine(t testing.TB) {
	if !scalars.HasMachine() {
		t.Skip("this processor has no AVX-512 IFMA")
	}
}

func modelOf(c *circuit.Circuit) *Model {
	c.Outcomes = []circuit.Outcome{{Wire: circuit.Wire(len(c.Wires) / 2), Values: 2}}
	return must(NewModel(Schema{Features: []intmodel.Range{{Max: 1000}}, Rows: []int{1}}, &circuit.Program{Circuit: c, Encoding: []byte{1}}, nil))
}

// drawCircuit returns one that no record need satisfy.
func drawCircuit(random *rand.Rand) *circuit.Circuit {
	c := circuit.New([]int64{1000})
	wire := func() circuit.Wire { return circuit.Wire(random.IntN(len(c.Wires))) }
	coefficient := func() int64 {
		return []int64{1, 1, -1, random.Int64N(scalars.MaxMultiple), scalars.MaxMultiple, -scalars.MaxMultiple}[random.IntN(6)]
	}
	length := func() int { return []int{0, 1, 1, 2, 2, 5, 300}[random.IntN(7)] }
	sum := func() (s circuit.Sum) {
		for range length() {
			s = s.Plus(coefficient(), wire())
		}
		return s
	}
	for range random.IntN(400) {
		switch random.IntN(5) {
		case 0:
			c.UpTo(random.Int64N(1 << random.IntN(53)))
		case 1:
			c.Number(1)
		case 2:
			c.Define(sum())
		case 3:
			c.Gates = append(c.Gates, circuit.Gate{A: wire(), B: wire() >> random.IntN(8)})
		default:
			s := sum()
			for n := length(); n > 0 && len(c.Gates) > 0; n-- {
				s.Products = append(s.Products, circuit.Product{Gate: random.IntN(len(c.Gates)), Coefficient: coefficient()})
			}
			c.Require(s)
		}
	}
	return c
}

func planAgrees(t *rapid.T) {
	m := modelOf(drawCircuit(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))))
	positions, _ := m.schema.positions()
	var passes []*pass
	var results [][4]group.Scalar
	for range rapid.IntRange(1, scalars.MachineLanes).Draw(t, "proofs") {
		known := &public{layout: &layout{model: m}, weights: m.weigh(group.RandomScalar(), scalars.Random(2), positions)}
		p := &pass{function: &function{public: known, byTerm: scalars.Random(len(m.terms))}, factors: scalars.Random(m.words)}
		for len(p.entries) < m.words {
			p.entries = append(p.entries, slices.Repeat([][]group.Scalar{scalars.Random(64)}, 1+len(passes))...)
		}
		p.done = func(r passed) { results = append(results, [4]group.Scalar{*r.left, *r.right, *r.link, *r.one}) }
		p.runAlone()
		passes = append(passes, p)
	}
	m.newPlan().run(passes)
	if !slices.Equal(results[:len(passes)], results[len(passes):]) {
		t.Fatal("the plan and the plain pass differ")
	}
}

func TestAPlanGivesWhatThePlainPassDoes(t *testing.T) {
	needMachine(t)
	rapid.Check(t, planAgrees)
}

func FuzzPlan(f *testing.F) {
	needMachine(f)
	f.Fuzz(rapid.MakeFuzz(planAgrees))
}

func TestACircuitThatWouldTakeTooMuchGetsNoPlan(t *testing.T) {
	needMachine(t)
	for name, change := range map[string]func(*circuit.Circuit, []circuit.Wire){
		"":                    func(*circuit.Circuit, []circuit.Wire) {},
		"a large coefficient": func(c *circuit.Circuit, _ []circuit.Wire) { c.Require(circuit.Sum{}.Plus(math.MinInt64, circuit.One)) },
		"a wide number":       func(c *circuit.Circuit, _ []circuit.Wire) { c.Number(53) },
		"wires that all live": func(c *circuit.Circuit, all []circuit.Wire) { c.Define(circuit.Total(all...)) },
		"nothing but numbers": func(c *circuit.Circuit, _ []circuit.Wire) {
			for range 8000 {
				c.Number(50)
			}
		},
	} {
		c := circuit.New([]int64{1000})
		change(c, c.Choice(mostCells))
		if m := modelOf(c); m.plannedSize() == 0 || (m.plan() != nil) != (name == "") {
			t.Errorf("with %q, it has the size %d and a plan: %v", name, m.plannedSize(), m.plan() != nil)
		}
	}
}

func TestABatchThatSharesAPlanRefusesOnlyItsLies(t *testing.T) {
	needMachine(t)
	program := must(compile.Model(intmodeltest.Forest(rand.New(rand.NewPCG(1, 2)), benchFeatures, 3, 40, 6)))
	f := newFixture(t, scene{records: 3, features: benchFeatures, program: program})
	if f.Model.plan() == nil {
		t.Fatal("the forest has no plan")
	}
	// The last wire that has bits is a margin of the winner, and nothing but a constraint holds it.
	breaks := cheats{"enrolment": func(f *forger) {
		f.atPlace(1, func(w []group.Scalar, i int) {
			bit := &w[f.entry(i, program.Bits-1)]
			bit.Subtract(scalar(1), bit)
		})
	}}
	items, lie := slices.Repeat([]Item{f.honest(t), f.honest(t)}, 6), forge(f, breaks, mistake{})
	items[2], items[9], items[4].Proof = lie, lie, nil
	for n, err := range VerifyBatch(items) {
		if want := map[int]error{2: ErrOpening, 9: ErrOpening, 4: ErrLength}[n]; !errors.Is(err, want) {
			t.Errorf("proof %d: got %v, want %v", n, err, want)
		}
	}
}
