package inferenceprover

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

var benchFeatures = slices.Repeat([]intmodel.Range{{Min: -1 << 15, Max: 1<<15 - 1}}, 32)

// eachModel runs a benchmark for models like those of the deadline rush, and larger ones.
func eachModel(b *testing.B, run func(b *testing.B, classes int, p *circuit.Program)) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, m := range []struct {
		name    string
		classes int
		model   *intmodel.Model
	}{
		{"logistic", 2, intmodeltest.Network(random, benchFeatures, 1)},
		{"linear", 10, intmodeltest.Network(random, benchFeatures, 10)},
		{"network", 10, intmodeltest.Network(random, benchFeatures, 10, 64)},
		{"trees", 10, intmodeltest.Forest(random, benchFeatures, 10, 100, 6)},
		{"deep", 10, intmodeltest.Network(random, benchFeatures, 10, 256, 256)},
		{"boosted", 2, intmodeltest.Forest(random, benchFeatures, 1, 1000, 6)},
	} {
		b.Run(m.name, func(b *testing.B) { run(b, m.classes, must(compile.Model(m.model))) })
	}
}

var benchFixtures sync.Map

// benchFixture enrols each test set once, since that takes seconds.
func benchFixture(b *testing.B, records, classes, stride int, p *circuit.Program) *fixture {
	key := [2]int{records, classes}
	if _, ok := benchFixtures.Load(key); !ok {
		benchFixtures.Store(key, newFixture(b, scene{records: records, rows: classes, features: benchFeatures, program: p}))
	}
	cached, _ := benchFixtures.Load(key)
	f := *cached.(*fixture)
	f.Model, f.Strides = must(inference.NewModel(f.schema, p, countsOf(f.schema, p))), inference.Strides{Front: stride, Rest: stride}
	return &f
}

// panel is the records at 40 hospitals that have 2 million in all, by Zipf's law.
func panel() (records []int) {
	for h := range 40 {
		records = append(records, 467_448/(h+1))
	}
	return records
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// BenchmarkProve times one core. Beside each time is what [Model.Size] expects.
func BenchmarkProve(b *testing.B) {
	eachModel(b, func(b *testing.B, classes int, p *circuit.Program) {
		for _, size := range [][2]int{{11_686, 250}, {50_000, 250}, {467_448, 250}, {5000, 1}} {
			b.Run(fmt.Sprintf("%d at stride %d", size[0], size[1]), func(b *testing.B) {
				f := benchFixture(b, size[0], classes, size[1], p)
				outcomes, want := f.outcomes(), must(f.Model.Size(size[0], f.Strides, inference.Padded))
				s, randomness := f.statement(f.count(outcomes), [32]byte{})
				var committing time.Duration
				for b.Loop() {
					start := time.Now()
					c := must(f.set.CommitTo(b.Context(), f.Subject, outcomes, 1))
					committing += time.Since(start)
					must(Prove(b.Context(), s, c, randomness, 1))
				}
				b.ReportMetric(milliseconds(committing)/float64(b.N), "ms-commit")
				b.ReportMetric(milliseconds(want.Commit), "ms-commit-expected")
				b.ReportMetric(milliseconds(want.Commit+want.Prove), "ms-expected")
				b.ReportMetric(float64(want.Bytes)/1000, "kB")
			})
		}
	})
}

// BenchmarkScore checks the 40 proofs of one score, with a sample of 8,000, in batches of several sizes.
func BenchmarkScore(b *testing.B) {
	eachModel(b, func(b *testing.B, classes int, p *circuit.Program) {
		var items []inference.Item
		var proving, expected time.Duration
		bytes := 0
		for _, records := range panel() {
			f := benchFixture(b, records, classes, 250, p)
			outcomes := f.outcomes()
			s, randomness := f.statement(f.count(outcomes), [32]byte{})
			start := time.Now()
			proof := must(Prove(b.Context(), s, must(f.set.CommitTo(b.Context(), f.Subject, outcomes, 1)), randomness, 1))
			proving += time.Since(start)
			items, bytes = append(items, inference.Item{Statement: s, Proof: proof}), bytes+len(proof)
			expected += must(f.Model.Size(records, f.Strides, inference.Padded)).Verify
		}
		for _, batch := range []int{40, 10, 4} {
			b.Run(fmt.Sprint("in batches of ", batch), func(b *testing.B) {
				for b.Loop() {
					for items := range slices.Chunk(items, batch) {
						if err := inference.VerifyBatch(items)[0]; err != nil {
							b.Fatal(err)
						}
					}
				}
				b.ReportMetric(milliseconds(expected), "ms-expected")
				b.ReportMetric(milliseconds(proving), "ms-proving")
				b.ReportMetric(float64(bytes)/1000, "kB")
			})
		}
	})
}

// BenchmarkLargestHospital gives the memory that the process has taken from the system, with
// the records, after a proof on four cores. That never falls, so run one model at a time.
func BenchmarkLargestHospital(b *testing.B) {
	eachModel(b, func(b *testing.B, classes int, p *circuit.Program) {
		f := benchFixture(b, panel()[0], classes, 250, p)
		for b.Loop() {
			c := must(f.set.Commit(b.Context(), f.Subject, 4))
			s, randomness := f.statement(f.count(c.Outcomes()), [32]byte{})
			must(Prove(b.Context(), s, c, randomness, 4))
		}
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.Sys>>20), "MiB")
	})
}
