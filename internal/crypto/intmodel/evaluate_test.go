package intmodel_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

type failer interface{ Fatalf(string, ...any) }

// compare requires every value and outcome to be what plain int64 arithmetic gives, and within its bounds.
func compare(t failer, m *intmodel.Model, features []int32) {
	bounds, _ := m.Bounds()
	intmodel.EachKernel(func(kernel string) {
		e, outcomes := m.Evaluator(), make([]uint16, len(features)/len(m.Features)*len(m.Heads))
		e.Clone().Outcomes(features, outcomes)
		var values [][]int64
		e.Values(features, func(_ int, list []int64) { values = append(values, slices.Clone(list)) })
		for i, outcome := range slices.Collect(slices.Chunk(outcomes, len(m.Heads))) {
			record := features[i*len(m.Features):][:len(m.Features)]
			for v, want := range intmodeltest.Values(m, record) {
				if values[i][v] != want || want < bounds.Values[v].Min || want > bounds.Values[v].Max {
					t.Fatalf("%s: value %d of %v is %d, and should be %d, within %v", kernel, v, record, values[i][v], want, bounds.Values[v])
				}
			}
			if want := intmodeltest.Outcomes(m, record); !slices.Equal(outcome, want) {
				t.Fatalf("%s: the outcome of %v is %d, and should be %d", kernel, record, outcome, want)
			}
		}
	})
}

func evaluatesExactly(t *rapid.T) {
	const top = intmodel.MaxValue
	features := rapid.SampledFrom([][]intmodel.Range{
		{{Min: -3, Max: 3}, {Min: 0, Max: 5}}, {{Min: math.MinInt32, Max: math.MaxInt32}, {Min: -1, Max: 1}},
		{{Min: -intmodel.MaxTreeValue, Max: intmodel.MaxTreeValue}}, {{Min: -1, Max: 1}},
	}).Draw(t, "features")
	number := rapid.SampledFrom([]*rapid.Generator[int64]{
		rapid.Int64Range(-3, 3), rapid.Int64Range(-1<<20, 1<<20), rapid.SampledFrom([]int64{0, 0, 0, 1, -1, 1<<21 + 1, top / 2, -top / 2, top, -top, top - 1}),
	}).Draw(t, "numbers")
	for range 20 { // with large numbers, most are not valid
		if m := intmodeltest.Draw(t, features, number, 3, 3); m.Validate() == nil {
			rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
			compare(t, m, append(intmodeltest.DrawRecord(t, features), intmodeltest.Records(rng, features, rng.IntN(140))...))
		}
	}
}

func TestEveryKernelIsExact(t *testing.T) { rapid.Check(t, evaluatesExactly) }
func FuzzEvaluator(f *testing.F)          { f.Fuzz(rapid.MakeFuzz(evaluatesExactly)) }

var features = slices.Repeat([]intmodel.Range{{Min: -32000, Max: 32000}}, 32)

func usualModels(rng *rand.Rand) map[string]*intmodel.Model {
	return map[string]*intmodel.Model{
		"logistic":        intmodeltest.Network(rng, features, 1),
		"linear":          intmodeltest.Network(rng, features, 10),
		"32-64-10":        intmodeltest.Network(rng, features, 10, 64),
		"32-256-256-10":   intmodeltest.Network(rng, features, 10, 256, 256),
		"100 trees":       intmodeltest.Forest(rng, features, 10, 100, 6),
		"1000 trees of 1": intmodeltest.Forest(rng, features, 1, 1000, 6),
	}
}

func TestUsualModelsAreExactAndAllocateNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for name, m := range usualModels(rng) {
		records := intmodeltest.Records(rng, features, 1100)
		compare(t, m, records)
		e, outcomes := m.Evaluator(), make([]uint16, 1100)
		if allocations := testing.AllocsPerRun(2, func() { e.Outcomes(records, outcomes) }); allocations > 0 {
			t.Errorf("%s: %v allocations", name, allocations)
		}
	}
}

// So few values meet their thresholds exactly, and so many trees give a value several columns of ranks.
func TestForestsOfEveryShallowShapeAreExact(t *testing.T) {
	rng, narrow := rand.New(rand.NewPCG(3, 4)), []intmodel.Range{{Min: -400, Max: 400}, {Min: 0, Max: 1}, {Min: 5, Max: 300}}
	for depth := 1; depth <= 7; depth++ {
		for i, trees := range []int{1, 3, 9, 70} {
			compare(t, intmodeltest.Forest(rng, narrow, []int{1, 8, 19, 2}[(i+depth)%4], trees, depth), intmodeltest.Records(rng, narrow, 1100))
		}
	}
}

func TestOddForestsAreExactOnTheirThresholds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		m, records := intmodeltest.OddForests(rng, 511, []int{1, 63, 64, 65, 1025}[rng.IntN(5)])
		if err := m.Validate(); err != nil {
			t.Fatal(err)
		}
		compare(t, m, records)
	})
}

// BenchmarkOutcomes also runs each model on one record repeated, which should take no less time than varied ones.
func BenchmarkOutcomes(b *testing.B) {
	const count = 1 << 14
	rng := rand.New(rand.NewPCG(1, 2))
	models, varied := usualModels(rng), intmodeltest.Records(rng, features, count)
	models["100 deep trees"] = intmodeltest.Forest(rng, features, 1, 100, 12)
	for name, m := range models {
		e, outcomes := m.Evaluator(), make([]uint16, count)
		intmodel.EachKernel(func(kernel string) {
			for kind, records := range map[string][]int32{"varied": varied, "same": slices.Repeat(varied[:len(features)], count)} {
				b.Run(name+"/"+kernel+"/"+kind, func(b *testing.B) {
					for b.Loop() {
						e.Outcomes(records, outcomes)
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/record")
				})
			}
		})
	}
}
