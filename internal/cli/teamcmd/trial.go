package teamcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const randomRecords = 256

// errNoSandbox is what predict returns in a build that cannot run models, such as that for macOS or Windows.
var errNoSandbox = errors.New("the hospitals' sandbox exists only on Linux")

// trial is how a model did on sample records.
type trial struct {
	Sample  string `json:"sample,omitempty"` // empty for random numbers
	Records int    `json:"records"`
	Failed  int    `json:"failed"`
	// Disagreeing counts the records whose class, of two, is not the one that risk > 0.5 gives.
	Disagreeing int      `json:"disagreeing"`
	Warnings    []string `json:"warnings"`

	// These need labels.
	Classes []string         `json:"classes,omitempty"`
	Matrix  [][]uint64       `json:"matrix,omitempty"`
	Metrics *metrics.Metrics `json:"metrics,omitempty"`
}

func runTrial(ctx context.Context, admission *proving.Admission, spec *wire.ChallengeSpec, sample string, inference *inferenceReport) (*trial, error) {
	set, err := loadSample(sample, spec)
	if err != nil {
		return nil, err
	}
	var integers []int32
	if spec.Inference != wire.Inference_INFERENCE_OFF {
		if integers, err = challenge.Integers(spec, set); err != nil {
			return nil, fmt.Errorf("%s: %w", sample, err)
		}
		// An integer model is held against the original on the records as they are.
		if admission.Proved == nil {
			set.Features = challenge.Values(spec, integers)
		}
	}
	predictions, err := predict(ctx, admission.Admitted, set)
	if err != nil {
		return nil, fmt.Errorf("the model passed admission, but cannot be tried on this machine: %w", err)
	}
	t := &trial{Sample: sample, Records: len(predictions), Warnings: []string{}}
	classes, risks := make([]int, t.Records), make([]float32, t.Records)
	for i, p := range predictions {
		if p.Failed {
			t.Failed++
			p = model.Prediction{Class: int(spec.DefaultClass), Risk: float64(spec.DefaultClass)}
		}
		if len(spec.Classes) == 2 && (p.Risk > 0.5) != (p.Class == 1) {
			t.Disagreeing++
		}
		classes[i], risks[i] = p.Class, float32(p.Risk)
	}
	if t.Failed == t.Records {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL,
			"the model passed admission, but gave an error or NaN on all %d records; if submitted, it would use quota and be scored as always predicting %q",
			t.Records, spec.Classes[spec.DefaultClass])
	}
	if t.warn(spec); admission.Proved != nil {
		inference.compare(spec, admission.Proved, integers, classes, risks)
		t.Warnings = append(t.Warnings, inference.warnings()...)
	}
	if set.Labels == nil {
		return t, nil
	}
	return t, t.score(spec, set.Labels, classes, risks)
}

func loadSample(path string, spec *wire.ChallengeSpec) (*records.Set, error) {
	if schema := challenge.Schema(spec); path == "" {
		rng := rand.New(rand.NewPCG(0, 0)) // the same verdict each time
		set := &records.Set{Schema: schema, Features: make([]float32, randomRecords*len(schema.Features))}
		for i := range set.Features {
			if set.Features[i] = rng.Float32(); len(spec.Scales) > 0 {
				s := spec.Scales[i%len(spec.Scales)]
				n, inside := scale.Round(s, set.Features[i])
				if !inside {
					n = s.Low + rng.Int32N(s.High-s.Low)
				}
				set.Features[i] = float32(scale.Value(s, n))
			}
		}
		return set, nil
	}
	return challenge.LoadSample(path, spec)
}

func (t *trial) warn(spec *wire.ChallengeSpec) {
	if t.Failed > 0 {
		t.Warnings = append(t.Warnings, fmt.Sprintf(
			"the model gave an error or NaN on %d of %d records. Hospitals count such records as %q, and will not tell you.",
			t.Failed, t.Records, spec.Classes[spec.DefaultClass]))
	}
	if t.Disagreeing > 0 && spec.Bins > 0 {
		t.Warnings = append(t.Warnings, fmt.Sprintf(
			"on %d of %d records the model's label disagrees with risk > 0.5. Their risk is moved to the label's side of 0.5, which changes AUROC. Rescale the risk so that your cut-off lies at 0.5.",
			t.Disagreeing, t.Records))
	}
}

func (t *trial) score(spec *wire.ChallengeSpec, labels, classes []int, risks []float32) error {
	layout := counts.Layout{Classes: len(spec.Classes), Bins: int(spec.Bins)}
	layout.Binning, _ = binning.New(spec, nil)
	counts, err := layout.Count(labels, classes, risks)
	if err != nil {
		return err
	}
	parts, err := layout.Split(counts)
	if err != nil {
		return err
	}
	figures, err := metrics.Compute(parts[0].Matrix, parts[0].Histogram, layout.Binning)
	t.Classes, t.Matrix, t.Metrics = spec.Classes, parts[0].Matrix, &figures
	return err
}

func (t *trial) write(w io.Writer) {
	source := "of " + t.Sample
	if t.Sample == "" {
		source = "of random numbers (give --sample for real ones)"
	}
	fmt.Fprintf(w, "trial\tanswered %d of %d records %s\n", t.Records-t.Failed, t.Records, source)
	if t.Metrics != nil {
		writeMetrics(w, t.Metrics, nil)
		writeMatrix(w, t.Classes, t.Matrix)
	}
}
