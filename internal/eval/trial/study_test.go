package trial

import (
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
	"github.com/tallyboard/tallyboard/internal/eval/trial/confined"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

//go:embed testdata/study.py
var studyScript []byte

var (
	study = flag.String("study", "1 100000 0.5 0.005", "a seed, the number of test records, and the prevalences or the names of real tables")
	// This shows how far other bins miss: 64 equal ones did by up to 0.48 in AUROC. It is off because it only reports. Give it after a change to how
	// bins are chosen. See journal/2027-01-04-bins.md.
	wide = flag.Bool("wide", false, "also report on bins that do not follow the model")
)

// The figures that need bins, and how near to scikit-learn's each must be.
var (
	binned     = [3]string{"auroc", "average_precision", "brier"}
	tolerances = [3]float64{0.002, 0.01, 0.001}
)

// A way is one way of getting a submission's bins.
type way struct {
	name   string
	bins   uint32
	sample int  // records; 0 for none, and less for fixed bins
	held   bool // to the tolerances, and not only reported
	noisy  bool // the bins are spaced for noise, though none is added
}

const equalBins = -1

func (w way) choose(t *testing.T, spec *wire.ChallengeSpec, file []byte, set *records.Set) *wire.Bins {
	var sample *records.Set
	switch w.sample {
	case equalBins:
		return binning.Between(binningtest.Equal(int(w.bins)).Edges...)
	case 0:
	default:
		sample = rows(set, 0, min(w.sample, set.Len()))
		sample.Labels = nil
	}
	r, err := try(t, spec, file, sample, nil)
	if sample == nil && errors.Is(err, ErrNoSample) && r.Bins == nil {
		return nil
	}
	r = must(r, err)
	if r.FarOff != nil {
		t.Errorf("an ordinary model was stopped: %v", r.FarOff)
	}
	return r.Bins
}

func rows(set *records.Set, from, to int) *records.Set {
	width := len(set.Schema.Features)
	return &records.Set{Schema: set.Schema, Features: set.Features[from*width : to*width], Labels: set.Labels[from:to]}
}

func defaultTerms(bins uint32, features ...string) *wire.ChallengeSpec {
	f := challenge.File{Name: "c", OrganiserKey: strings.Repeat("00", 32), Features: features, Label: "label", Classes: []string{"0", "1"}, Bins: &bins, Noise: challenge.NoNoise(), Inference: challenge.InferenceProvable}
	return must(f.Spec())
}

// published counts as a hospital does, with the integer model if there is one.
func published(spec *wire.ChallengeSpec, file []byte, bins *wire.Bins, labels []int, integers []int32, own answers) *metrics.Metrics {
	layout := must(form.LayoutWith(spec, bins))
	if proved := must(prepare.InBins(spec, file, bins)).Proved; proved != nil {
		own = answers{classes: make([]int, len(labels)), risks: make([]float32, len(labels))}
		outcomes := proved.Outcomes(integers)
		for i := range labels {
			own.classes[i], own.risks[i] = proved.Layout.Prediction(i%len(proved.Integer.Heads), int(outcomes[i]))
		}
	}
	_, figures, err := score(layout, labels, own)
	return must(figures, err)
}

// The bins come from other records than those that are scored, with no labels, or from no records at all.
func TestFiguresAreScikitLearnsAtAnyPrevalence(t *testing.T) {
	ways := []way{{"a sample", 128, 2000, true, false}, {"a sample of 200", 128, 200, true, false}, {"no sample", 64, 0, true, false}, {"no sample", 32, 0, true, false}}
	if *wide {
		ways = append(ways, way{"equal", 64, equalBins, false, false})
	}
	runStudy(t, *study, ways...)
}

// So few bins cost average precision much more, and that is only reported.
func TestAUROCAndBrierAreNearScikitLearnsInTheBinsForNoise(t *testing.T) {
	runStudy(t, *study+" 0.9", way{"a sample", counts.NoisyBins, 2000, true, true})
}

func runStudy(t *testing.T, arguments string, ways ...way) {
	var tables []struct {
		Name, Path       string
		Features, Sample int
		Models           []struct {
			Name, Path string
			Figures    [3]float64
		}
	}
	sklearntest.Python(t, studyScript, &tables, append([]string{t.TempDir()}, strings.Fields(arguments)...)...)
	worst, misses, cases := make([][3]float64, len(ways)), make([]int, len(ways)), 0
	for _, table := range tables {
		var features []string
		for i := range table.Features {
			features = append(features, fmt.Sprint("x", i))
		}
		terms := defaultTerms(64, features...)
		set := must(records.Load(table.Path, challenge.Schema(terms)))
		test := rows(set, table.Sample, set.Len())
		integers := must(challenge.Integers(terms, test))
		for _, m := range table.Models {
			file := must(os.ReadFile(m.Path))
			own := answersOf(terms, must(here.predict(t.Context(), must(prepare.Convert(terms, file)).Original, test)))
			cases++
			for i, w := range ways {
				spec := defaultTerms(w.bins, features...)
				if w.noisy {
					spec.Noise = new(wire.Noise)
				}
				bins := w.choose(t, spec, file, rows(set, 0, table.Sample))
				if bins == nil { // it is refused
					continue
				}
				got := published(defaultTerms(w.bins, features...), file, bins, test.Labels, integers, own)
				missed := false
				for f, name := range binned {
					gap := math.Abs(*got.Named(name) - m.Figures[f])
					worst[i][f], missed = max(worst[i][f], gap), missed || gap > tolerances[f]
					if w.held && gap > tolerances[f] && !(w.noisy && name == "average_precision") {
						t.Errorf("%s, %s, with %s: %s is %.4f for %.4f", table.Name, m.Name, w.name, name, *got.Named(name), m.Figures[f])
					}
				}
				if missed {
					misses[i]++
				}
			}
		}
	}
	for i, w := range ways {
		t.Logf("%d bins, %-16s worst gaps %.4f; %d of %d models miss", w.bins, w.name+":", worst[i], misses[i], cases)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// try converts a file and runs its trial, in these bins or in those that it fits.
var here = Machine{Sandbox: confined.Predict}

func try(t *testing.T, spec *wire.ChallengeSpec, file []byte, sample *records.Set, bins *wire.Bins, outputs ...string) (*Result, error) {
	return here.Run(t.Context(), must(prepare.Convert(spec, file)), Options{Sample: sample, Bins: bins, Outputs: outputs})
}

// requireNear holds what would be published to within 0.002 of the team's own model's AUROC, and 0.01 of its average precision.
func requireNear(t *testing.T, r *Result) {
	t.Helper()
	for i, name := range binned[:2] {
		if published := *r.Metrics.Named(name); math.Abs(published-r.Exact[name]) > tolerances[i] {
			t.Errorf("%s would be published as %.4f, and is %.4f", name, published, r.Exact[name])
		}
	}
}

// refitted returns a model's result on some records, once its cuts have been moved by its score there. It is first tried on a sample.
func refitted(t *testing.T, spec *wire.ChallengeSpec, file []byte, sample, test *records.Set) *Result {
	tried := must(try(t, spec, file, sample, nil))
	if tried.FarOff != nil {
		t.Errorf("the model is stopped: %v", tried.FarOff)
	}
	first := must(try(t, spec, file, test, tried.Bins)).Tables[0]
	earlier := []prepare.Earlier{{Bins: first.Counts.Bins, Histogram: first.Histogram}}
	again := must(here.Run(t.Context(), must(prepare.Convert(spec, file)), Options{Sample: sample, Earlier: earlier}))
	r := must(try(t, spec, file, test, again.Bins))
	t.Logf("AUROC %.4f, then %.4f, of %.4f; average precision %.4f, then %.4f, of %.4f", *first.Figures.AUROC, *r.Metrics.AUROC, r.Exact["auroc"],
		*first.Figures.AveragePrecision, *r.Metrics.AveragePrecision, r.Exact["average_precision"])
	return r
}
