package training_test

import (
	_ "embed"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
	"github.com/tallyboard/tallyboard/internal/ledger/training/trainingtest"
)

//go:embed testdata/twin.py
var twin []byte

func TestTrainingOnScikitLearnsData(t *testing.T) {
	lots := []uint64{3, 1, 4}
	for _, name := range []string{"cancer", "digits"} {
		d := trainingtest.Deal(t, name, 0)
		for model, pooled := range map[string]float64{linearModel(name): d.PooledLinear, "network": d.PooledNetwork} {
			t.Run(name+"/"+model, func(t *testing.T) {
				t.Parallel()
				plan := planFor(t, d, d.Job(model))
				weights, err := trainingtest.Clear(plan, lots, d.Training)
				if accuracy := d.Accuracy(plan, weights); err != nil || accuracy < pooled-0.02 {
					t.Errorf("the accuracy is %.3f (%v), and scikit-learn's %.3f", accuracy, err, pooled)
				}

				// Python is slow, so it gets three rounds at the smaller hospitals.
				// The steps are so long that the momentum restarts, and most records are clipped.
				short := d.Job(model)
				short.Rounds, short.LearningRate, short.Clip = 3, 20, 2
				plan = planFor(t, d, short)
				hospitals, widths := d.Training[4:], []int{plan.Layers[0].Inputs}
				for _, layer := range plan.Layers {
					widths = append(widths, layer.Outputs)
				}
				for _, ridge := range []uint32{500, 0} {
					plan.Spec.Calibrated, plan.Spec.RidgeMilli = ridge > 0, ridge
					job, _ := json.Marshal(map[string]any{"Spec": plan.Spec, "Classes": plan.Classes, "Widths": widths, "Lots": lots, "Hospitals": hospitals})
					path := filepath.Join(t.TempDir(), "job.json")
					if err := os.WriteFile(path, job, 0o600); err != nil {
						t.Fatal(err)
					}
					var want []int64
					sklearntest.Python(t, twin, &want, path)
					if got, _ := trainingtest.Clear(plan, lots, hospitals); !slices.Equal(got, want) {
						t.Errorf("the weights are not those of the twin:\n%v\n%v", got, want)
					}
				}
			})
		}
	}
}
