package challenge

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Population is what an organiser expects of a challenge's test sets.
type Population struct {
	Records   uint64 `json:"records"` // over all hospitals
	Hospitals int    `json:"hospitals"`
	// Prevalence is the share of the records that are positive, or with more than two classes, of the rarest.
	// For the time to an event, it is the share that has the event. A number has none.
	Prevalence float64 `json:"prevalence"`
	// Truths has, by label, each number's values in the sample, in order. See [File.Truths].
	Truths map[string][]float64 `json:"-"`
	// Spread is the standard deviation of the teams' true figures. With 0 it is [usualSpread].
	Spread float64 `json:"-"`
}

// Forecast is the error that a challenge's noise will give its scores, and how well they will rank.
type Forecast struct {
	Population
	// Sigma is the standard deviation of the noise in each count: on the leaderboard, or with none in the final.
	Sigma float64 `json:"sigma"`
	// AllowedSigma is what one hospital could raise that to. Scores allow for it, and so do the errors here.
	AllowedSigma float64 `json:"allowed_sigma"`
	// Errors has the figure that the challenge ranks by first.
	Errors []ExpectedError `json:"errors"`
	// Board and Final are nil if the challenge has none.
	Board *Order `json:"board,omitempty"`
	Final *Order `json:"final,omitempty"`
	// TooNoisy means that one of those does not suit the records.
	TooNoisy bool `json:"too_noisy"`
	// Suited is for the caller to set, from [File.Propose].
	Suited *Proposal `json:"suited,omitempty"`

	teams uint32
}

// ExpectedError is one standard deviation of a figure, from each source. It is nil where noise would swamp the figure.
type ExpectedError struct {
	Metric string   `json:"metric"`
	Noise  *float64 `json:"noise"`
	// Sampling comes from having only so many records. Exact counts have it too.
	Sampling *float64 `json:"sampling"`
	// FinalNoise is for a final on as many records, if the challenge has one.
	FinalNoise *float64 `json:"final_noise,omitempty"`
}

var errTooManyToSeal = fmt.Errorf("a sealed final has at most %d million records, and so many rank well without one", tally.MaxCount/privacy.StudyUnit/1_000_000)

// NewForecast returns the forecast for a checked spec with noise.
func NewForecast(spec *wire.ChallengeSpec, p Population) (*Forecast, error) {
	switch {
	case p.Records == 0 || p.Records > 1<<36:
		return nil, errors.New("give the number of test records that you expect, over all hospitals")
	case !(p.Prevalence > 0 && p.Prevalence < 1):
		return nil, errors.New("give the prevalence as a share between 0 and 1, such as 0.05")
	case !(p.Spread >= 0 && p.Spread <= math.MaxFloat32):
		return nil, errors.New("give the spread as a standard deviation of the teams' true figures, such as 0.01")
	case p.Hospitals < int(spec.MinHospitals) || p.Hospitals > 1<<20:
		return nil, fmt.Errorf("a score takes at least %d hospitals; give how many you expect", spec.MinHospitals)
	case spec.SealedFinal && p.Records > tally.MaxCount/privacy.StudyUnit:
		return nil, errTooManyToSeal
	case spec.Noise.Study && p.Records > form.MostRecordsInAll(spec, p.Hospitals) && len(form.Layout(spec).Sums()) == 0:
		return nil, fmt.Errorf("a study has at most %d records; allow %d scores or more", form.MostRecordsInAll(spec, p.Hospitals), privacy.FewestScores)
	case p.Records > form.MostRecordsInAll(spec, p.Hospitals):
		return nil, fmt.Errorf("its losses can be summed over at most %d records; put expected_records = %d in the file, or give them fewer steps", form.MostRecordsInAll(spec, p.Hospitals), p.Records)
	}
	first, err := typicalIn(spec, spec.NoBoard, p)
	if err != nil {
		return nil, err
	}
	final := first
	if form.HasFinal(spec) && !spec.NoBoard {
		final, err = typicalIn(spec, true, p)
		if err != nil {
			return nil, err
		}
	}
	f := &Forecast{Population: p, teams: spec.Noise.Teams, Sigma: first.width.Sigma(p.Hospitals), AllowedSigma: metrics.Method{}.AllowedSigma(first.width, p.Hospitals)}
	exact := first.exact.Overall()
	for _, name := range forecastMetrics(spec) {
		e := ExpectedError{Metric: name, Noise: first.allowed.NoiseError(name)}
		if interval, ok := exact.Intervals[name]; ok {
			e.Sampling = new(interval.Deviation())
		}
		if form.HasFinal(spec) {
			e.FinalNoise = final.allowed.NoiseError(name)
		}
		f.Errors = append(f.Errors, e)
	}
	if !spec.NoBoard {
		f.Board = first.order(spec, p.Spread, false)
		f.TooNoisy = !f.Board.Suits
	}
	if form.HasFinal(spec) {
		f.Final = final.order(spec, p.Spread, spec.SealedFinal)
		f.TooNoisy = f.TooNoisy || !f.Final.Suits
	}
	return f, nil
}

func forecastMetrics(spec *wire.ChallengeSpec) []string {
	names := []string{spec.RankBy}
	for _, name := range []string{"auroc", "accuracy", "balanced_accuracy", "sensitivity", "c_index", "clipped_mae", "clipped_rmse", "dice", "surface_dice", "hd95"} {
		if metrics.Find(name).Applies(target.Tables(spec.Targets)...) && name != spec.RankBy {
			names = append(names, name)
		}
	}
	return names
}

// Caution says, for whoever is about to admit a challenge, what its choices about noise and proofs mean.
// Its forecast is for the records that are expected. With 0 it says that their number is not known, and gives two sizes.
func Caution(spec *wire.ChallengeSpec, p Population) string {
	noise := noiseCaution(spec, p)
	if spec.Inference == wire.Inference_INFERENCE_REQUIRED {
		return noise
	}
	return noise + " It admits models with no proof of inference, whose scores rest on the hospitals' word. Only hospitals that set allow_unproved_models will join."
}

func noiseCaution(spec *wire.ChallengeSpec, p Population) string {
	if spec.Noise == nil {
		return fmt.Sprintf("warning: %s publishes exact counts, from which a team can read patients' outcomes and whole records. "+
			"Only hospitals that set allow_exact_counts will join.", spec.Name)
	}
	caution := fmt.Sprintf("%s has noise, with an epsilon of %g for %d scores.", spec.Name, noiseOf(spec).Epsilon, form.PromisedScores(spec.Noise))
	sizes := []uint64{p.Records}
	if p.Records == 0 {
		caution, sizes = caution+" It does not say how many records it expects, so ask its organiser.", []uint64{UsualRecords / 20, UsualRecords}
	}
	p.Hospitals = max(cmp.Or(p.Hospitals, UsualHospitals), int(spec.MinHospitals))
	for _, p.Records = range sizes {
		f, err := NewForecast(spec, p)
		if err != nil {
			continue
		}
		effect := "swamps"
		if deviation := f.Errors[0].Noise; deviation != nil {
			effect = fmt.Sprintf("is an error of about %.2g in", *deviation)
		}
		caution += fmt.Sprintf(" On %d records with a prevalence of %.3g, that %s %s.", p.Records, p.Prevalence, effect, spec.RankBy)
		if f.TooNoisy {
			caution += " That is too much to rank models well."
		}
	}
	return caution + ` It cannot be changed later: "tallyboard challenge check" gives the error for the records that you expect.`
}

// UsualHospitals is assumed where an organiser does not say how many there will be.
const UsualHospitals = 20
