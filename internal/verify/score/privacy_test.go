package score_test

import (
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A study scores one calibrated model again and again, on new patients and with new noise, sized as the ledger would.
type study struct {
	spec   *wire.ChallengeSpec
	panel  *wire.Panel
	given  *wire.Bins
	bins   *binning.Bins
	shares []float64 // of the patients, by class and bin
	random *rand.Rand
}

const hospitals = 40

// newStudy takes the distance between the classes' mean scores: 1.19 gives an AUROC of 0.8.
func newStudy(t *testing.T, records uint64, prevalence, separation float64, ownBins bool) *study {
	budget, _ := privacy.Budget(8, 1e-6)
	s := &study{panel: new(wire.Panel), random: rand.New(rand.NewPCG(1, 2)), spec: &wire.ChallengeSpec{
		Targets: []*wire.Target{{Classes: []string{"no", "yes"}, Bins: 32}}, MinHospitals: 5, RankBy: "auroc",
		Noise: &wire.Noise{Budget: budget, Delta: 1e-6, Teams: 300, ScoresPerTeam: 600},
	}}
	for range hospitals {
		s.panel.Seats = append(s.panel.Seats, &wire.Seat{Records: records / hospitals})
	}
	mean := func(class int) float64 {
		return math.Log(prevalence/(1-prevalence)) + (float64(class)-0.5)*separation*separation
	}
	if ownBins {
		risks := make([]float32, 20_000)
		for i := range risks {
			class := 0
			if s.random.Float64() < prevalence {
				class = 1
			}
			risks[i] = float32(1 / (1 + math.Exp(-mean(class)-separation*s.random.NormFloat64())))
		}
		s.given = binfit.Fit(form.Layout(s.spec).Tables[0], true, risks)
	} else { // the team supplies bins that are equal in log odds
		placeholders, _ := binning.New(s.spec.Targets[0], nil)
		s.given = binning.Between(placeholders.Edges...)
	}
	var err error
	s.bins, err = binning.New(s.spec.Targets[0], s.given)
	if err != nil {
		t.Fatal(err)
	}
	for class, share := range []float64{1 - prevalence, prevalence} {
		below := func(risk float32) float64 {
			return share / 2 * math.Erfc((mean(class)-math.Log(float64(risk)/(1-float64(risk))))/separation/math.Sqrt2)
		}
		for bin := range s.bins.Len() {
			low, high := s.bins.Range(bin)
			s.shares = append(s.shares, below(high)-below(low))
		}
	}
	return s
}

// exact returns the figures of these counts with no noise.
func (s *study) exact(counts []uint64) metrics.Metrics {
	histogram, matrix := slices.Collect(slices.Chunk(counts, s.bins.Len())), [][]uint64{{0, 0}, {0, 0}}
	for class, row := range histogram {
		for bin, count := range row {
			matrix[class][s.bins.Class(bin)] += count
		}
	}
	m, _ := metrics.Counts{Matrix: matrix, Histogram: histogram, Bins: s.bins}.Metrics()
	return m
}

func (s *study) population() metrics.Metrics {
	var counts []uint64
	for _, share := range s.shares {
		counts = append(counts, uint64(share*1e13))
	}
	return s.exact(counts)
}

// draw returns a score with noise, and the exact counts of its patients. Their numbers in each cell are binomial, by the normal approximation.
func (s *study) draw(t *testing.T) (*score.Score, []uint64) {
	width := form.SizeNoise(s.spec, hospitals).Width
	row := &wire.Row{Figures: 2, NoiseWidth: uint32(width), Bins: s.given}
	left, shareLeft := float64(hospitals*s.panel.Seats[0].Records), 1.0
	for _, share := range s.shares {
		p := min(share/shareLeft, 1)
		count := min(max(math.Round(left*p+math.Sqrt(left*p*(1-p))*s.random.NormFloat64()), 0), left)
		row.Counts, left, shareLeft = append(row.Counts, uint64(count)), left-count, max(shareLeft-share, 1e-300)
	}
	exact := slices.Clone(row.Counts)
	for seat := range uint32(hospitals) {
		var seed [32]byte
		for i := range seed {
			seed[i] = byte(s.random.Uint32())
		}
		for i, noise := range width.Draw(seed, len(exact)) {
			row.Counts[i] += noise
		}
		row.Cohort = append(row.Cohort, seat)
	}
	drawn, err := score.Of(s.spec, s.panel, row)
	if err != nil {
		t.Fatal(err)
	}
	return drawn, exact
}

// Two million records, 20% of them positive, under a budget for 180,000 scores. A team's own bins are
// those that "tallyboard submit" chooses from the public sample, and they must not gain by blurring the AUROC.
func TestErrorAndCoverageAtFullSize(t *testing.T) {
	const trials = 3000
	for _, separation := range []float64{0.74, 1.19, 1.81} { // an AUROC of 0.7, 0.8 and 0.9
		for _, ownBins := range []bool{false, true} {
			s := newStudy(t, 2_000_000, 0.2, separation, ownBins)
			if !ownBins { // without bins of its own, a submission is refused
				if _, err := form.LayoutWith(s.spec, nil); err == nil {
					t.Error("a submission with no bins is taken")
				}
				continue
			}
			truth, squares, covered := s.population(), map[string]float64{}, map[string]float64{}
			var sigma float64
			for range trials {
				noisy, counts := s.draw(t)
				exact := s.exact(counts)
				for name, interval := range noisy.Metrics.Intervals {
					squares[name] += math.Pow(*noisy.Metric(name)-*exact.Named(name), 2) / trials
					value := *truth.Named(name)
					if interval[0] <= value && value <= interval[1] {
						covered[name] += 1.0 / trials
					}
				}
				if ends, unbinned := noisy.Metrics.Enclosures["auroc"], math.Erfc(-separation/2)/2; unbinned < ends[0] || ends[1] < unbinned {
					t.Fatalf("without bins the AUROC is %v, and its enclosure is %v", unbinned, ends)
				}
				sigma = noisy.Privacy.Sigma
			}
			auroc, accuracy := math.Sqrt(squares["auroc"]), math.Sqrt(squares["accuracy"])
			t.Logf("AUROC %.2f, own bins %t, sigma %.0f: the error is %.5f in AUROC and %.5f in accuracy; coverage is from %.3f to %.3f",
				*truth.AUROC, ownBins, sigma, auroc, accuracy, slices.Min(slices.Collect(maps.Values(covered))), slices.Max(slices.Collect(maps.Values(covered))))
			if hidden := math.Erfc(-separation/2)/2 - *truth.AUROC; auroc > 0.002 || hidden > 0.002 || accuracy > 0.001 {
				t.Errorf("AUROC %.2f, own bins %t: the error is %.5f in AUROC and %.5f in accuracy", *truth.AUROC, ownBins, auroc, accuracy)
			}
			for name := range truth.Intervals {
				if covered[name] < 0.93 || covered[name] > 0.97 {
					t.Errorf("AUROC %.2f, own bins %t: the interval of %s covers %.3f", *truth.AUROC, ownBins, name, covered[name])
				}
			}
		}
	}
}

// Where noise is as large as the counts, nothing that people read may leave its range.
func TestSwampedCountsGiveNothingImpossible(t *testing.T) {
	for _, records := range []uint64{400, 20_000, 100_000} {
		s, negative := newStudy(t, records, 0.05, 1.19, false), false
		for range 300 {
			noisy, _ := s.draw(t)
			negative = negative || slices.Min(noisy.Signed.Histogram[1]) < 0
			curves := noisy.Scored()[0].Curves()
			if _, err := json.Marshal([]any{noisy, curves}); err != nil { // as it would for NaN
				t.Fatal(err)
			}
			for name, interval := range noisy.Metrics.Intervals {
				least, value := 0.0, *noisy.Metric(name)
				if name == "mcc" || name == "kappa" {
					least = -1
				}
				if !slices.IsSorted([]float64{least, interval[0], value, interval[1], 1}) {
					t.Fatalf("%d records: %s is %g, in %v", records, name, value, interval)
				}
			}
			last := metrics.ROCPoint{}
			for _, p := range curves.ROC {
				if p.TruePositiveRate < last.TruePositiveRate || p.FalsePositiveRate < last.FalsePositiveRate || max(p.TruePositiveRate, p.FalsePositiveRate) > 1 {
					t.Fatalf("%d records: the ROC curve goes from %v to %v", records, last, p)
				}
				last = p
			}
			for _, p := range curves.Calibration {
				if !slices.IsSorted([]float64{0, p.Interval[0], p.Observed, p.Interval[1], 1}) || p.Records > 1<<40 {
					t.Fatalf("%d records: a point of calibration is %+v", records, p)
				}
			}
			if slices.Max(slices.Concat(slices.Concat(noisy.Matrix, noisy.Histogram)...)) > 1<<40 {
				t.Fatalf("%d records: a negative count has wrapped round", records)
			}
		}
		if !negative {
			t.Errorf("%d records: no count was negative", records)
		}
	}
}

func TestTheCalibrationFloorIsWhatNoiseGivesACalibratedModel(t *testing.T) {
	s := newStudy(t, 200_000, 0.2, 1.19, false)
	var seen, floor float64
	for range 500 {
		noisy, _ := s.draw(t)
		seen, floor = seen+*noisy.Metrics.CalibrationError, floor+*noisy.Metrics.CalibrationFloor
	}
	if math.Abs(seen/floor-1) > 0.1 {
		t.Errorf("the calibration error is %g times its floor", seen/floor)
	}
}

// Whichever figures are still shown must be honest ones, and the score must say that others are missing.
func TestIntervalsHoldWhereNoiseSwampsAClass(t *testing.T) {
	for _, records := range []uint64{5_000, 50_000, 200_000} {
		s, shown, held := newStudy(t, records, 0.005, 1.19, false), map[string]int{}, map[string]int{}
		truth := s.population()
		for range 1000 {
			noisy, _ := s.draw(t)
			if noisy.Metrics.Sensitivity == nil && (noisy.Metrics.BalancedAccuracy != nil || !strings.Contains(noisy.Warning, "noise")) {
				t.Fatalf("%d records: with no sensitivity, balanced accuracy is given: %t. The warning is %q", records, noisy.Metrics.BalancedAccuracy != nil, noisy.Warning)
			}
			for name, interval := range noisy.Metrics.Intervals {
				shown[name]++
				if want := truth.Named(name); want == nil || (interval[0] <= *want+0.001 && *want-0.001 <= interval[1]) {
					held[name]++
				}
			}
		}
		for name, n := range shown {
			t.Logf("%d records: %s is shown %d times, and its interval holds in %d", records, name, n, held[name])
			if missed := n - held[name]; missed > 10+n/10 {
				t.Errorf("%d records: the interval of %s missed %d times of %d", records, name, missed, n)
			}
		}
	}
}
