package quantize

import "github.com/tallyboard/tallyboard/internal/crypto/intmodel"

const probeCount = 32

// depth returns the most hidden layers on the way to a score.
func (r *rounder) depth() (depth int) {
	for _, u := range r.order {
		depth = max(depth, r.units[u].depth)
	}
	return depth
}

// clearsCaps reports whether every capped ReLU stays under its cap on some records from all over the scales.
// Those lie further out than real ones.
func (r *rounder) clearsCaps() bool {
	clears := true
	r.integer.Evaluator().Values(probeRecords(r.integer.Features), func(_ int, values []int64) {
		for at, u := range r.order {
			if p := &r.placed[u]; p.cap > 0 && values[at] >= p.cap {
				clears = false
			}
		}
	})
	return clears
}

// probeRecords returns records that are drawn evenly from the scales. In the second half, neighbouring features
// share a draw, as the pixels of an image tend to.
func probeRecords(ranges []intmodel.Range) (features []int32) {
	var state uint64
	for record := range probeCount {
		run := 1 << (max(record-probeCount/2, 0) % 8)
		for f, r := range ranges {
			if f%run == 0 {
				state = state*6364136223846793005 + 1442695040888963407 // Knuth's MMIX generator
			}
			features = append(features, int32(int64(r.Min)+int64(state>>32)*(int64(r.Max)-int64(r.Min)+1)>>32))
		}
	}
	return features
}
