package metrics

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestMovingBinsOntoTheGridFlattersNoErrorInAChallengeOfVersion1(t *testing.T) {
	if bugtest.StillOpen(t, "W600") {
		return
	}
	number := &wire.Target{Bins: 2, Grid: []float32{0, 1, 2, 3, 4}, Clipped: true}
	errorsOf := func(values ...float32) (published, real float64) {
		r, c := rand.New(rand.NewPCG(1, 2)), emptyCounts(target.Tables([]*wire.Target{number})[0], &wire.Bins{Edges: []float32{2}, Risks: values})
		for range 10_000 {
			truth := 0.6 + 2.8*r.Float64()
			bin := int(one(truth > 2))
			c.Histogram[int(math.Round(truth))][bin]++
			real += math.Abs(float64(values[bin])-truth) / 10_000
		}
		return *new(must(c.Metrics())).Named("clipped_mae"), real
	}
	best, reallyBest := errorsOf(1.3, 2.7)
	moved, reallyMoved := errorsOf(1, 3)
	if moved < best && reallyMoved > reallyBest {
		t.Errorf("the real error rose from %.3f to %.3f, and the published one fell from %.3f to %.3f", reallyBest, reallyMoved, best, moved)
	}
}
