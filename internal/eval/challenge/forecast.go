package challenge

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// TolerableError is the most that noise should add to the figure that a board ranks by.
	TolerableError = 0.01
	// tolerableShare is the same for a figure in a unit, such as days, as a share of the figure, and for the Brier score as a share of its baseline.
	tolerableShare = 0.02
)

// Population is what an organiser expects of a challenge's test sets.
type Population struct {
	Records   uint64 `json:"records"` // over all hospitals
	Hospitals int    `json:"hospitals"`
	// Prevalence is the share of the records that are positive, or with more than two classes, of the rarest.
	// For the time to an event, it is the share that has the event. A number has none.
	Prevalence float64 `json:"prevalence"`
}

// Forecast is the error that a challenge's noise will give its scores.
type Forecast struct {
	Population
	// Sigma is the standard deviation of the noise in each count.
	Sigma float64 `json:"sigma"`
	// AllowedSigma is what one hospital could raise that to. Scores allow for it, and so do the errors here.
	AllowedSigma float64 `json:"allowed_sigma"`
	// Errors has the figure that the challenge ranks by first.
	Errors []ExpectedError `json:"errors"`
	// TooNoisy means that noise adds more than Tolerable to that figure.
	Tolerable float64  `json:"tolerable"`
	TooNoisy  bool     `json:"too_noisy"`
	Remedies  []Remedy `json:"remedies"`
	// Suited is for the caller to set, from [File.Propose].
	Suited *Proposal `json:"suited,omitempty"`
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

// Remedy is one change, and the error from noise that the ranking figure would have after it.
type Remedy struct {
	Change string   `json:"change"`
	Noise  *float64 `json:"noise"`
}

// NewForecast returns the forecast for a checked spec with noise.
func NewForecast(spec *wire.ChallengeSpec, p Population) (*Forecast, error) {
	switch {
	case p.Records == 0 || p.Records > 1<<36:
		return nil, errors.New("give the number of test records that you expect, over all hospitals")
	case !(p.Prevalence > 0 && p.Prevalence < 1):
		return nil, errors.New("give the prevalence as a share between 0 and 1, such as 0.05")
	case p.Hospitals < int(spec.MinHospitals) || p.Hospitals > 1<<20:
		return nil, fmt.Errorf("a score takes at least %d hospitals; give how many you expect", spec.MinHospitals)
	case spec.Noise.Study && p.Records > form.MostRecordsInAll(spec, p.Hospitals) && len(form.Layout(spec).Sums()) == 0:
		return nil, fmt.Errorf("a study has at most %d records; allow %d scores or more", form.MostRecordsInAll(spec, p.Hospitals), privacy.FewestScores)
	case p.Records > form.MostRecordsInAll(spec, p.Hospitals):
		return nil, fmt.Errorf("its losses can be summed over at most %d records; put expected_records = %d in the file, or give them fewer steps", form.MostRecordsInAll(spec, p.Hospitals), p.Records)
	}
	width := form.SizeNoise(spec, p.Hospitals).Width
	f := &Forecast{Population: p, Sigma: width.Sigma(p.Hospitals), AllowedSigma: metrics.Method{}.AllowedSigma(width, p.Hospitals)}
	counts, err := typicalCounts(spec, p)
	if err != nil {
		return nil, err
	}
	clear, noisy := scoredWith(spec, counts, 0, 0), scoredWith(spec, counts, width, p.Hospitals)
	exact := clear.Overall()
	final := scoredWith(spec, counts, form.SizeFinalNoise(spec, p.Hospitals, ledger.MostFinalists(spec)).Width, p.Hospitals)
	for _, name := range forecastMetrics(spec) {
		e := ExpectedError{Metric: name, Noise: noisy.NoiseError(name)}
		if interval, ok := exact.Intervals[name]; ok {
			e.Sampling = new(interval.Deviation())
		}
		if form.HasFinal(spec) {
			e.FinalNoise = final.NoiseError(name)
		}
		f.Errors = append(f.Errors, e)
	}
	f.Tolerable = TolerableError
	if figure := exact.Named(spec.RankBy); figure != nil && metrics.Find(spec.RankBy).HasUnit {
		f.Tolerable = tolerableShare * *figure
	} else if baseline := clear.Baseline("brier"); baseline != nil && spec.RankBy == "brier" {
		f.Tolerable = tolerableShare * *baseline
	}
	f.TooNoisy = f.Errors[0].Noise == nil || *f.Errors[0].Noise > f.Tolerable
	f.Remedies = remedies(spec, p, f.Errors[0].Noise)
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

// remedies tries each change by itself, and returns those that lower the present error, which is nil if noise swamps the figure.
// With few scores, several changes do nothing, since each hospital's noise has a least width.
func remedies(spec *wire.ChallengeSpec, p Population, present *float64) []Remedy {
	all := []Remedy{}
	try := func(applies bool, change string, edit func(*wire.ChallengeSpec, *Population)) {
		if !applies {
			return
		}
		changed, population := proto.CloneOf(spec), p
		edit(changed, &population)
		changed.Noise.Study = form.MayBeStudy(changed.Noise) && !noiseOf(spec).Uniform
		counts, err := typicalCounts(changed, population)
		if err != nil {
			return
		}
		width := form.SizeNoise(changed, population.Hospitals).Width
		if after := scoredWith(spec, counts, width, population.Hospitals).NoiseError(spec.RankBy); after != nil && (present == nil || *after < *present) {
			all = append(all, Remedy{change, after})
		}
	}
	noise, epsilon := spec.Noise, noiseOf(spec).Epsilon
	for _, scores := range []uint32{noise.ScoresPerTeam / 4, noise.ScoresPerTeam / 25} {
		try(scores > 0, fmt.Sprint("scores_per_team = ", scores), func(s *wire.ChallengeSpec, _ *Population) { s.Noise.ScoresPerTeam = scores })
	}
	try(noise.Teams >= 4, fmt.Sprint("teams = ", noise.Teams/4), func(s *wire.ChallengeSpec, _ *Population) { s.Noise.Teams /= 4 })
	try(true, fmt.Sprint(2*p.Records, " records"), func(_ *wire.ChallengeSpec, p *Population) { p.Records *= 2 })
	try(len(spec.Groupings) > 0, "no subgroups", func(s *wire.ChallengeSpec, _ *Population) { s.Groupings = nil })
	try(len(spec.Targets) == 1 && spec.Targets[0].Bins >= 16, fmt.Sprint("bins = ", spec.Targets[0].Bins/4*2, ", which lowers every figure a little"), func(s *wire.ChallengeSpec, _ *Population) { s.Targets[0].Bins = s.Targets[0].Bins / 4 * 2 })
	try(len(spec.Targets) > 1 && target.CheckRanking(spec.RankBy, target.Tables(spec.Targets[:1])) == nil, "only the first target", func(s *wire.ChallengeSpec, _ *Population) { s.Targets = s.Targets[:1] })
	budget, err := privacy.Budget(2*epsilon, noise.Delta)
	try(err == nil, fmt.Sprint("epsilon = ", 2*epsilon, ", which protects patients less"), func(s *wire.ChallengeSpec, _ *Population) { s.Noise.Budget = budget })
	return all
}

// Caution says, for whoever is about to admit a challenge, what its choices about noise and proofs mean.
// Its forecast is for so many records, and for this prevalence. With 0 it says that their number is not known, and gives two sizes.
func Caution(spec *wire.ChallengeSpec, records uint64, prevalence float64) string {
	noise := noiseCaution(spec, records, prevalence)
	if spec.Inference == wire.Inference_INFERENCE_REQUIRED {
		return noise
	}
	return noise + " It admits models with no proof of inference, whose scores rest on the hospitals' word. Only hospitals that set allow_unproved_models will join."
}

func noiseCaution(spec *wire.ChallengeSpec, records uint64, prevalence float64) string {
	if spec.Noise == nil {
		return fmt.Sprintf("warning: %s publishes exact counts, from which a team can read patients' outcomes and whole records. "+
			"Only hospitals that set allow_exact_counts will join.", spec.Name)
	}
	caution := fmt.Sprintf("%s has noise, with an epsilon of %g for %d scores.", spec.Name, noiseOf(spec).Epsilon, form.PromisedScores(spec.Noise))
	sizes := []uint64{records}
	if records == 0 {
		caution, sizes = caution+" It does not say how many records it expects, so ask its organiser.", []uint64{UsualRecords / 20, UsualRecords}
	}
	for _, records := range sizes {
		f, err := NewForecast(spec, Population{records, max(UsualHospitals, int(spec.MinHospitals)), prevalence})
		if err != nil {
			continue
		}
		effect := "swamps"
		if deviation := f.Errors[0].Noise; deviation != nil {
			effect = fmt.Sprintf("is an error of about %.2g in", *deviation)
		}
		caution += fmt.Sprintf(" On %d records with a prevalence of %.3g, that %s %s.", records, prevalence, effect, spec.RankBy)
	}
	return caution + ` It cannot be changed later: "tallyboard challenge check" gives the error for the records that you expect.`
}

// UsualHospitals is assumed where an organiser does not say how many there will be.
const UsualHospitals = 20
