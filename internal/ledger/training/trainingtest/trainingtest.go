// Package trainingtest gives tests scikit-learn's data sets, dealt to ten hospitals, and trains on
// them in the clear. It needs the Python environment that `make venv` builds.
package trainingtest

import (
	"crypto/rand"
	_ "embed"
	"strconv"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
)

//go:embed deal.py
var script []byte

// Hidden is the width of the network behind [Data.PooledNetwork].
const Hidden = 16

// Data is a data set as hospitals hold it. The files last as long as the test.
type Data struct {
	Name                     string
	Schema                   records.Schema
	TrainingFiles, TestFiles []string // by hospital
	PublicFile               string
	Training                 []training.Records `json:"-"`
	Test                     training.Records   `json:"-"` // of all hospitals

	// scikit-learn's accuracy on Test: from all the training records, and with a linear model from each hospital's.
	PooledLinear, PooledNetwork float64
	Alone                       []float64
}

// Deal returns "cancer", "digits", "synthetic", which has 60,000 records, or SurvSet's "support2", "Framingham" or "rott2".
func Deal(t testing.TB, name string, seed int) *Data {
	t.Helper()
	d := &Data{Name: name}
	sklearntest.Python(t, script, d, name, strconv.Itoa(seed), t.TempDir())
	load := func(path string) *records.Set {
		set, err := records.Load(path, d.Schema)
		if err != nil {
			t.Fatal(err)
		}
		return set
	}
	for h := range d.TrainingFiles {
		own, test := load(d.TrainingFiles[h]), load(d.TestFiles[h])
		d.Training = append(d.Training, training.Records{Features: own.Features, Labels: own.Labels})
		d.Test.Features, d.Test.Labels = append(d.Test.Features, test.Features...), append(d.Test.Labels, test.Labels...)
	}
	return d
}

// Job returns a job without noise on the data, with the default settings.
func (d *Data) Job(model string) *jobfile.File {
	f := &jobfile.File{Challenge: d.Name, Model: model, ExactSums: true, ScaleLike: d.PublicFile}
	if model == "network" {
		f.Hidden = Hidden
	}
	if d.Name == "digits" { // pixels share a range, and the sample is too small for those at the edge
		f.ScaleLike, f.Scaling = "", map[string][2]float32{jobfile.Others: {5, 6}}
	}
	return f
}

// Accuracy returns the share of the test records that the weights get right.
func (d *Data) Accuracy(plan *training.Plan, weights []int64) float64 {
	right := 0
	for i, class := range plan.Predict(weights, d.Test.Features) {
		if class == d.Test.Labels[i] {
			right++
		}
	}
	return float64(right) / float64(len(d.Test.Labels))
}

// Clear runs a whole job with no encryption, given the sum of round 0, and returns the weights.
// If they diverge, it returns the last good ones with the error. Any noise is fresh.
func Clear(plan *training.Plan, lots []uint64, hospitals []training.Records) ([]int64, error) {
	state, _ := plan.Advance(training.State{}, 0, lots, nil)
	for round := uint32(1); round <= plan.Spec.Rounds; round++ {
		sum, cohort := make([]uint64, plan.Parameters), []uint64(nil)
		for _, own := range hospitals {
			var secret [32]byte
			rand.Read(secret[:])
			for i, count := range plan.Counts(round, state.Weights, own, secret) {
				sum[i%len(sum)] += count // honest noise is symmetric, so it needs no coin
			}
			cohort = append(cohort, uint64(len(own.Labels)))
		}
		next, err := plan.Advance(state, round, sum, cohort)
		if err != nil {
			return state.Weights, err
		}
		state = next
	}
	return state.Weights, nil
}
