package training_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/ledger/training/trainingtest"
)

// calibrationSlope regresses the test records' labels on the model's logits, by Newton's method. Below 1, the risks are too sure.
func calibrationSlope(plan *training.Plan, weights []int64, test training.Records) float64 {
	var logits []float64
	for record := range slices.Chunk(test.Features, plan.Layers[0].Inputs) {
		logits = append(logits, float64(plan.Logits(weights, record)[1])/training.One)
	}
	var intercept, slope float64
	for range 20 {
		var g0, g1, h00, h01, h11 float64
		for i, z := range logits {
			p := 1 / (1 + math.Exp(-intercept-slope*z))
			miss, variance := float64(test.Labels[i])-p, p*(1-p)
			g0, g1, h00, h01, h11 = g0+miss, g1+miss*z, h00+variance, h01+variance*z, h11+variance*z*z
		}
		determinant := h00*h11 - h01*h01
		intercept, slope = intercept+(h11*g0-h01*g1)/determinant, slope+(h00*g1-h01*g0)/determinant
	}
	return slope
}

func TestDefaultJobsAreCalibratedOnRealTables(t *testing.T) {
	for _, name := range []string{"support2", "Framingham", "rott2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// One split's slope has a standard error of up to 0.08.
			all := deals{trainingtest.Deal(t, name, 0), trainingtest.Deal(t, name, 1), trainingtest.Deal(t, name, 2)}
			for _, c := range []struct{ model, method string }{{"logistic", ""}, {"network", ""}, {"logistic", "plain"}} {
				slope := all.mean(func(d *trainingtest.Data, seed int) float64 {
					f := d.Job(c.model)
					f.Method = c.method
					plan := planFor(t, d, f)
					weights, err := trainingtest.Clear(plan, []uint64{uint64(seed)}, d.Training)
					if err != nil {
						t.Error(err)
					}
					return calibrationSlope(plan, weights, d.Test)
				}) / 100
				t.Logf("%v: %.2f", c, slope)
				if calibrated := slope >= 0.9 && slope <= 1.1; calibrated != (c.method == "") {
					t.Errorf("%v has the calibration slope %.2f", c, slope)
				}
			}
		})
	}
}
