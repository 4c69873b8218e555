package metrics

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// requirePointsCovered adds noise of many widths to a table whose records are all in its first bin. Near each limit, few draws still give a point.
func requirePointsCovered(t *testing.T, c Counts, truth float64, pointOf func(*Scored) *Interval) {
	t.Helper()
	r := rand.New(rand.NewPCG(1, 8))
	for sigma := 10.0; sigma < 150; sigma *= 1.05 {
		var shown, missed float64
		for range 300 {
			noisy := withNoise(r, c, sigma)
			noisy.Signed.Records = 0 // as in a subgroup
			if ends := pointOf(&Scored{Counts: noisy}); ends != nil {
				shown, missed = shown+1, missed+one(truth < ends[0] || truth > ends[1])
			}
		}
		if missed > 0.07*shown+3*root(0.07*shown)+1 {
			t.Errorf("with a sigma of %.0f, %v of the %v intervals that are shown miss %v", sigma, missed, shown, truth)
		}
	}
}

// F180
func TestACalibrationPointThatIsShownIsCovered(t *testing.T) {
	c := emptyCounts(target.Tables([]*wire.Target{target.Numbered(2, 2)})[0], binning.Between(0.5))
	for _, positives := range []uint64{20, 150, 500} {
		c.Histogram[0][0], c.Histogram[1][0] = 1000-positives, positives
		requirePointsCovered(t, c, float64(positives)/1000, func(s *Scored) *Interval {
			if points := s.Curves().Calibration; len(points) > 0 {
				return &points[0].Interval
			}
			return nil
		})
	}
}

func TestASurvivalPointThatIsShownIsCovered(t *testing.T) {
	c := emptyCounts(target.Tables([]*wire.Target{{Event: "died", Grid: []float32{1, 2}, Bins: 2}})[0], binning.Between(0.5))
	for _, events := range []uint64{40, 300, 1000} {
		c.Histogram[1][0], c.Histogram[4][0] = events, 2000-events
		requirePointsCovered(t, c, 1-float64(events)/2000, func(s *Scored) *Interval {
			if points := survivalCurve(s.values(), 0, 1).Points; len(points) > 0 {
				return &points[0].Interval
			}
			return nil
		})
	}
}

// F181: every truth is 13, and is counted as 10.
func TestAnObservedMeanAllowsForTheGrid(t *testing.T) {
	c := emptyCounts(target.Tables([]*wire.Target{{Grid: []float32{0, 10, 20}, Bins: 2}})[0], binning.Between(0.5))
	c.Histogram[1][1] = 1000
	if p := c.observedPoints()[0]; p.Interval != (Interval{5, 15}) {
		t.Errorf("got %+v", p)
	}
}
