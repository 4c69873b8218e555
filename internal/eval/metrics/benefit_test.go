package metrics

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// Noise can make the false alarms negative, and the odds of a high threshold then turn them into a great benefit.
func TestNoiseGivesNoBenefitBeyondThePatientsFound(t *testing.T) {
	bins := &binning.Bins{Edges: []float32{0.5, 0.7, 0.999}, Risks: []float32{0.2, 0.6, 0.8, 1}, Threshold: 0.5, Negative: 1}
	n := Noisy{Sigma: 7, Matrix: [][]int64{{3000, -15}, {500, 600}}, Histogram: [][]int64{{3000, 5, -10, -10}, {500, 300, 290, 10}}}
	points := n.curves(bins, Method{}).NetBenefit
	if len(points) != 3 {
		t.Fatalf("the curve should lack only its last point: %+v", points)
	}
	for i, found := range []float64{1100, 600, 300} {
		if points[i].Model > found/4085 {
			t.Errorf("%+v is more than finding %g of 4,085 patients is worth", points[i], found)
		}
	}
}
