package inferenceprover

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

// Every split of a stump is passed, so each block of a sorted forest of them has the greatest sides that it can. If those were too
// much for the prover on some record, a team could tell who holds it.
func TestTheLargestSidesOfASortedForestAreProved(t *testing.T) {
	random, features := rand.New(rand.NewPCG(9, 6)), []intmodel.Range{{Min: -intmodel.MaxTreeValue, Max: intmodel.MaxTreeValue}}
	for _, stumps := range []int{31, 32, 63, 1023} {
		for name, threshold := range map[string]func() int32{
			"spread":    func() int32 { return int32(random.Int64N(1<<31) - 1<<30) },
			"the same":  func() int32 { return 0 },
			"both ends": func() int32 { return -1<<30 + random.Int32N(2)*(1<<31-1) },
		} {
			forest := intmodel.Layer{Kind: intmodel.Forest, Units: make([]intmodel.Unit, 1)}
			for range stumps {
				forest.Trees = append(forest.Trees, intmodel.Tree{Width: 1, Nodes: []intmodel.Node{{Threshold: threshold()}, intmodel.Leaf, intmodel.Leaf}, Leaves: []int32{-1, 1}})
			}
			score := intmodel.Layer{Units: []intmodel.Unit{{Inputs: []int32{1}, Weights: []int64{1}}}}
			p := must(compile.Model(&intmodel.Model{Features: features, Layers: []intmodel.Layer{forest, score}, Heads: []intmodel.Head{{Scores: 1, Cuts: []int64{0}}}}))
			f := newFixture(t, scene{records: 70, rows: 1, features: features, program: p})
			checkWitness(t, f)
			if err := errors.Join(inference.VerifyBatch(slices.Repeat([]inference.Item{f.honest(t)}, inference.FewestPlanned))...); err != nil || len(p.Assigned) == 0 {
				t.Errorf("%d stumps whose thresholds are %s, with %d sides: %v", stumps, name, len(p.Assigned), err)
			}
		}
	}
}

// A proof that failed on some records alone would name the hospital that holds them.
func TestOddForestsAreProvedOnTheirThresholds(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 7))
		records := []int{1, 65, 130}[seed%3]
		m, features := intmodeltest.OddForests(random, []int{9, 9, 9, 60}[seed%4], records)
		f := newFixture(t, scene{records: records, rows: 2, features: m.Features, program: must(compile.Model(m))})
		f.features, f.set = features, must(Enrol(t.Context(), nil, f.schema, []byte("enrolment"), features, f.rows, [32]byte{1}, 2))
		f.Enrolment = f.set.Enrolment()
		var want []uint16
		for record := range slices.Chunk(features, len(m.Features)) {
			want = append(want, intmodeltest.Outcomes(m, record)...)
		}
		if got := must(f.set.Commit(t.Context(), f.Subject, 3)).Outcomes(); !slices.Equal(got, want) {
			t.Errorf("seed %d: it commits to %v, and plain arithmetic gives %v", seed, got, want)
		}
		if err := inference.VerifyBatch([]inference.Item{f.honest(t)})[0]; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
