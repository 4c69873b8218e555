package readout

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
)

// A processor is slow over denormal numbers, and a model can choose which records have scores that far apart.
func TestReadingScoresMakesNoDenormalNumber(t *testing.T) {
	for _, head := range []model.Head{{Classes: 2}, {Classes: 3, AgainstRest: true}} {
		o := model.Outputs{Scores: "scores", Width: head.Classes, Heads: []model.Head{head}}
		for gap := 0.0; gap < 800; gap += 0.5 {
			predictions := make([]Prediction, len(o.Tables()))
			if err := Predict(o, predictions, nil, []float64{3, 3 - gap, 3}[:o.Width]); err != nil {
				t.Fatal(err)
			}
			for _, p := range predictions {
				if p.Risk != 0 && p.Risk < 0x1p-1022 {
					t.Fatalf("%d classes with scores %v apart give the risk %v", head.Classes, gap, p.Risk)
				}
			}
		}
	}
}

func TestASteadyExponentialKeepsEveryRiskThatIsCounted(t *testing.T) {
	for _, x := range []float64{math.Inf(-1), -1e300, -720, -201, -103, -87, -1, 0, 1, 88, 103, 201, 720, math.Inf(1)} {
		if got, want := float32(1/(1+steadyExp(x))), float32(1/(1+math.Exp(x))); got != want || float32(steadyExp(x)) != float32(math.Exp(x)) {
			t.Errorf("at %v the risk is %v, and should be %v", x, got, want)
		}
	}
	if !math.IsNaN(steadyExp(math.NaN())) {
		t.Error("NaN became a number")
	}
}
