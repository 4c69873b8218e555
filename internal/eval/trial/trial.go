// Package trial runs a model on a team's own machine, as the hospitals will, before it is submitted.
//
// [Run] chooses the submission's bins of risk from what the model makes of some sample records. It also sets
// what would be published beside the model's exact figures, and says if the two would be far apart.
package trial

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/metrics"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	// ErrCannotRun means that the trouble is this machine's, and not the model's.
	ErrCannotRun = errors.New("the model passed admission, but cannot be tried on this machine")
	// ErrNoSandbox is one such trouble: this build has no sandbox, as on macOS and Windows.
	ErrNoSandbox = errors.New("the hospitals' sandbox exists only on Linux")
)

// leastAgreement is what ordinary models reach with their integer models, on sensible scales.
const leastAgreement = 0.995

// A Result is how a model did on some records.
type Result struct {
	Records int `json:"records"`
	Failed  int `json:"failed"`
	// Disagreeing counts the records whose class, of two, is not the one that risk > 0.5 gives.
	Disagreeing int      `json:"disagreeing"`
	Warnings    []string `json:"warnings"`

	// Bins are for the submission to bring. They are nil if the challenge has none.
	Bins *wire.Bins `json:"bins,omitempty"`
	// FarOff says why the published score would misstate the model, if it would. It is for the team.
	FarOff error `json:"-"`

	// Agreement is the share of the records to which the integer model gives the original's class, and
	// BinAgreement the share that it puts in the same bin of risk. Both are nil unless inference is proved.
	Agreement    *float64 `json:"-"`
	BinAgreement *float64 `json:"-"`

	// These need labels. Metrics are what would be published, and Exact is from the model's own outputs.
	Classes []string         `json:"classes,omitempty"`
	Matrix  [][]uint64       `json:"matrix,omitempty"`
	Metrics *metrics.Metrics `json:"metrics,omitempty"`
	Exact   *Exact           `json:"exact,omitempty"`
}

// answers are a class and a risk for each record.
type answers struct {
	classes []int
	risks   []float32
}

// Run tries a model on a sample, with or without labels. If the sample is nil, it makes records up.
// If bins is nil, it chooses them. A model that admission refuses gives a [*wire.Refusal].
//
// With [ErrCannotRun], the result has only bins: those that were given, or else those of the
// integer model, which needs no sandbox. They are nil if there is no such model either.
func Run(ctx context.Context, spec *wire.ChallengeSpec, file []byte, sample *records.Set, bins *wire.Bins) (*Result, error) {
	admission, err := proving.Admit(spec, file, bins)
	if err != nil {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v", err)
	}
	source := binning.Sample
	if sample == nil {
		sample, source = guess(spec, admission.Admitted)
	}
	var integers []int32
	if spec.Inference != wire.Inference_INFERENCE_OFF {
		integers, err = challenge.Integers(spec, sample)
		if err != nil {
			return nil, err
		}
		// An integer model is held against the original on the records as they are.
		if admission.Proved == nil {
			sample = &records.Set{Schema: sample.Schema, Labels: sample.Labels, Features: challenge.Values(spec, integers)}
		}
	}
	predictions, err := predict(ctx, admission.Admitted, sample)
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrCannotRun, err)
		if admission.Proved != nil && bins == nil && spec.Bins > 0 {
			bins = binning.Choose(spec, admission.Proved.Risks(integers), source)
		}
		return &Result{Bins: bins}, err
	}
	r := &Result{Records: len(predictions), Warnings: []string{}, Bins: bins}
	own := r.read(spec, predictions)
	if bins == nil {
		r.Bins = binning.Choose(spec, asCounted(spec, own), source)
	}
	layout := counts.Layout{Classes: len(spec.Classes), Bins: int(spec.Bins)}
	layout.Binning, err = binning.New(spec, r.Bins)
	if err != nil {
		return nil, err
	}

	scored := own
	if admission.Proved != nil {
		// The integer model has the edges of its bins in it.
		admission, err = proving.Admit(spec, file, r.Bins)
		if err != nil {
			return nil, err
		}
	}
	if admission.Proved != nil {
		scored = r.compare(layout, own, admission.Proved.Predictor(integers))
	}
	if sample.Labels != nil {
		r.Classes = spec.Classes
		r.Matrix, r.Metrics, err = score(layout, sample.Labels, scored)
		if err != nil {
			return nil, err
		}
	}
	if spec.Bins == 0 {
		return r, nil
	}
	outputs, err := rawOutputs(ctx, admission.Admitted, sample, predictions, own.risks)
	if err != nil {
		return nil, err
	}
	err = r.judge(layout, sample.Labels, outputs, asCounted(spec, own), own)
	if r.FarOff != nil && source != binning.Sample {
		r.FarOff = fmt.Errorf("%w. That is on made-up records; give a sample if real ones would differ", r.FarOff)
	}
	return r, err
}

// read gives the records on which the model failed the default class, as hospitals do.
func (r *Result) read(spec *wire.ChallengeSpec, predictions []model.Prediction) (own answers) {
	for _, p := range predictions {
		if p.Failed {
			r.Failed++
			p = model.Prediction{Class: int(spec.DefaultClass), Risk: float64(spec.DefaultClass)}
		}
		if len(spec.Classes) == 2 && (p.Risk > 0.5) != (p.Class == 1) {
			r.Disagreeing++
		}
		own.classes, own.risks = append(own.classes, p.Class), append(own.risks, float32(p.Risk))
	}
	if r.Failed > 0 {
		r.warn("the model gave an error or NaN on %d of %d records. Hospitals count such records as %q, and will not tell you.",
			r.Failed, r.Records, spec.Classes[spec.DefaultClass])
	}
	if r.Disagreeing > 0 && spec.Bins > 0 && spec.Threshold == 0 {
		r.warn("on %d of %d records the model's label disagrees with risk > 0.5. Their risk is moved to the label's side of 0.5, "+
			"which changes AUROC. Leave the label out, or rescale the risk so that your cut-off lies at 0.5.", r.Disagreeing, r.Records)
	}
	return own
}

func (r *Result) warn(format string, args ...any) {
	r.Warnings = append(r.Warnings, fmt.Sprintf(format, args...))
}

// compare measures the integer model against the original's answers, and returns its own.
func (r *Result) compare(layout counts.Layout, own answers, predict func(record int) (int, float32)) (integer answers) {
	var sameClass, sameBin float64
	for i := range r.Records {
		predicted, risk := predict(i)
		integer.classes, integer.risks = append(integer.classes, predicted), append(integer.risks, risk)
		class, bin := layout.Outcome(predicted, risk)
		ownClass, ownBin := layout.Outcome(own.classes[i], own.risks[i])
		if class == ownClass {
			sameClass++
		}
		if bin == ownBin {
			sameBin++
		}
	}
	r.Agreement = new(sameClass / float64(r.Records))
	if layout.Bins > 0 {
		r.BinAgreement = new(sameBin / float64(r.Records))
	}
	if *r.Agreement < leastAgreement {
		r.warn("the integer model, which is what is scored, often differs from yours. %s", integerAdvice)
	}
	return integer
}

const integerAdvice = "Round your training data to the challenge's scales, so that the model does not rely on finer digits, and keep its weights moderate."

// score returns what would be published of some answers.
func score(layout counts.Layout, labels []int, a answers) ([][]uint64, *metrics.Metrics, error) {
	counted, err := layout.Count(labels, a.classes, a.risks)
	if err != nil {
		return nil, nil, err
	}
	parts, err := layout.Split(counted)
	if err != nil {
		return nil, nil, err
	}
	figures, err := metrics.Compute(parts[0].Matrix, parts[0].Histogram, layout.Binning)
	return parts[0].Matrix, &figures, err
}
