package inferenceprover

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// stumps is a sorted forest with full blocks, whose tree p tests its one feature against 10·(p+1). The outcome is the side of one tree.
type stumps struct{ blocks, deciding int }

const placesInBlock = 32

// program gives the deciding tree another's threshold in exchange for its own, which leaves the numbers of the circuit as they are.
func (s stumps) program(exchanged int) *circuit.Program {
	n, forest := s.blocks*placesInBlock-1, intmodel.Layer{Kind: intmodel.Forest, Units: make([]intmodel.Unit, 1)}
	for p := range int32(n) {
		forest.Trees = append(forest.Trees, intmodel.Tree{Width: 1, Nodes: []intmodel.Node{{Threshold: 10 * (p + 1)}, intmodel.Leaf, intmodel.Leaf}, Leaves: []int32{0, 1}})
	}
	own, other := &forest.Trees[s.deciding], &forest.Trees[exchanged]
	own.Leaves[1], own.Nodes, other.Nodes = int32(n), other.Nodes, own.Nodes
	score := intmodel.Layer{Units: []intmodel.Unit{{Inputs: []int32{1}, Weights: []int64{1}}}}
	return must(compile.Model(&intmodel.Model{Features: s.features(), Layers: []intmodel.Layer{forest, score}, Heads: []intmodel.Head{{Scores: 1, Cuts: []int64{int64(n - 1)}}}}))
}

func (s stumps) features() []intmodel.Range {
	return []intmodel.Range{{Max: int32(10 * s.blocks * placesInBlock)}}
}

// rank has the numbers of "Sorted forests" in docs/reference/protocol/integer-models.md, as parts of a record's wires.
type rank struct {
	a, e, d      []int64
	above, below *int64
}

func (s stumps) rank(p *circuit.Program, wires []int64) rank {
	d := int(p.Assigned[0]) - placesInBlock
	e := d - 2 - placesInBlock
	return rank{wires[e-s.blocks : e], wires[e : d-2], wires[d:][:placesInBlock], &wires[d-2], &wires[d-1]}
}

// A forestLie gives a record the other outcome, and breaks only one constraint, or else only the range of its bits.
type forestLie struct {
	name                string
	value, claimed      int32
	deciding, exchanged int
	cover               func(rank)
	onlyBits            bool
}

var forestLies = []forestLie{
	{name: "a value at a threshold, ranked above it", value: 410, claimed: 411, deciding: 40, exchanged: 40, cover: func(r rank) { *r.below++ }},
	{name: "a value just above a threshold, ranked below it", value: 411, claimed: 410, deciding: 40, exchanged: 40, cover: func(r rank) { *r.above++ }},
	{name: "a block's last value, ranked in the next", value: 320, claimed: 321, deciding: 31, exchanged: 31, cover: func(r rank) { *r.below++ }},
	{name: "a block's first value, ranked in the last", value: 321, claimed: 320, deciding: 31, exchanged: 31, cover: func(r rank) { *r.above++ }},
	{name: "a gap below zero", value: 410, claimed: 411, deciding: 40, exchanged: 40, onlyBits: true, cover: func(r rank) { *r.below++; *r.above-- }},
	{name: "a left turn in an earlier block", value: 415, claimed: 415, deciding: 31, exchanged: 64},
	{name: "a right turn in a later block", value: 415, claimed: 415, deciding: 64, exchanged: 31},
	{name: "wrong turns beside the rank", value: 415, claimed: 415, deciding: 40, exchanged: 41},
	{name: "wrong turns at the ends of the rank's block", value: 415, claimed: 415, deciding: 63, exchanged: 32},
	{name: "wrong turns whose digits are no bits", value: 415, claimed: 415, deciding: 40, exchanged: 41, onlyBits: true, cover: func(r rank) { r.d[8], r.d[9] = -1, 2 }},
	{name: "a rank in no block", value: 0, claimed: 415, deciding: 40, exchanged: 40, cover: func(r rank) {
		r.a[1], *r.above, *r.below = 0, 0, 0
		for j := range r.d {
			r.d[j] = 1 - r.d[j]
		}
	}},
	{name: "a rank at no place", value: 0, claimed: 321, deciding: 5, exchanged: 5, cover: func(r rank) {
		r.a[0], r.a[1], r.e[0], *r.above, *r.below = 1, 0, 0, 0, 0
		copy(r.d, slices.Repeat([]int64{1}, placesInBlock))
	}},
}

// setNumbers commits to a sampled record's numbers as they are. One that is out of its range goes whole into its lowest bit.
func (f *forger) setNumbers(place int, wires []int64) {
	f.atPlace(place, func(w []group.Scalar, i int) {
		at := 0
		for n, d := range f.Model.Program.Wires {
			bits, top, value := make([]int64, d.Width()), d.Width()-1, wires[n]
			switch {
			case top < 0:
			case value < 0 || value > d.Most:
				bits[0] = value
			default:
				bits[top] = value >> top
				for b := range top {
					bits[b] = (value - bits[top]*inference.TopWeight(&d)) >> b & 1
				}
			}
			for _, bit := range bits {
				w[f.entry(i, at)], at = *scalar(bit), at+1
			}
		}
	})
}

// withoutBroken returns a program without the constraints that these numbers break.
func withoutBroken(p *circuit.Program, wires []int64) *circuit.Program {
	for n, d := range p.Wires {
		if d.Most == 0 {
			wires[n] = d.Form.Value(wires)
		}
	}
	lenient := *p
	lenient.Circuit = new(*p.Circuit)
	lenient.Constraints = slices.DeleteFunc(slices.Clone(p.Constraints), func(s circuit.Sum) bool {
		sum := s.Linear.Value(wires)
		for _, product := range s.Products {
			sum += product.Coefficient * wires[p.Gates[product.Gate].A] * wires[p.Gates[product.Gate].B]
		}
		return sum != 0
	})
	return &lenient
}

// The larger forest is checked eight proofs at a time, where the processor can.
func TestFalseLeavesOfASortedForestAreRefused(t *testing.T) {
	for _, blocks := range []int{3, 80} {
		for _, lie := range forestLies {
			t.Run(fmt.Sprint(blocks, " blocks: ", lie.name), func(t *testing.T) {
				t.Parallel()
				lie.try(t, stumps{blocks, lie.deciding})
			})
		}
	}
}

func (lie forestLie) try(t *testing.T, s stumps) {
	p := s.program(s.deciding)
	fixtureOf := func(p *circuit.Program) *fixture {
		f := newFixture(t, scene{records: 2, rows: 1, features: s.features(), program: p})
		f.features = []int32{lie.value, lie.value}
		f.set = must(Enrol(t.Context(), nil, f.schema, []byte("enrolment"), f.features, f.rows, [32]byte{1}, 2))
		f.Enrolment = f.set.Enrolment()
		return f
	}
	using := func(p *circuit.Program, claimed int32) ([]int64, cheats) {
		wires, outcome := make([]int64, len(p.Wires)), make([]uint16, 1)
		wires[circuit.One], wires[circuit.Feature(0)] = 1, int64(claimed)
		p.Assigner()([]int32{claimed}, wires)
		p.Evaluate([]int32{claimed}, outcome)
		wires[circuit.Feature(0)] = int64(lie.value)
		return wires, cheats{"enrolment": func(f *forger) {
			f.misreport(1, int(outcome[0])-f.outcomeOf(1))
			f.setNumbers(1, wires)
		}}
	}
	_, truth := using(p, lie.value)
	wires, cheat := using(s.program(lie.exchanged), lie.claimed)
	if lie.cover != nil {
		lie.cover(s.rank(p, wires))
	}

	f := fixtureOf(p)
	good, bad := forge(f, truth, mistake{}), forge(f, cheat, mistake{})
	if slices.Equal(good.Statement.Ciphertexts, bad.Statement.Ciphertexts) {
		t.Fatal("the lie changes no count")
	}
	if s.blocks > 3 && scalars.HasMachine() && (f.Model.VerifierBytes() == 0 || f.Model.Plan() == nil) {
		t.Fatal("the forest has no plan")
	}
	for _, items := range [][]inference.Item{{bad}, slices.Repeat([]inference.Item{bad, good}, inference.FewestPlanned/2)} {
		for n, err := range inference.VerifyBatch(items) {
			if want := []error{inference.ErrOpening, nil}[n%2]; !errors.Is(err, want) {
				t.Errorf("proof %d of %d: got %v, want %v", n, len(items), err, want)
			}
		}
	}

	// It must pass without the one check that it is aimed at, or something else may have refused it.
	lenient, flaw, aimedAt := withoutBroken(p, wires), mistake{}, 1
	if lie.onlyBits {
		flaw, aimedAt = mistake{fixed: "y"}, 0
	}
	if broken := len(p.Constraints) - len(lenient.Constraints); broken != aimedAt {
		t.Errorf("it breaks %d constraints", broken)
	}
	if err := flaw.verify(forge(fixtureOf(lenient), cheat, flaw)); err != nil {
		t.Errorf("it does not even fool a verifier without that check: %v", err)
	}
}
