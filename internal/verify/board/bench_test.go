package board

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A client that follows a board ranks it again for each new row, so this is what a row costs it at the end of a rush.
func BenchmarkRank(b *testing.B) {
	scores := make([]*score.Score, 4000)
	for i := range scores {
		scores[i] = &score.Score{Tally: uint64(i + 1)}
		scores[i].Metrics.Accuracy = new(rand.Float64())
		for h := range 40 {
			scores[i].Hospitals = append(scores[i].Hospitals, fmt.Sprint("hospital-", h))
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		Rank(scores, "accuracy")
	}
}
