package synth

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	challengefile "github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/floor"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Where inference is proved, features have this range and so many decimals. Their noise is 1.
const featureLimit, featureDecimals = 32, 3

// epsilon is the privacy budget of a challenge with noise.
const epsilon = 8

// Challenge returns a challenge's file, with no organiser.
func (w *World) Challenge(challenge int) (*challengefile.File, error) {
	c, schema := w.plan.Challenges[challenge], w.Schema(challenge)
	layout, err := counts.Fit(c.Classes, c.Ciphertexts, c.Noise)
	if err != nil {
		return nil, err
	}
	file := &challengefile.File{
		Name:          c.Name,
		Title:         "Synthetic records",
		Features:      schema.Features,
		Label:         schema.Targets[0].Label,
		Classes:       schema.Targets[0].Classes,
		MinHospitals:  uint32(c.MinHospitals),
		Bins:          new(layout.Tables[0].Bins),
		Lanes:         new(uint32(layout.Lanes)),
		Inference:     challengefile.InferenceOff,
		Noise:         challengefile.NoNoise(),
		SameRecordsAs: c.SameRecordsAs,
	}
	if c.ClassBins > 0 {
		file.Bins, file.Lanes = new(uint32(c.ClassBins)), new(uint32(c.Ciphertexts-c.FewestCiphertexts()))
	}
	if c.Noise {
		// The history checker has a team of its own.
		file.Noise = &challengefile.Noise{Epsilon: epsilon, Teams: uint32(w.plan.Teams.Count) + 1, ScoresPerTeam: challengefile.DefaultScoresPerTeam}
		w.divideBudget(challenge, file.Noise)
	}
	if c.ProveInference {
		file.Inference = challengefile.InferenceProvable
		file.ProofSample = new(challengefile.ProofSample(c.Sample))
		file.DefaultScale = &challengefile.Scale{Min: -featureLimit, Max: featureLimit, Decimals: new(featureDecimals)}
	}
	return file, nil
}

// divideBudget gives each of the challenges on the same records an equal part of their one budget.
func (w *World) divideBudget(challenge int, noise *challengefile.Noise) {
	sharers := 0
	for i := range w.plan.Challenges {
		if w.plan.FirstOn(i) == w.plan.FirstOn(challenge) {
			sharers++
		}
	}
	if perMille := 1000 / sharers; w.plan.FirstOn(challenge) == challenge {
		noise.Leaves = float64(perMille*(sharers-1)) / 1000
	} else {
		noise.Takes = float64(perMille) / 1000
	}
}

// Bins returns the bins of risk that a team would choose for its model, from the challenge's public
// sample. They are nil if the challenge has no histogram.
func (w *World) Bins(challenge int, model []byte) (*wire.Bins, error) {
	file, err := w.Challenge(challenge)
	if err != nil || *file.Bins == 0 {
		return nil, err
	}
	byClass, err := clear.Risks(model, w.PublicSample(challenge))
	if err != nil {
		return nil, err
	}
	if len(byClass) == 2 {
		byClass = byClass[1:]
	}
	all := new(wire.Bins)
	for _, risks := range byClass {
		bins := binning.Choose(&wire.Target{Bins: *file.Bins}, !file.Noise.Off, risks)
		for _, bin := range bins.Tied {
			all.Tied = append(all.Tied, uint32(len(all.Risks))+bin)
		}
		all.Edges, all.Risks = append(all.Edges, bins.Edges...), append(all.Risks, bins.Risks...)
	}
	return all, nil
}

// Job returns the job of scoring a model in the clear, on a challenge's terms and in these bins, or
// the placeholders. The caller adds the records.
func (w *World) Job(challenge int, model func() []byte, bins *wire.Bins) (clear.Job, error) {
	c := w.plan.Challenges[challenge]
	job := clear.Job{Model: model, Bins: clear.Bins(c.Classes, c.Ciphertexts, c.Noise), Edges: bins.GetEdges(), ClassBins: c.ClassBins, Noise: c.Noise}
	job.Others = func(_ []byte, integer *intmodel.Model, sets []*records.Set) time.Duration {
		return floor.Time(integer, featureDecimals, sets)
	}
	if !c.ProveInference {
		return job, nil
	}
	file, err := w.Challenge(challenge)
	if err != nil {
		return job, err
	}
	file.OrganiserKey, file.MaxModelBytes, file.MaxModelCost = strings.Repeat("00", 32), ledger.MaxModelBytes, math.MaxInt64
	spec, err := file.Spec()
	job.Decimals = slices.Repeat([]int{featureDecimals}, c.Features)
	job.Integer = func(model []byte) (*intmodel.Model, error) {
		admission, err := proving.Admit(spec, model, bins)
		if err != nil || admission.Proved == nil {
			return nil, err
		}
		return admission.Proved.Integer, nil
	}
	return job, err
}
