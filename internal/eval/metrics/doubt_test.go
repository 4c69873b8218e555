package metrics

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A tally counts how often each figure is given, how often its interval misses, and how far off it is at worst.
type tally struct{ given, missed, worst map[string]float64 }

func newTally() tally { return tally{map[string]float64{}, map[string]float64{}, map[string]float64{}} }

func (t tally) add(m Metrics, truth map[string]float64) {
	for name, ends := range m.Intervals {
		if want, found := truth[name]; found {
			t.given[name]++
			t.missed[name] += one(want < ends[0] || ends[1] < want)
			t.worst[name] = max(t.worst[name], math.Abs(*m.Named(name)-want))
		}
	}
}

// require allows for the chance in so many tries.
func (t tally) require(test *testing.T, setting string) {
	test.Helper()
	for name, given := range t.given {
		if t.missed[name] > 0.07*given+2*math.Sqrt(0.07*given)+1 {
			test.Errorf("%s: %s is given %v times, and its interval misses in %v", setting, name, given, t.missed[name])
		}
	}
}

func byName(m Metrics) map[string]float64 {
	figures := map[string]float64{}
	for name := range m.Intervals {
		figures[name] = *m.Named(name)
	}
	return figures
}

// expected returns a calibrated model's counts in bins that are fitted to it.
func expected(prevalence, skill, records float64) Counts {
	r, p := rand.New(rand.NewPCG(1, 2)), patients(prevalence, skill)
	risks := make([]float32, 5000)
	for i := range risks {
		_, _, risk := p.draw(r)
		risks[i] = float32(risk)
	}
	table := target.Tables([]*wire.Target{target.Numbered(2, 32)})[0]
	c := Counts{Table: table, Bins: must(binning.New(table.Target, binning.Choose(table.Target, true, risks))), Matrix: [][]uint64{{0, 0}, {0, 0}}}
	for label, share := range []float64{1 - prevalence, prevalence} {
		below := func(risk float32) float64 {
			mean := math.Log(prevalence/(1-prevalence)) + (float64(label)-0.5)*skill*skill
			return share * records / 2 * math.Erfc((mean-math.Log(float64(risk)/(1-float64(risk))))/skill/math.Sqrt2)
		}
		row := make([]uint64, 32)
		for bin := range row {
			low, high := c.Bins.Range(bin)
			row[bin] = uint64(math.Round(below(high) - below(low)))
			c.Matrix[label][c.Bins.Class(bin)] += row[bin]
		}
		c.Histogram = append(c.Histogram, row)
	}
	return c
}

// The noise runs from slight to swamping, so each figure passes through the sizes at which it is given only now and then.
func TestWhateverNoiseLeavesIsNearAndCovered(t *testing.T) {
	for _, prevalence := range []float64{0.3, 0.05, 0.005} {
		for _, skill := range []float64{0.3, 1.2, 2.5} {
			t.Run(fmt.Sprint(prevalence, " ", skill), func(t *testing.T) {
				t.Parallel()
				r, counts := rand.New(rand.NewPCG(3, 4)), expected(prevalence, skill, 4e6)
				truth := byName(must(counts.Metrics()))
				truth["auroc"] = math.Erfc(-skill/2) / 2
				for sigma := 20.0; sigma < 1e5; sigma *= 1.3 {
					seen := newTally()
					for range 300 {
						noisy := withNoise(r, counts, sigma)
						if r.IntN(2) == 0 {
							noisy.Signed.Records = 0 // as in a subgroup
						}
						seen.add(must(noisy.Metrics()), truth)
					}
					seen.require(t, fmt.Sprintf("sigma %.0f", sigma))
					for name, gap := range seen.worst {
						if gap > 5*MostNoise {
							t.Errorf("sigma %.0f: %s is given, and is off by %.2f", sigma, name, gap)
						}
					}
				}
			})
		}
	}
}

// On a rare outcome, a small test set often has no record that is flagged, and the figures are given just when it has one by chance.
func TestIntervalsHoldWhereAFigureIsOftenUndefined(t *testing.T) {
	for _, shares := range [][4]float64{{0.9, 0.002, 0.096, 0.002}, {0.98, 0.001, 0.018, 0.001}, {0.97, 0.02, 0.005, 0.005}, {0.99, 0.0005, 0.009, 0.0005}, {0.989, 0.001, 0.002, 0.008}, {0.7, 0.0005, 0.299, 0.0005}} {
		cells := func(of func(int) float64) Counts {
			return Counts{Matrix: [][]uint64{{uint64(of(0)), uint64(of(1))}, {uint64(of(2)), uint64(of(3))}}}
		}
		r, truth := rand.New(rand.NewPCG(5, 6)), byName(must(cells(func(i int) float64 { return 1e9 * shares[i] }).Metrics()))
		for _, records := range []int{30, 100, 300, 1000, 3000} {
			seen := newTally()
			for range 1000 {
				var drawn [4]float64
				for range records {
					cell := 0
					for left := r.Float64() - shares[0]; left > 0 && cell < 3; left -= shares[cell] {
						cell++
					}
					drawn[cell]++
				}
				seen.add(must(cells(func(i int) float64 { return drawn[i] }).Metrics()), truth)
			}
			seen.require(t, fmt.Sprint(shares, " on ", records))
		}
	}
}

// So many records leave next to no error of sampling, so an interval holds only if it allows for the table's rounding.
func TestIntervalsHoldTheExactFigures(t *testing.T) {
	all := slices.Clone(cohorts)
	for _, miss := range []float64{0.02, 0.1, 0.18, 0.4, 1} {
		all = append(all, followed(fmt.Sprint("hazard ", 0.3/miss), 0.3/miss, 3000, 9000),
			cohort{fmt.Sprint("normal ", miss), false, func(r *rand.Rand) (float64, bool, float64) {
				known := 100 + 10*r.NormFloat64()
				return known + 10*miss*r.NormFloat64(), false, known
			}},
			cohort{fmt.Sprint("skewed ", miss), false, func(r *rand.Rand) (float64, bool, float64) {
				known := 1 + 0.7*r.NormFloat64()
				return min(math.Exp(known+0.7*miss*r.NormFloat64()), 80), false, min(math.Exp(known), 80)
			}})
	}
	for _, c := range all {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			sizes := [][2]int{{64, 64}, {24, 16}}
			if c.isTime {
				sizes = [][2]int{{12, 24}, {8, 16}}
			}
			r := rand.New(rand.NewPCG(1, 2))
			sample, test := c.records(r, 2000), c.records(r, 200_000)
			if !c.isTime { // a hospital cannot enrol a value that is off the grid
				sample.Truths[0], sample.Truths[1] = slices.Min(test.Truths), slices.Max(test.Truths)
			}
			truth := map[string]float64{}
			if c.isTime {
				truth["c_index"] = test.sampledConcordance(r)
			} else {
				truth = test.naive()
				var mean, spread, bias float64
				for i, x := range test.Truths {
					mean, spread, bias = mean+x/200_000, spread+x*x/200_000, bias+(float64(test.Predictions[i])-x)/200_000
				}
				truth["r2"], truth["mean_error"] = 1-square(truth["rmse"])/(spread-mean*mean), bias
			}
			for _, size := range sizes {
				counts := test.countIn(sample.chosen(size[0], size[1]))
				scored := must(Score(counts))[0]
				m := scored.rough // with those that are left out, for a model that is finer than its table
				if isOrdinary := truth["r2"] < 0.7 && truth["c_index"] < 0.8; isOrdinary && len(scored.Figures.LeftOut) > len(m.LeftOut) {
					t.Errorf("%v: an ordinary model has %v left out", size, scored.Figures.LeftOut)
				}
				for plain, want := range truth {
					name := counts.Figure(plain)
					got, ends := *m.Named(name), m.Intervals[name]
					t.Logf("%v: %s is %.4f for %.4f, in %.4f", size, name, got, want, ends)
					if want < ends[0] || ends[1] < want {
						t.Errorf("%v: %s is %.4f, and its interval is %.4f", size, name, want, ends)
					}
					if isError := plain == "mae" || plain == "rmse"; isError && math.Abs(got/want-1) > mostBlurShare && !slices.Contains(m.Blurred, name) {
						t.Errorf("%v: %s is %.4f for %.4f, and nothing says so", size, name, got, want)
					}
				}
			}
		})
	}
}

// sampledConcordance is Harrell's C-index on five million pairs.
func (o outcomeCase) sampledConcordance(r *rand.Rand) float64 {
	var right, pairs float64
	for range 5_000_000 {
		i, j := r.IntN(len(o.Truths)), r.IntN(len(o.Truths))
		if o.Events[i] == 1 && (o.Truths[j] > o.Truths[i] || (o.Truths[j] == o.Truths[i] && o.Events[j] == 0)) {
			right, pairs = right+one(o.Predictions[i] > o.Predictions[j]), pairs+1
		}
	}
	return right / pairs
}

// Each noisy score is of two like targets, so that it also has a mean. The constant model tries each of its bins.
func TestNoiseLiftsNoConstantTimeOrNumberClearOfChance(t *testing.T) {
	for _, c := range cohorts {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r, names, steps := rand.New(rand.NewPCG(1, 2)), []string{"clipped_mae", "clipped_rmse", "clipped_r2"}, 24
			if c.isTime {
				names, steps = []string{"c_index"}, 8
			}
			good := c.records(r, 200_000).countIn(c.records(r, 2000).chosen(steps, 16))
			truth := byName(must(good.Metrics()))
			for sigma := 2.0; sigma < 3000; sigma *= 2 {
				seen := newTally()
				for try := range 160 {
					constant := good
					constant.Histogram = nil
					for _, row := range good.values().rows {
						constant.Histogram = append(constant.Histogram, make([]uint64, 16))
						constant.Histogram[len(constant.Histogram)-1][try%16] = uint64(row)
					}
					other := withNoise(r, constant, sigma)
					other.Of = 1
					blind := must(Score(withNoise(r, constant, sigma), other))[:1+try/16%2]
					honest := must(Score(withNoise(r, good, sigma)))
					seen.add(honest[0].Figures, truth)
					for _, name := range names {
						if figure := new(blind.Overall()).Named(name); blind.Standing(name, figure) == Clear {
							t.Fatalf("with a sigma of %v, a constant's %s of %v is taken for better than chance", sigma, name, *figure)
						}
						if sigma <= 4 && honest.Standing(name, honest[0].Figures.Named(name)) != Clear {
							t.Fatalf("with a sigma of %v, a good model has no rank by %s: %+v", sigma, name, honest[0].Figures.LeftOut)
						}
					}
				}
				seen.require(t, fmt.Sprint("sigma ", sigma))
			}
		})
	}
}
