package synth

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	challengefile "github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/floor"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Where inference is proved, features have this range and so many decimals. Their noise is 1.
const featureLimit, featureDecimals = 32, 3

// epsilon is the privacy budget of a challenge with noise.
const epsilon = 8

// distantClose is the close of a challenge with a final. It is fixed, since every machine of a run must make the same terms.
var distantClose = time.Date(2100, time.January, 1, 0, 0, 0, 0, time.UTC)

// Challenge returns a challenge's file, with no organiser.
func (w *World) Challenge(challenge int) (*challengefile.File, error) {
	c, schema := w.plan.Challenges[challenge], w.Schema(challenge)
	layout, err := counts.Fit(c.Classes, c.Ciphertexts, c.Noise)
	if err != nil {
		return nil, err
	}
	file := &challengefile.File{
		Name:          c.Name,
		Title:         "Synthetic " + c.Name,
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
		file.Noise.Withdrawals = uint32(c.Withdrawals)
		w.divideBudget(challenge, file.Noise)
	}
	if c.Patience > 0 {
		file.Patience = c.Patience.Duration().String()
	}
	if c.Final {
		file.Closes = &challengefile.Time{Time: distantClose}
	}
	if c.Loss != "" {
		file.Loss = &challengefile.Loss{Rule: string(c.Loss), Steps: clear.LossSteps, Parts: clear.LossParts}
	}
	switch c.Loss {
	case workload.LogLoss:
		file.Loss.Clip, file.Loss.Weights = clear.LossClip, clear.LossWeights
	case workload.Cost:
		file.Loss.Costs = clear.LossCosts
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

// convert is [prepare.Convert] on a challenge's terms, with room for any model.
func (w *World) convert(challenge int, model []byte) (*prepare.Model, error) {
	file, err := w.Challenge(challenge)
	if err != nil {
		return nil, err
	}
	file.OrganiserKey, file.MaxModelBytes, file.MaxModelCost = strings.Repeat("00", 32), form.UsualModelBytes, math.MaxInt64
	spec, err := file.Spec()
	if err != nil {
		return nil, err
	}
	if isPadded(model) {
		spec.Inference = wire.Inference_INFERENCE_OFF // it is there to travel as a large file, which its integer model would not
	}
	return prepare.Convert(spec, model)
}

// Submission returns the file that a team would send for its model, and the bins that it would fit on the
// challenge's public sample. They are nil if the challenge has no histogram.
func (w *World) Submission(challenge int, model []byte) ([]byte, *wire.Bins, error) {
	m, err := w.convert(challenge, model)
	switch {
	case err != nil:
		return nil, nil, err
	case m.Spec.Targets[0].Bins == 0:
		return m.File, nil, nil
	}
	bins, err := m.FitOn(w.PublicSample(challenge), nil, func(set *records.Set) ([]float32, error) { return risksOf(model, set) })
	return m.File, bins, err
}

// risksOf returns each record's risk, or with more than two classes its risk of each.
func risksOf(model []byte, set *records.Set) ([]float32, error) {
	byClass, err := clear.Risks(model, set)
	if err != nil {
		return nil, err
	}
	if len(byClass) == 2 {
		byClass = byClass[1:]
	}
	var risks []float32
	for record := range byClass[0] {
		for _, own := range byClass {
			risks = append(risks, own[record])
		}
	}
	return risks, nil
}

// Unfitted is [World.Submission] for a team that waives its bins.
func (w *World) Unfitted(challenge int, model []byte) ([]byte, *wire.Bins, error) {
	m, err := w.convert(challenge, model)
	if err != nil {
		return nil, nil, err
	}
	bins, err := m.Complete(binning.Waived())
	return m.File, bins, err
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
	job.Decimals = slices.Repeat([]int{featureDecimals}, c.Features)
	job.Integer = func(model []byte) (*intmodel.Model, error) { return w.stepModel(challenge, model, bins) }
	return job, nil
}

// stepModel returns a model's integer model in some bins, or nil if it is not proved.
func (w *World) stepModel(challenge int, model []byte, bins *wire.Bins) (*intmodel.Model, error) {
	m, err := w.convert(challenge, model)
	if err == nil && bins == nil {
		bins, err = m.Complete(binning.Waived())
	}
	if err != nil || m.Integer == nil {
		return nil, err
	}
	layout, err := form.LayoutWith(m.Spec, bins)
	if err != nil {
		return nil, err
	}
	stepped, err := m.Integer.In(layout.Tables, layout.Binning)
	if err != nil {
		return nil, err
	}
	return stepped.Integer, nil
}
