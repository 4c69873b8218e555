package score

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/grid"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A3: the squared errors were counted finely, and the variance came from truths that were rounded to the grid.
func TestNoModelThatIgnoresThePatientHasAnR2Above0(t *testing.T) {
	const records = 2000
	random, shown := rand.New(rand.NewPCG(9, 9)), 0
	for range 100 {
		deviation, heap, skew := math.Exp(3*random.Float64()-1), float64(random.IntN(4)), 0.4*float64(random.IntN(2))
		draw := func(r *rand.Rand) (p patient) {
			x := min(max(r.NormFloat64(), -3), 3)
			p.truth = 50 + deviation*(x+skew*(x*x-1))
			if heap > 0 {
				p.truth = heap * math.Round(p.truth/heap)
			}
			p.by[0].values = []float32{50}
			return p
		}
		p := populationOf(cohortKind{target: numberOn(grid.OfValues(nil, 64, 15+10*random.Float64(), 100, 0), 0), draw: draw}, trialNoises[0], false, records)
		r2 := p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(*wire.Row) {}).Metrics.R2
		shown += int(oneIf(r2 != nil))
		if r2 != nil && *r2 > 0 {
			t.Errorf("with a deviation of %.2f, in heaps of %g, a constant has an R² of %.4f", deviation, heap, *r2)
		}
	}
	if shown < 25 {
		t.Errorf("only %d scores have an R²", shown)
	}
}

// F261: R² was held to what the bins explain, which is little if they were fitted to a sample that lacks the records that matter.
func TestR2DoesNotRestOnTheBins(t *testing.T) {
	const records, fittedTo = 8000, 2000
	for _, resolution := range []float64{0.1, 1} {
		for _, slope := range []float64{0, 0.05, 0.2} {
			for _, ofFlag := range []float64{0, 3, 9} {
				drawn := 0
				draw := func(r *rand.Rand) (p patient) {
					drawn++
					expected := 1.5 + slope*float64(2*r.IntN(2)-1) + ofFlag*oneIf(drawn > fittedTo && drawn%150 == 0)
					p.truth, p.by[0].values = resolution*math.Round((expected+r.ExpFloat64()-1)/resolution), []float32{float32(expected)}
					return p
				}
				number := numberOn(gridFor(draw, 64, 90), 0)
				number.Resolution, drawn = float32(resolution), 0
				p, random := populationOf(cohortKind{target: number, draw: draw}, trialNoises[0], false, records), rand.New(rand.NewPCG(1, 1))
				counted, noise := p.countsOf(random.Perm(records)), p.noise(random)
				got := p.scoreOf(records, counted, noise, func(*wire.Row) {}).Metrics
				ofCounts := *p.scoreOf(records, counted, noise, func(row *wire.Row) { row.Figures = 2 }).Metrics.R2
				if slope == 0 && ofFlag == 0 {
					ofCounts = min(ofCounts, 0)
				}
				if truth, ends := trueFigures(number, p.patients, 0)["r2"], got.Intervals["r2"]; got.R2 == nil {
					t.Errorf("resolution %g, slope %g, flag %g: there is no R²", resolution, slope, ofFlag)
				} else if *got.R2 != ofCounts || truth < ends[0] || truth > ends[1] {
					t.Errorf("resolution %g, slope %g, flag %g: R² is %.4f in %.4f, by the counts %.4f, and truly %.4f", resolution, slope, ofFlag, *got.R2, ends, ofCounts, truth)
				}
			}
		}
	}
}

// F260: under a clip, the best constant for skewed truths is near their mode, and the baselines took their mean and median.
func TestNoConstantBeatsTheBaselineOfClippedErrors(t *testing.T) {
	const records = 10_000
	for _, clip := range []float64{3, 7} {
		for _, noise := range []trialNoise{trialNoises[0], trialNoises[1]} {
			for _, constant := range []float32{2, 3, 3.5, 6} {
				draw := func(r *rand.Rand) (p patient) {
					p.truth, p.by[0].values = min(math.Exp(1.3+1.1*r.NormFloat64()), 90), []float32{constant}
					return p
				}
				p, random := populationOf(cohortKind{target: numberOn(gridFor(draw, 64, 90), clip), draw: draw}, noise, false, records), rand.New(rand.NewPCG(1, 1))
				s := p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(*wire.Row) {})
				if r2 := s.Metric("clipped_r2"); r2 != nil && *r2 > 0.02*oneIf(noise.terms != nil) {
					t.Errorf("clip %g, %s: always %g has an R² of %.4f", clip, noise.name, constant, *r2)
				} else if r2 == nil && clip == 7 {
					t.Errorf("clip %g, %s: R² is left out, because %s", clip, noise.name, s.Metrics.LeftOut["clipped_r2"])
				}
				for _, name := range []string{"clipped_mae", "clipped_rmse"} {
					if got, baseline := *s.Metric(name), *s.Baseline(name); got < 0.98*baseline {
						t.Errorf("clip %g, %s: always %g has a %s of %.4f, and the baseline is %.4f", clip, noise.name, constant, name, got, baseline)
					}
				}
			}
		}
	}
}

// F351: whole numbers that each had a row were still taken to lie at its ends.
func TestR2AllowsLittleForRoundingIfEachRecordedValueHasARow(t *testing.T) {
	const records = 5000
	number := numberOn(grid.OfValues(nil, 64, 110, 170, 1), 0)
	number.Resolution = 1
	p, random := populationOf(cohortKind{target: number, draw: ofNumbers(sodium, 0.6)}, trialNoises[0], false, records), rand.New(rand.NewPCG(1, 1))
	if old := p.scoreOf(records, p.countsOf(random.Perm(records)), p.noise(random), func(row *wire.Row) { row.Figures = 2 }); old.AllErrata != nil {
		t.Errorf("R² is in %.4f, and has the errata %v", old.Metrics.Intervals["r2"], old.AllErrata)
	}

	// Nothing holds a hospital to the resolution, so the intervals must cover finer truths too.
	for name, at := range map[string]func(float64) float64{
		"whole": sodium, "halves": func(x float64) float64 { return math.Round(278+3*x) / 2 },
		"fine": func(x float64) float64 { return 139 + x }, "skewed": func(x float64) float64 { return 110 + stay(x)/3 },
	} {
		all := populationOf(cohortKind{target: number, draw: ofNumbers(at, 0.6)}, trialNoises[0], false, 20_000).cover(t, records, 30)
		if c := all["r2 in part 0"]; c.shown == 0 || c.isTooLow() {
			t.Errorf("%s: %d of %d intervals miss", name, c.missed, c.shown)
		}
	}
}
