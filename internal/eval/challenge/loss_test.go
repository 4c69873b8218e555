package challenge

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	usualNoise = "noise = { epsilon = 8, teams = 100, scores_per_team = 10 }\n"
	twoClasses = "label = 'died'\nclasses = ['no', 'yes']\n"
)

func fileWith(t *testing.T, lines string) *File {
	return lt.Must(ReadFile(writeIn(t, t.TempDir(), "c.toml", "name = 'c'\nfeatures = ['x']\norganiser_key = '"+strings.Repeat("00", 32)+"'\n"+lines)))
}

// publishedErrors returns a function that gives the figures of a number's predictions with some noise: for all the records, and for each subgroup, which take turns.
func publishedErrors(spec *wire.ChallengeSpec, bins *wire.Bins, truths, predictions []float32) func(privacy.Width, *rand.Rand) []metrics.Metrics {
	const hospitals = 5
	l, grid := lt.Must(form.LayoutWith(spec, bins)), spec.Targets[0].Grid
	var kinds []int
	for i, truth := range truths {
		row, _ := target.Nearest(grid, truth)
		for _, table := range l.Tables {
			kinds = append(kinds, i%max(l.Subgroups(), 1)*table.Rows+table.Row(row))
		}
	}
	counted := lt.Must(l.CountFunc(kinds, func(int) []float32 { return truths }, func(i int) (int, float32) { return 0, predictions[i] }))
	return func(width privacy.Width, r *rand.Rand) (figures []metrics.Metrics) {
		var signed []int64
		widths := l.NoiseWidths(width)
		for i, place := range l.NoisedPlaces() {
			signed = append(signed, int64(counted[place])+int64(math.Round(widths[i].Sigma(hospitals)*r.NormFloat64())))
		}
		for _, part := range lt.Must(metrics.SplitNoisy(l, signed, width, hospitals, uint64(len(truths)), metrics.Method{})) {
			figures = append(figures, lt.Must(part[0].Metrics()))
		}
		return figures
	}
}

func TestMovingBinsOntoTheGridDoesNotFlatterAClippedError(t *testing.T) {
	spec := lt.Must(fileWith(t, usualNoise+"targets = [{ label = 'n', grid = [0, 1, 2, 3, 4], bins = 2 }]").Spec())
	errorsOf := func(values ...float32) (published, real float64) {
		r := rand.New(rand.NewPCG(1, 2))
		var truths, predictions []float32
		for range 10_000 {
			truth := 0.6 + 2.8*r.Float64()
			value := values[int(truth/2)]
			truths, predictions = append(truths, float32(truth)), append(predictions, value)
			real += math.Abs(float64(value)-truth) / 10_000
		}
		return *publishedErrors(spec, &wire.Bins{Edges: []float32{2}, Risks: values}, truths, predictions)(privacy.MinWidth, r)[0].ClippedMAE, real
	}
	best, reallyBest := errorsOf(1.3, 2.7)
	moved, reallyMoved := errorsOf(1, 3)
	if moved <= best || math.Abs(best/reallyBest-1) > 0.02 || math.Abs(moved/reallyMoved-1) > 0.02 {
		t.Errorf("the real error went from %.3f to %.3f, and the published one from %.3f to %.3f", reallyBest, reallyMoved, best, moved)
	}
}

func TestSummedErrorsAreCoveredAtAnyNoise(t *testing.T) {
	const records, clip = 40_000, 20
	spec := lt.Must(fileWith(t, usualNoise+"subgroups = [{ column = 'x', cuts = [0] }]\ntargets = [{ label = 'n', min = 0, max = 90, loss = { rule = 'error', clip = 20 } }]").Spec())
	for _, spread := range []float64{0.05, 0.5} {
		r, truths, predictions := rand.New(rand.NewPCG(3, 4)), make([]float32, records), make([]float32, records)
		for i := range truths {
			predictions[i] = float32(math.Exp(2 + 0.6*r.NormFloat64()))
			truths[i] = min(predictions[i]*float32(math.Exp(spread*r.NormFloat64())), 90)
		}
		publish := publishedErrors(spec, binning.Waived(), truths, predictions)
		for part, step := range []int{1, 2} {
			want, n := map[string]float64{}, float64(records/step)
			var mean, squares, variance float64
			for i := 0; i < records; i += step {
				miss := min(max(float64(min(predictions[i], 90)-truths[i]), -clip), clip)
				want["clipped_mae"] += math.Abs(miss) / n
				want["clipped_mean_error"] += miss / n
				mean, squares = mean+float64(truths[i])/n, squares+miss*miss/n
			}
			for i := 0; i < records; i += step {
				variance += math.Pow(min(math.Abs(float64(truths[i])-mean), clip), 2) / n
			}
			want["clipped_rmse"], want["clipped_r2"] = math.Sqrt(squares), 1-squares/variance
			for width := privacy.MinWidth; width < 3000; width *= 3 {
				given, missed := map[string]float64{}, map[string]float64{}
				for range 100 {
					m := publish(width, r)[part]
					for name, ends := range m.Intervals {
						if enclosure, found := m.Enclosures[name]; found {
							ends = metrics.Interval{max(ends[0], enclosure[0]), min(ends[1], enclosure[1])}
						}
						given[name]++
						if want[name] < ends[0] || ends[1] < want[name] {
							missed[name]++
						}
					}
				}
				for name := range want {
					if missed[name] > 0.07*given[name]+2*math.Sqrt(0.07*given[name])+1 || (width == privacy.MinWidth && given[name] < 100) {
						t.Errorf("spread %v, part %d, width %d: %s is given %v times, and missed in %v", spread, part, width, name, given[name], missed[name])
					}
				}
			}
		}
	}
}

func TestWhatRanksIsAskedForAndWrittenBack(t *testing.T) {
	for lines, rankBy := range map[string]string{
		twoClasses + "rank_by = 'brier'":                                                                                        "brier",
		twoClasses + "rank_by = 'log_loss'":                                                                                     "log_loss",
		twoClasses + "loss = { rule = 'log_loss', clip = 0.05, weights = [1, 4] }":                                              "log_loss",
		twoClasses + "loss = { rule = 'cost', costs = [[0, 1], [5, 0]] }":                                                       "cost",
		twoClasses + "rank_by = 'partial_auroc'\nat_specificity = 0.9":                                                          "partial_auroc",
		twoClasses + "rank_by = 'sensitivity_at_specificity'\nat_specificity = 0.9":                                             "sensitivity_at_specificity",
		"labels = ['a', 'b']\nclasses = ['0', '1']\nrank_by = 'log_loss'":                                                       "log_loss",
		"label = 'g'\nclasses = ['a', 'b', 'c']\nbins = 4\nloss = { rule = 'cost', costs = [[0, 1, 2], [1, 0, 1], [2, 1, 0]] }": "cost",
		"label = 'g'\nclasses = ['a', 'b', 'c']\nrank_by = 'quadratic_kappa'":                                                   "quadratic_kappa",
		"targets = [{ label = 'n', min = 0, max = 9, loss = { rule = 'error', clip = 2 } }]":                                    "clipped_mae",
	} {
		for _, noise := range []string{usualNoise, "noise = 'off'\n"} {
			spec, err := fileWith(t, noise+lines).Spec()
			if err != nil || spec.RankBy != rankBy || !metrics.Find(rankBy).Applies(target.Tables(spec.Targets)...) {
				t.Fatalf("%s: got %v, %v", lines, spec, err)
			}
			if again, err := Read(writeIn(t, t.TempDir(), "c.toml", string(FileOf(spec).Encode()))); !proto.Equal(again, spec) {
				t.Errorf("%v came back as %v: %v", spec, again, err)
			}
			if spec.Noise != nil && lt.Must(NewForecast(spec, Population{Records: 400_000, Hospitals: 20, Prevalence: 0.3})).TooNoisy {
				t.Errorf("%s: its forecast is too noisy", lines)
			}
		}
	}
}

func TestFlawedLossesAreRefused(t *testing.T) {
	for lines, says := range map[string]string{
		twoClasses + "loss = { rule = 'dice' }":                                               "one of",
		twoClasses + "loss = { clip = 0.1 }":                                                  "one of",
		twoClasses + "bins = 0\nloss = { rule = 'brier' }":                                    "bins of risk",
		twoClasses + "loss = { rule = 'brier', clip = 0.1 }":                                  "no clip",
		twoClasses + "loss = { rule = 'brier', weights = [1, 2] }":                            "0 weights",
		twoClasses + "loss = { rule = 'brier', costs = [[1]] }":                               "takes costs",
		twoClasses + "loss = { rule = 'brier', steps = 5 }":                                   "steps must",
		twoClasses + "loss = { rule = 'brier', parts = 4000000000 }":                          "parts must",
		twoClasses + "loss = { rule = 'log_loss', clip = 0.5 }":                               "clip must",
		twoClasses + "loss = { rule = 'log_loss', clip = nan }":                               "clip must",
		twoClasses + "loss = { rule = 'log_loss', weights = [1] }":                            "2 weights",
		twoClasses + "loss = { rule = 'log_loss', weights = [1, nan] }":                       "negative",
		twoClasses + "loss = { rule = 'cost', costs = [[0, 1], [1]] }":                        "a row for each",
		twoClasses + "loss = { rule = 'cost', costs = [[0, 0], [0, 0]] }":                     "greatest",
		twoClasses + "loss = { rule = 'cost', costs = [[0, -1], [1, 0]] }":                    "negative",
		twoClasses + "loss = { rule = 'error' }":                                              "needs a number",
		twoClasses + "rank_by = 'cost'":                                                       "costs",
		twoClasses + "rank_by = 'partial_auroc'":                                              "at_specificity",
		twoClasses + "at_specificity = 95":                                                    "such as 0.95",
		"targets = [{ label = 'n', min = 0, max = 9, loss = { rule = 'log_loss' } }]":         "needs classes",
		"targets = [{ label = 'n', min = 0, max = 9, loss = { rule = 'cost' } }]":             "needs classes",
		"targets = [{ label = 'n', min = 0, max = 9, loss = { rule = 'error', clip = 10 } }]": "clip must",
		"targets = [{ label = 'n', event = 'e', grid = [1, 2], loss = { rule = 'error' } }]":  "needs a number",
		"targets = [{ label = 'n', min = 0, max = 9, ordered = true }]":                       "for a class",
	} {
		if _, err := fileWith(t, usualNoise+lines).Spec(); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s\nwant %q, got %v", lines, says, err)
		}
	}
}

func TestEverySumThatCanBeEnrolledCanBeDecrypted(t *testing.T) {
	spec := lt.Must(fileWith(t, twoClasses+"loss = { rule = 'brier' }\nnoise = { epsilon = 1, teams = 300 }").Spec())
	ofNoise := slices.Max(form.Layout(spec).SumWidths(form.SizeNoise(spec, 5).Width)).Bound()
	for _, hospitals := range []int{5, 40, 300} {
		if sum := form.MostRecordsInAll(spec, hospitals)*usualLossSteps + uint64(hospitals)*ofNoise; sum > tally.MaxCount || sum+usualLossSteps <= tally.MaxCount {
			t.Errorf("the fullest panel of %d has a sum of up to %d", hospitals, sum)
		}
	}
	if _, err := fileWith(t, twoClasses+"loss = { rule = 'brier', steps = 100000 }\nnoise = { epsilon = 0.12, teams = 300 }").Spec(); err == nil || !strings.Contains(err.Error(), "too wide") {
		t.Errorf("noise that no report could prove: %v", err)
	}
}
