package challenge_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

func TestTheForecastWarnsWhenNoiseSwampsThePositiveClass(t *testing.T) {
	if bugtest.StillOpen(t, "W1") {
		return
	}
	file := challenge.File{
		Name: "rare", OrganiserKey: "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29",
		Features: []string{"x"}, Label: "died", Classes: []string{"no", "yes"}, RankBy: "balanced_accuracy",
		Noise: &challenge.Noise{Epsilon: 8, Teams: 3, ScoresPerTeam: 12},
	}
	spec, err := file.Spec()
	if err != nil {
		t.Fatal(err)
	}
	// A rarer outcome can only be worse.
	for _, prevalence := range []float64{0.1, 0.0136} {
		f, err := challenge.NewForecast(spec, challenge.Population{Records: 2719, Hospitals: 5, Prevalence: prevalence})
		if err != nil {
			t.Fatal(err)
		}
		if !f.TooNoisy {
			t.Errorf("at a prevalence of %v there is no warning, and the error is given as %.4f", prevalence, *f.Errors[0].Noise)
		}
	}
}
