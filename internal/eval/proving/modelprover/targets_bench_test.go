package modelprover

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// BenchmarkTargets commits to and proves a network of 32, 64 and so many units on 50,000 records, with a stride of 250, on one core.
func BenchmarkTargets(b *testing.B) {
	const records, features, hidden = 50_000, 32, 64
	label := []*wire.Target{target.Numbered(2, 32)}
	for _, c := range []struct {
		name    string
		targets []*wire.Target
		outputs int
		last    string
	}{
		{"1 label", label, 1, "Sigmoid"},
		{"14 labels", slices.Repeat(label, 14), 14, "Sigmoid"},
		{"10 classes", []*wire.Target{target.Numbered(10, 0)}, 10, "Softmax"},
		{"10 classes against the rest", []*wire.Target{target.Numbered(10, 16)}, 10, "Softmax"},
		{"survival", []*wire.Target{{Event: "died", Grid: []float32{1, 2, 3, 4, 5, 6, 7, 8}, Bins: 16}}, 1, "Identity"},
	} {
		b.Run(c.name, func(b *testing.B) {
			random, graph := rand.New(rand.NewPCG(1, 2)), onnx.NewBuilder()
			layer := func(x string, inputs, units int) string {
				weights := make([]float32, inputs*units)
				for i := range weights {
					weights[i] = float32(random.NormFloat64() / 6)
				}
				return graph.Op("MatMul", []string{x, graph.Constant(onnx.NewTensor(weights, inputs, units))})
			}
			x := graph.Op("Relu", []string{layer(graph.Input("x", onnx.DataType_FLOAT, features), features, hidden)})
			graph.Output(graph.Op(c.last, []string{layer(x, hidden, c.outputs)}), onnx.DataType_FLOAT, c.outputs)
			spec := &wire.ChallengeSpec{
				Features: make([]string, features), Targets: c.targets, Inference: wire.Inference_INFERENCE_REQUIRED, MaxProofCost: form.MaxProofCost,
				Scales: slices.Repeat([]*wire.Scale{{Decimals: 3, Low: -8_000_000, High: 8_000_000}}, features),
			}
			m := must(admission.Admit(spec, graph.Model().Bytes(), nil)).Proved
			var values []int32
			var kinds []int
			for range records {
				for range features {
					values = append(values, int32(1000*random.NormFloat64()))
				}
				for _, table := range m.Layout.Tables {
					kinds = append(kinds, random.IntN(table.Rows))
				}
			}
			set := must(inferenceprover.Enrol(b.Context(), nil, form.Schema(spec), nil, values, kinds, [32]byte{}, 4))
			subject := inference.Subject{Enrolment: set.Enrolment(), Model: m.Circuit, Strides: inference.Strides{Front: 250, Rest: 250}}
			key, proof := group.NewTable(group.Generator()), []byte(nil)
			for b.Loop() {
				commitment := must(set.Commit(b.Context(), subject, 1))
				counts, randomness := must(m.Layout.CountOutcomes(kinds, commitment.Outcomes())), scalars.Random(m.ProvedCounts)
				statement := &inference.Statement{Subject: subject, Key: [32]byte(group.Generator().Bytes()), Ciphertexts: group.AppendCiphertexts(nil, group.Encrypt(key, counts, randomness))}
				proof = must(inferenceprover.Prove(b.Context(), statement, commitment, randomness, 1))
			}
			work := must(WorkOf(m, records, &wire.Sampling{Stride: 250, RareStride: 250}))
			b.ReportMetric(float64(len(proof)), "proof-bytes")
			b.ReportMetric(float64(m.Program.Bits), "bits")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(work.Total()), "time/estimate")
		})
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
