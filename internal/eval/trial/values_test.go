package trial

import (
	"cmp"
	"math/rand/v2"
	"testing"
)

func TestTheExactCIndexCountsEveryComparablePair(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for records := range 100 {
		times, rows, risks := make([]float32, records), make([]int, records), make([]float32, records)
		for i := range times {
			times[i], rows[i], risks[i] = float32(random.IntN(8)), random.IntN(6), float32(random.IntN(5))
		}
		var right, pairs float64
		for i := range times {
			for j := range times {
				if rows[i]%2 == 1 && (times[j] > times[i] || (times[j] == times[i] && rows[j]%2 == 0)) {
					right, pairs = right+float64(1+cmp.Compare(risks[i], risks[j]))/2, pairs+1
				}
			}
		}
		got, defined := exactConcordance(times, rows, risks)["c_index"]
		if defined != (pairs > 0) || (defined && got != right/pairs) {
			t.Fatalf("on %d records it is %v, and pair by pair %v", records, got, right/pairs)
		}
	}
}
