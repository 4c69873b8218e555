package metrics

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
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
	c := Counts{Table: table, Bins: must(binning.New(table.Target, binfit.Fit(table, true, risks))), Matrix: [][]uint64{{0, 0}, {0, 0}}}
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
						if merit := blind.Merit(name); merit.Standing == Clear {
							t.Fatalf("with a sigma of %v, a constant's %s of %v is taken for better than chance", sigma, name, *merit.Figure)
						}
						if sigma <= 4 && honest.Merit(name).Standing != Clear {
							t.Fatalf("with a sigma of %v, a good model has no rank by %s: %+v", sigma, name, honest[0].Figures.LeftOut)
						}
					}
				}
				seen.require(t, fmt.Sprint("sigma ", sigma))
			}
		})
	}
}

// A weak model's sensitivity is 0 on each label, and noise can only raise that.
func TestAMeansIntervalAllowsForNoiseThatIsClipped(t *testing.T) {
	for _, c := range []struct{ prevalence, skill float64 }{{0.02, 0.3}, {0.02, 1.2}, {0.3, 1.2}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			r, counts := rand.New(rand.NewPCG(3, 4)), expected(c.prevalence, c.skill, 4e6)
			truth := byName(must(counts.Metrics()))
			for sigma := 100.0; sigma < 1e5; sigma *= 1.5 {
				seen := newTally()
				for range 100 {
					labels := make([]Counts, 14)
					for i := range labels {
						labels[i] = withNoise(r, counts, sigma)
						labels[i].Of = i
					}
					seen.add(must(Score(labels...)).Overall(), truth)
				}
				seen.require(t, fmt.Sprintf("sigma %.0f", sigma))
			}
		})
	}
}

// Each point is held against that of the same bins without noise.
func TestCurvesOfTimesAndNumbersAllowForNoise(t *testing.T) {
	for _, c := range cohorts {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(1, 2))
			like := c.records(r, 2000).chosen(24, 16)
			if c.isTime {
				like = c.records(r, 2000).chosen(8, 16)
			}
			counts := c.records(r, 400_000).countIn(like)
			exact := counts.values()
			for sigma := 20.0; sigma < 5000; sigma *= 1.5 {
				seen := newTally()
				hold := func(want float64, ends Interval) {
					seen.given["a point"]++
					seen.missed["a point"] += one(want < ends[0] || ends[1] < want)
				}
				for range 200 {
					noisy := withNoise(r, counts, sigma).values()
					for _, g := range noisy.groups(riskGroups + (predictionGroups-riskGroups)*int(one(!c.isTime))) {
						if !c.isTime {
							want, _ := observedPoint(exact, g.from, g.to)
							if p, given := observedPoint(noisy, g.from, g.to); given {
								hold(want.Observed, p.Interval)
							}
							continue
						}
						want, got := survivalCurve(exact, g.from, g.to).Points, survivalCurve(noisy, g.from, g.to).Points
						for i := range min(len(want), len(got)) {
							hold(want[i].Survival, got[i].Interval)
						}
					}
				}
				seen.require(t, fmt.Sprintf("sigma %.0f", sigma))
			}
		})
	}
}
