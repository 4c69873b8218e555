package inference

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

func needMachine(t testing.TB) {
	if !scalars.HasMachine() {
		t.Skip("this processor has no AVX-512 IFMA")
	}
}

func modelOf(c *circuit.Circuit) *Model {
	c.Outcomes = []circuit.Outcome{{Wire: circuit.Wire(len(c.Wires) / 2), Values: 2}}
	m, err := NewModel(Schema{Features: []intmodel.Range{{Max: 1000}}, Rows: []int{1}}, &circuit.Program{Circuit: c, Encoding: []byte{1}}, nil)
	if err != nil {
		panic(err)
	}
	return m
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
	positions, _ := m.Schema.positions()
	var passes []*pass
	var results [][4]group.Scalar
	for range rapid.IntRange(1, scalars.MachineLanes).Draw(t, "proofs") {
		known := &Public{Layout: &Layout{Model: m}, Weights: m.weigh(group.RandomScalar(), scalars.Random(2), positions)}
		p := &pass{Function: &Function{Public: known, ByTerm: scalars.Random(len(m.Terms))}, factors: scalars.Random(m.Words)}
		for len(p.entries) < m.Words {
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
		if m := modelOf(c); m.plannedSize() == 0 || (m.Plan() != nil) != (name == "") {
			t.Errorf("with %q, it has the size %d and a plan: %v", name, m.plannedSize(), m.Plan() != nil)
		}
	}
}
