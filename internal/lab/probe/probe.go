// Package probe is what a hostile team can do to read patients' records from its scores, within its quota
// and with no cryptography broken. The demonstration and the tests run it against real nodes.
//
// A team chooses the bin into which each patient falls, and a score counts each bin by outcome.
// [GuessOutcomes] uses that against patients whose features the team knows, and [ReadRecords] against
// patients of whom it knows nothing. With exact counts both succeed in full. Noise is what stops them.
package probe

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// Patients is how many there are to attack, over [form.MinHospitals] hospitals.
	Patients = 560
	// An age is a number of months below ages, and no two patients share one. A measurement has measurementBits bits.
	ages, measurementBits = 1200, 9

	// bins is how many the challenge has. The first takes every patient that a model is not about.
	bins = counts.NoisyBins
)

// A Record is all that a hospital holds about one patient.
type Record struct {
	Age          int
	Measurements [2]int
	Outcome      int
}

// Population returns made-up patients. Each outcome is the toss of a fair coin, so no honest model can predict it.
func Population(seed uint64) (patients []Record) {
	random := rand.New(rand.NewPCG(seed, 0))
	for _, age := range random.Perm(ages)[:Patients] {
		patients = append(patients, Record{age, [2]int{random.IntN(1 << measurementBits), random.IntN(1 << measurementBits)}, random.IntN(2)})
	}
	return patients
}

// Challenge returns a challenge on these patients, whom the first hospitals share out.
func Challenge(name string, noise *challenge.Noise, patients []Record) local.Challenge {
	schema := records.Schema{Features: []string{"age_months", "pressure", "pulse"}, Targets: []*wire.Target{{Label: "outcome", Classes: []string{"survived", "died"}}}}
	file := &challenge.File{
		Name: name, Title: "Made-up patients, to attack", Features: schema.Features, Label: schema.Targets[0].Label, Classes: schema.Targets[0].Classes,
		Noise: noise, Bins: new(uint32(bins)), Lanes: new(uint32(0)), Inference: challenge.InferenceOff,
	}
	return local.Challenge{File: file, Records: func(hospital int, folder string) (string, error) {
		if hospital >= form.MinHospitals {
			return "", nil
		}
		set := &records.Set{Schema: schema}
		for i := hospital; i < len(patients); i += form.MinHospitals {
			p := patients[i]
			set.Features = append(set.Features, float32(p.Age), float32(p.Measurements[0]), float32(p.Measurements[1]))
			set.Labels, set.IDs = append(set.Labels, p.Outcome), append(set.IDs, fmt.Sprint(name, "-", i))
		}
		return name + ".csv", set.Save(filepath.Join(folder, name+".csv"))
	}}
}

// A Team submits to one challenge that [Challenge] made.
type Team struct {
	Client    *client.Client
	Key       *identity.Key
	Challenge string
}

// A histogram is a score's counts by outcome and bin, with any noise.
type histogram struct {
	counts [2][bins]float64
	sigma  float64
}

// records and excess are how many patients a bin holds, and how many more of them died than survived.
func (h *histogram) records(bin int) float64 { return h.counts[1][bin] + h.counts[0][bin] }
func (h *histogram) excess(bin int) float64  { return h.counts[1][bin] - h.counts[0][bin] }

// score submits the models all at once, and waits for their checked receipts.
func (t Team) score(ctx context.Context, models ...sorter) ([]histogram, error) {
	standard, err := binning.New(&wire.Target{Bins: bins}, nil)
	if err != nil {
		return nil, err
	}
	histograms := make([]histogram, len(models))
	work, ctx := errgroup.WithContext(ctx)
	for i, model := range models {
		work.Go(func() error {
			status, err := t.Client.Submit(ctx, t.Key, t.Challenge, model.file(standard.Risks), "a harmless tree")
			if err != nil {
				return err
			}
			receipt, err := t.Client.Wait(ctx, status.ID, nil)
			if err != nil {
				return err
			}
			s := receipt.Score
			histograms[i].sigma = s.Privacy.Sigma
			for outcome, row := range s.Histogram {
				for bin, count := range row {
					histograms[i].counts[outcome][bin] = float64(count)
					if s.Signed != nil {
						histograms[i].counts[outcome][bin] = float64(s.Signed.Histogram[outcome][bin])
					}
				}
			}
			return nil
		})
	}
	return histograms, work.Wait()
}
