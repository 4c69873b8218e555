package inference

import (
	"errors"
	"flag"
	"slices"
	"testing"
)

var (
	benchRecords = flag.Int("records", 50_000, "records in the benchmarks")
	benchWorkers = flag.Int("workers", 1, "cores for the benchmarks' prover")
)

// eachKind runs a benchmark on reports of 200 ciphertexts. Each starts with a proof
// made, so that the generators, which a process derives once, are not timed.
func eachKind(b *testing.B, run func(b *testing.B, h *hospital, proof []byte)) {
	for _, kind := range []struct {
		name string
		shape
	}{
		{"logistic", shape{features: 32, classes: 2, bins: 64}},
		{"linear10", shape{features: 32, classes: 10}},
		{"mlp", shape{features: 32, classes: 10, hidden: 64}},
		{"trees", shape{features: 32, classes: 2, bins: 64, trees: 50, depth: 6}},
		{"enrolment", shape{features: 32, classes: 2, bins: 2}},
	} {
		b.Run(kind.name, func(b *testing.B) {
			h := newHospital(b, kind.shape, 1, *benchRecords, 200)
			if kind.name == "enrolment" {
				h = h.enrolment()
			}
			proof := h.prove(b, 4)
			run(b, h, proof)
			b.ReportMetric(float64(len(proof)), "bytes")
		})
	}
}

func BenchmarkInferenceProve(b *testing.B) {
	eachKind(b, func(b *testing.B, h *hospital, _ []byte) {
		for b.Loop() {
			h.prove(b, *benchWorkers)
		}
	})
}

// BenchmarkInferenceVerify reports the time for each proof in a batch of 40. The
// verifier does not notice that they are copies, and does all the work for each.
func BenchmarkInferenceVerify(b *testing.B) { benchmarkVerify(b, 40) }

func BenchmarkInferenceVerifyAlone(b *testing.B) { benchmarkVerify(b, 1) }

func benchmarkVerify(b *testing.B, batch int) {
	eachKind(b, func(b *testing.B, h *hospital, proof []byte) {
		items := slices.Repeat([]Item{{h.Statement, proof}}, batch)
		for b.Loop() {
			if err := errors.Join(VerifyBatch(items)...); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batch), "ns/op")
	})
}

func BenchmarkInferenceCommit(b *testing.B) {
	h := newHospital(b, shape{features: 32, classes: 2, bins: 2}, 1, *benchRecords, 0)
	for b.Loop() {
		if _, err := Commit(b.Context(), h.Schema, nil, h.set.features, h.set.rows, [32]byte{}, *benchWorkers); err != nil {
			b.Fatal(err)
		}
	}
}
