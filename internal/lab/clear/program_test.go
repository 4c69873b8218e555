package clear

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

func TestIntegerModelsOfEveryKindGiveTheHospitalsOutcomes(t *testing.T) {
	features := []intmodel.Range{{Min: -4, Max: 4}, {Min: 0, Max: 9}}
	rapid.Check(t, func(t *rapid.T) {
		m := intmodeltest.Draw(t, features, rapid.Int64Range(-3, 3), 3, 3)
		p, hospital := newProgram(m), m.Evaluator()
		for lane := range lanes {
			record := intmodeltest.DrawRecord(t, features)
			p.values[0][lane], p.values[1][lane] = int64(record[0]), int64(record[1])
			p.run()
			class, bin := p.judge(0, lane)
			if want := hospital.Outcome(record); class != m.Heads[0].Class(want) || (len(m.Heads[0].Cuts) > 0 && bin != want) {
				t.Fatalf("%v has class %d and bin %d, and the outcome %d at a hospital", record, class, bin, want)
			}
		}
	})
}

func BenchmarkProgram(b *testing.B) {
	rng, features := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]intmodel.Range{{Min: -32000, Max: 32000}}, 32)
	for name, m := range map[string]*intmodel.Model{
		"linear": intmodeltest.Network(rng, features, 10), "32-64-10": intmodeltest.Network(rng, features, 10, 64),
		"100 trees": intmodeltest.Forest(rng, features, 10, 100, 6),
	} {
		b.Run(name, func(b *testing.B) {
			p := newProgram(m)
			for b.Loop() {
				for f := range features {
					for lane := range lanes {
						p.values[f][lane] = int64(int16(rng.Uint32())) / 2
					}
				}
				p.run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*lanes), "ns/record")
		})
	}
}
