package training_test

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/ledger/training/trainingtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This measures accuracy, and is off because it is slow. Run make test-training after a change to the step or the noise. The gain was not measured.
// See journal/2027-01-04-training.md.
var study = flag.Bool("study", false, "print the tables of journal/2027-01-08-calibrated-training.md")

func planFor(t *testing.T, d *trainingtest.Data, f *jobfile.File) *training.Plan {
	challenge := &wire.ChallengeSpec{Name: d.Name, Features: d.Schema.Features, Targets: []*wire.Target{{Classes: d.Schema.Targets[0].Classes}}, MinHospitals: 5}
	plan, err := f.Plan(challenge)
	if err != nil {
		t.Error(err)
	}
	return plan
}

func linearModel(name string) string {
	if name == "cancer" {
		return "logistic"
	}
	return "softmax"
}

// deals is one data set, split and dealt in several ways.
type deals []*trainingtest.Data

// mean returns a figure as a percentage, over all the deals.
func (all deals) mean(figure func(d *trainingtest.Data, seed int) float64) (mean float64) {
	figures := make([]float64, len(all))
	var work sync.WaitGroup
	for seed, d := range all {
		work.Go(func() { figures[seed] = figure(d, seed) })
	}
	work.Wait()
	for _, f := range figures {
		mean += 100 * f / float64(len(all))
	}
	return mean
}

func (all deals) joint(t *testing.T, model string, change func(*jobfile.File)) float64 {
	return all.mean(func(d *trainingtest.Data, seed int) float64 {
		f := d.Job(model)
		change(f)
		plan := planFor(t, d, f)
		weights, _ := trainingtest.Clear(plan, []uint64{uint64(seed)}, d.Training)
		return d.Accuracy(plan, weights)
	})
}

func TestStudy(t *testing.T) {
	if !*study {
		t.Skip("run with -study")
	}
	var pooled, noisy, settings string
	for _, name := range []string{"cancer", "digits", "synthetic"} {
		var all deals
		for seed := range 5 {
			all = append(all, trainingtest.Deal(t, name, seed))
		}
		pooled += fmt.Sprintf("| %s |", name)
		for _, figure := range []float64{
			all.joint(t, linearModel(name), func(*jobfile.File) {}),
			all.mean(func(d *trainingtest.Data, _ int) float64 { return d.PooledLinear }),
			all.joint(t, "network", func(*jobfile.File) {}),
			all.mean(func(d *trainingtest.Data, _ int) float64 { return d.PooledNetwork }),
			all.mean(func(d *trainingtest.Data, _ int) float64 { return slices.Min(d.Alone) }),
			all.mean(func(d *trainingtest.Data, _ int) float64 {
				return slices.Sorted(slices.Values(d.Alone))[len(d.Alone)/2]
			}),
			all.mean(func(d *trainingtest.Data, _ int) float64 { return slices.Max(d.Alone) }),
		} {
			pooled += fmt.Sprintf(" %.1f |", figure)
		}
		pooled += "\n"
		for _, model := range []string{linearModel(name), "network"} {
			noisy += fmt.Sprintf("| %s, %s |", name, model)
			for _, epsilon := range []float64{0.25, 0.5, 1, 2, 4, 8} {
				noisy += fmt.Sprintf(" %.1f |", all.joint(t, model, func(f *jobfile.File) { f.ExactSums, f.Epsilon, f.Delta = false, epsilon, 1e-6 }))
			}
			noisy += "\n"
			settings += fmt.Sprintf("| %s, %s |", name, model)
			for _, s := range []struct{ rate, momentum, clip float64 }{{2, 0, 2}, {1, 0.8, 1}, {2, 0.8, 2}, {2, 0.9, 2}, {1, 0.8, 8}} {
				settings += fmt.Sprintf(" %.1f |", all.joint(t, model, func(f *jobfile.File) { f.LearningRate, f.Momentum, f.Clip = s.rate, &s.momentum, s.clip }))
			}
			settings += "\n"
		}
	}
	fmt.Printf("joint linear, pooled linear, joint network, pooled network, alone: worst, median, best\n%s\n", pooled)
	fmt.Printf("epsilon 0.25, 0.5, 1, 2, 4, 8\n%s\n", noisy)
	fmt.Printf("learning_rate/momentum/clip 2/0/2, 1/0.8/1, 2/0.8/2, 2/0.9/2, 1/0.8/8\n%s", settings)
}
