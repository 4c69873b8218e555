package metrics

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func requireCovered(t *testing.T, setting string, m Metrics, truth map[string]float64) {
	t.Helper()
	for name, want := range truth {
		if ends, given := m.Intervals[name]; given && (want < ends[0]-1e-6 || ends[1]+1e-6 < want) {
			t.Errorf("%s: %s is %.4f for %.4f, in %.4f", setting, name, *m.Named(name), want, ends)
		}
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

// figuresOfRisks works out those of the exact risks.
func figuresOfRisks(labels []int, risks []float32) map[string]float64 {
	order := make([]int, len(risks))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(risks[b], risks[a]) })
	var found, alarms, right, precisions, squares float64
	for _, i := range order {
		label := float64(labels[i])
		found, alarms = found+label, alarms+1-label
		right, precisions, squares = right+(1-label)*found, precisions+label*found/(found+alarms), squares+square(float64(risks[i])-label)
	}
	return map[string]float64{"auroc": right / (found * alarms), "average_precision": precisions / found, "brier": squares / (found + alarms)}
}

// The bins are fitted to a sample that is tiny, or whose log odds are shifted, or spread otherwise than the records'.
func TestIntervalsHoldInBinsThatDoNotFit(t *testing.T) {
	samples := []struct {
		shift, spread float64
		records       int
	}{{0, 1, 2000}, {0, 1, 20}, {-2, 1, 2000}, {2, 1, 2000}, {-5, 1, 2000}, {5, 1, 2000}, {0, 0.1, 2000}, {-3, 0.1, 2000}, {0, 4, 2000}}
	for _, prevalence := range []float64{0.3, 0.02} {
		for _, skill := range []float64{0.5, 1.2, 3} {
			t.Run(fmt.Sprint(prevalence, " ", skill), func(t *testing.T) {
				t.Parallel()
				r, p, usual := rand.New(rand.NewPCG(1, 2)), patients(prevalence, skill), math.Log(prevalence/(1-prevalence))
				labels, risks := make([]int, 500_000), make([]float32, 500_000)
				for i := range risks {
					label, _, risk := p.draw(r)
					labels[i], risks[i] = label, float32(risk)
				}
				truth := figuresOfRisks(labels, risks)
				for _, s := range samples {
					var sample []float32
					for _, risk := range risks[:s.records] {
						odds := (math.Log(float64(risk)/(1-float64(risk)))-usual)*s.spread + usual + s.shift
						sample = append(sample, float32(1/(1+math.Exp(-odds))))
					}
					for _, bins := range []int{4, 8, 32, 64} {
						table := target.Tables([]*wire.Target{target.Numbered(2, bins)})[0]
						c := emptyCounts(table, binning.Choose(table.Target, bins == 32, sample))
						for i, risk := range risks {
							class := int(one(risk > 0.5))
							c.Histogram[labels[i]][c.Bins.Of(risk, class)]++
							c.Matrix[labels[i]][class]++
						}
						requireCovered(t, fmt.Sprint(bins, " bins from ", s), must(c.Metrics()), truth)
					}
				}
			})
		}
	}
}

// requireNumberCovered fits the bins to a sample whose predictions are scaled by a factor.
func requireNumberCovered(t *testing.T, sample, test outcomeCase, factor float32) {
	sample.Truths[0], sample.Truths[1] = slices.Min(test.Truths), slices.Max(test.Truths)
	for i := range sample.Predictions {
		sample.Predictions[i] *= factor
	}
	for _, size := range [][2]int{{64, 64}, {24, 16}} {
		counts := test.countIn(sample.chosen(size[0], size[1]))
		requireCovered(t, fmt.Sprint(size, " at ", factor), must(counts.Metrics()), test.errorsIn(counts.Bins))
	}
}

// errorsIn works out the errors record by record, both as they are and with the predictions clipped to some bins.
func (o outcomeCase) errorsIn(bins *binning.Bins) map[string]float64 {
	all, n := map[string]float64{}, float64(len(o.Truths))
	for prefix, ends := range map[string][2]float32{"": {-math.MaxFloat32, math.MaxFloat32}, "clipped_": {bins.Risks[0], bins.Risks[bins.Len()-1]}} {
		var mean, squares, bias, absolute, squared float64
		for i, x := range o.Truths {
			miss := float64(min(max(o.Predictions[i], ends[0]), ends[1])) - x
			mean, squares, bias, absolute, squared = mean+x/n, squares+x*x/n, bias+miss/n, absolute+math.Abs(miss)/n, squared+miss*miss/n
		}
		all[prefix+"mae"], all[prefix+"rmse"], all[prefix+"r2"], all[prefix+"mean_error"] = absolute, math.Sqrt(squared), 1-squared/(squares-mean*mean), bias
	}
	return all
}

func TestIntervalsHoldOnOddNumbers(t *testing.T) {
	// Each gives a truth and a prediction, from two normal draws and the size of the model's error.
	for name, draw := range map[string]func(r *rand.Rand, known, miss float64) (float64, float64){
		"costs": func(_ *rand.Rand, x, e float64) (float64, float64) {
			return math.Exp(7 + 1.6*x + e), math.Exp(7 + 1.6*x)
		},
		"heaped":  func(_ *rand.Rand, x, e float64) (float64, float64) { return 10 * math.Round(13+1.5*x+e), 130 + 15*x },
		"uniform": func(_ *rand.Rand, x, e float64) (float64, float64) { return 50*math.Erfc(x) + 10*e, 50 * math.Erfc(x) },
		"mostly none": func(r *rand.Rand, x, e float64) (float64, float64) {
			if r.Float64() < 0.7 {
				return 0, math.Abs(e)
			}
			return min(math.Exp(2+x+e/2), 500), math.Exp(2 + x)
		},
		"doses": func(r *rand.Rand, _, e float64) (float64, float64) {
			dose := []float64{2.5, 5, 7.5, 10, 20, 40}[r.IntN(6)]
			return dose, dose + e
		},
		"grades": func(r *rand.Rand, _, e float64) (float64, float64) {
			grade := float64(r.IntN(5))
			return grade, grade + e
		},
		"two groups": func(r *rand.Rand, x, e float64) (float64, float64) {
			known := float64(100*r.IntN(2)) + x
			return known + e, known
		},
	} {
		for _, miss := range []float64{0, 0.02, 0.2, 1} {
			t.Run(fmt.Sprint(name, " ", miss), func(t *testing.T) {
				t.Parallel()
				r, c := rand.New(rand.NewPCG(1, 2)), cohort{name, false, func(r *rand.Rand) (float64, bool, float64) {
					truth, prediction := draw(r, r.NormFloat64(), miss*r.NormFloat64())
					return truth, false, prediction
				}}
				test := c.records(r, 200_000)
				requireNumberCovered(t, c.records(r, 2000), test, 1)
				requireNumberCovered(t, c.records(r, 2000), test, 0.6)
			})
		}
	}
}

// One prediction in 5,000 is twenty times too large, and the sample has none of those. The smaller table, which goes with noise, has no spare bins,
// so its errors are those of the clipped model, and must be named so.
func TestARareWildPredictionShowsInRMSE(t *testing.T) {
	r, c := rand.New(rand.NewPCG(1, 2)), cohorts[3]
	sample, test := c.records(r, 2000), c.records(r, 200_000)
	for i := 0; i < len(test.Predictions); i += 5000 {
		test.Predictions[i] *= 20
	}
	requireNumberCovered(t, sample, test, 1)

	// Neither a target that lacks its mark, nor bins that a team made without spares, nor noise lets a plain error through.
	unmarked, own := sample.chosen(24, 16), sample.chosen(64, 64)
	unmarked.Clipped, own.Bins = false, must(binning.New(own.Target, binning.ChooseValues(64, sample.Predictions, own.Grid)))
	for name, counts := range map[string]Counts{
		"marked": withNoise(r, test.countIn(sample.chosen(24, 16)), 2), "unmarked": test.countIn(unmarked), "own bins": test.countIn(own),
		"noise": withNoise(r, test.countIn(sample.chosen(64, 64)), 0.1),
	} {
		m, truth := must(counts.Metrics()), test.errorsIn(counts.Bins)
		requireCovered(t, name, m, truth)
		if m.MAE != nil || m.RMSE != nil || m.R2 != nil || m.MeanError != nil || m.ClippedRMSE == nil || m.BinsCouldHide["clipped_rmse"] == 0 {
			t.Errorf("%s: got %v, and left out %v", name, m.Intervals, m.LeftOut)
		}
	}
}

// The errors of a model with a few wild predictions are near the truth, or are left out, and then so is a mean with them in it.
func TestWildPredictionsSpoilNoErrorWithExactCounts(t *testing.T) {
	for _, c := range cohorts[3:] {
		r := rand.New(rand.NewPCG(1, 2))
		like, tame := c.records(r, 2000).chosen(64, 64), c.records(r, 50_000)
		other := tame.countIn(like)
		other.Of = 1
		if m := must(other.Metrics()); m.LeftOut != nil {
			t.Errorf("%s, with no wild prediction: %v", c.name, m.LeftOut)
		}
		for _, every := range []int{100, 1000, 5000, 50_000} {
			for _, factor := range []float32{-1e6, -20, -1, 0, 1.5, 2, 5, 20, 1e6} {
				test := tame
				test.Predictions = slices.Clone(tame.Predictions)
				for i := 0; i < len(test.Predictions); i += every {
					test.Predictions[i] *= factor
				}
				setting, tables := fmt.Sprint(c.name, ", one in ", every, " times ", factor), must(Score(test.countIn(like), other))
				m, mean := tables[0].Figures, tables.Overall()
				requireCovered(t, setting, m, test.naive())
				for name, want := range test.naive() {
					switch got := m.Named(name); {
					case got == nil && (m.LeftOut[name] != strayed || mean.LeftOut[name] != strayed || mean.Named(name) != nil):
						t.Errorf("%s: %s is left out with %v, and its mean with %v", setting, name, m.LeftOut, mean.LeftOut)
					case got != nil && math.Abs(*got/want-1) > mostBlurShare:
						t.Errorf("%s: %s is %.4f for %.4f", setting, name, *got, want)
					}
				}
			}
		}
	}
}

// requireCIndexNear counts a model's patients in the smallest table that is held to the limit.
func requireCIndexNear(t *testing.T, skill, meanFollowUp float64) {
	o := followed("", skill, 3000, meanFollowUp).records(rand.New(rand.NewPCG(1, 2)), 10_000)
	o.Sample = 2000
	m, exact := must(o.countIn(o.chosen(8, 16)).Metrics()), o.naive()
	requireCovered(t, fmt.Sprint(skill, " for ", meanFollowUp), m, exact)
	if m.CIndex != nil && math.Abs(*m.CIndex-exact["c_index"]) > 0.005 {
		t.Errorf("with a skill of %v and a follow-up of %v, a C-index of %.4f is given as %.4f", skill, meanFollowUp, exact["c_index"], *m.CIndex)
	}
}

func TestAGoodModelsCIndexIsCloseInEightIntervals(t *testing.T) {
	for _, skill := range []float64{0.5, 1, 1.5} {
		for _, meanFollowUp := range []float64{300, 9000, 1e9} {
			requireCIndexNear(t, skill, meanFollowUp)
		}
	}
}

// Nobody is censored, and the C-index is 0.88.
func TestAVeryStrongModelsCIndexIsCloseOrLeftOut(t *testing.T) {
	requireCIndexNear(t, 3, 1e9)
}

// In the default tables, with noise and without, a C-index is close whenever it is given, and is given up to 0.9 at least.
func TestACIndexInADefaultTableIsCloseOrLeftOut(t *testing.T) {
	for _, skill := range []float64{1, 2, 3, 3.5, 4, 5, 8, 15} {
		for _, meanFollowUp := range []float64{300, 9000, 1e9} {
			o := followed("", skill, 3e4, 10*meanFollowUp).records(rand.New(rand.NewPCG(1, 2)), 8000)
			o.Sample = 2000
			exact := o.naive()["c_index"]
			for _, steps := range []int{8, 12} {
				switch m := must(o.countIn(o.chosen(steps, 24)).Metrics()); {
				case m.CIndex == nil && (exact < 0.9 || m.LeftOut["c_index"] != tooFine):
					t.Errorf("in %d intervals, a C-index of %.4f is left out: %v", steps, exact, m.LeftOut)
				case m.CIndex != nil && math.Abs(*m.CIndex-exact) > 0.005:
					t.Errorf("in %d intervals, a C-index of %.4f is given as %.4f", steps, exact, *m.CIndex)
				}
			}
		}
	}
}

// Bins lose nothing of a strong model that has a few grades, and coarse ones of a team's own still give a figure with its bound.
func TestACIndexIsGivenForGradesAndInCoarseBins(t *testing.T) {
	o := followed("", 8, 3000, 1e12).records(rand.New(rand.NewPCG(1, 2)), 8000)
	o.Sample = 2000
	coarse := o.chosen(12, 24)
	coarse.Bins = must(binning.New(coarse.Target, binning.ChooseValues(24, []float32{-100, -50, 0, 50, 100}, nil)))
	for i, risk := range o.Predictions {
		o.Predictions[i] = float32(math.Floor(10 * math.Erfc(-float64(risk)/8/math.Sqrt2)))
	}
	for name, like := range map[string]Counts{"20 grades": o.chosen(12, 24), "coarse bins": coarse} {
		m := must(o.countIn(like).Metrics())
		if m.CIndex == nil || math.Abs(*m.CIndex-o.naive()["c_index"]) > m.BinsCouldHide["c_index"] {
			t.Errorf("%s: got %v, and left out %v", name, m.Intervals, m.LeftOut)
		}
	}
}

// The model tells the first interval from the rest and knows nothing more, so extrapolation flatters it.
func TestTheIntervalOfACIndexAllowsForItsExtrapolation(t *testing.T) {
	for _, days := range []float64{125, 375, 500} {
		r, c := rand.New(rand.NewPCG(1, 2)), cohort{"", true, func(r *rand.Rand) (float64, bool, float64) {
			time := 1000 * r.Float64()
			return time, true, one(time < days) + r.Float64()/100
		}}
		test := c.records(r, 200_000)
		m := must(test.countIn(c.records(r, 20_000).chosen(8, 16)).Metrics())
		requireCovered(t, fmt.Sprint(days), m, map[string]float64{"c_index": test.sampledConcordance(r)})
	}
}

// Widening every interval would pass the tests above.
func TestAnOrdinaryScoreIsNotCalledBlurred(t *testing.T) {
	for _, records := range []int{300, 3000, 100_000} {
		r := rand.New(rand.NewPCG(1, 2))
		for _, c := range cohorts[3:] {
			if m := must(c.records(r, records).countIn(c.records(r, 2000).chosen(64, 64)).Metrics()); m.Blurred != nil {
				t.Errorf("%s on %d records: %v", c.name, records, m.Blurred)
			}
		}
		for _, p := range []population{patients(0.3, 0.5), patients(0.3, 3), patients(0.1, 1.2), patients(0.02, 1.2), patients(0.02, 3)} {
			risks := make([]float32, 2000)
			for i := range risks {
				_, _, risk := p.draw(r)
				risks[i] = float32(risk)
			}
			table := target.Tables([]*wire.Target{target.Numbered(2, 64)})[0]
			c := emptyCounts(table, binning.Choose(table.Target, false, risks))
			for range records {
				label, class, risk := p.draw(r)
				c.Histogram[label][c.Bins.Of(float32(risk), class)]++
				c.Matrix[label][class]++
			}
			if m := must(c.Metrics()); m.Blurred != nil {
				t.Errorf("%s on %d records: %v", p.name, records, m.Blurred)
			}
		}
	}
}

// A strong model that was shrunk hard keeps its risks close to one half, so the spacings that go by risk give it next to no bins.
func TestBinsForNoiseShowAShrunkModelOfACommonOutcome(t *testing.T) {
	for _, skill := range []float64{1.2, 1.5, 1.8, 2.1} {
		r := rand.New(rand.NewPCG(1, 2))
		labels, risks := make([]int, 300_000), make([]float32, 300_000)
		for i := range risks {
			labels[i] = i % 2
			risks[i] = float32(0.5 + (r.NormFloat64()+skill*(float64(labels[i])-0.5))/200)
		}
		table := target.Tables([]*wire.Target{target.Numbered(2, 32)})[0]
		c := emptyCounts(table, binning.Choose(table.Target, true, risks[:2000]))
		for i, risk := range risks {
			class := int(one(risk > 0.5))
			c.Histogram[labels[i]][c.Bins.Of(risk, class)]++
			c.Matrix[labels[i]][class]++
		}
		got, want := *must(c.Metrics()).AUROC, figuresOfRisks(labels, risks)["auroc"]
		if math.Abs(got-want) > 0.002 {
			t.Errorf("an AUROC of %.4f is given as %.4f", want, got)
		}
	}
}

// The bins are fitted to risks that are shifted, or spread otherwise than the records'. With noise, the worst of them give no figure.
func TestTheIntervalOfACIndexHoldsInBinsThatDoNotFit(t *testing.T) {
	for _, c := range []cohort{followed("middling", 1, 3000, 9000), followed("strong", 4, 3000, 9000), followed("few die", 3, 3e4, 300)} {
		r := rand.New(rand.NewPCG(1, 2))
		test := c.records(r, 100_000)
		truth := map[string]float64{"c_index": test.sampledConcordance(r)}
		for _, s := range [][2]float32{{4, 1}, {-4, 1}, {0, 0.2}, {0, 5}, {0, 30}} {
			sample := c.records(r, 2000)
			for i, risk := range sample.Predictions {
				sample.Predictions[i] = s[0] + s[1]*risk
			}
			counts := test.countIn(sample.chosen(8, 24))
			requireCovered(t, fmt.Sprint(c.name, s), must(counts.Metrics()), truth)
			if m := must(withNoise(r, counts, 10).Metrics()); s[1] == 30 && m.LeftOut["c_index"] != badBins {
				t.Errorf("%s: with noise, got %v and left out %v", c.name, m.Intervals, m.LeftOut)
			}
		}
	}
}

// One model is the wrong way round, and the other keeps its risks near one half. Each is also scored on its lowest and its highest risks alone, as in a subgroup.
func TestIntervalsHoldForReversedAndShrunkModels(t *testing.T) {
	for _, factor := range []float64{-1, 0.02} {
		r, p := rand.New(rand.NewPCG(1, 2)), patients(0.3, 1.5)
		var sample []float32
		labels, risks := map[bool][]int{}, map[bool][]float32{}
		for range 300_000 {
			label, _, risk := p.draw(r)
			odds := math.Log(risk / (1 - risk))
			group, given := odds+r.NormFloat64() > 0, float32(1/(1+math.Exp(-factor*odds)))
			sample, labels[group], risks[group] = append(sample, given), append(labels[group], label), append(risks[group], given)
		}
		for group := range labels {
			for _, bins := range []int{8, 32, 64} {
				table := target.Tables([]*wire.Target{target.Numbered(2, bins)})[0]
				c := emptyCounts(table, binning.Choose(table.Target, bins == 32, sample[:2000]))
				for i, risk := range risks[group] {
					class := int(one(risk > 0.5))
					c.Histogram[labels[group][i]][c.Bins.Of(risk, class)]++
					c.Matrix[labels[group][i]][class]++
				}
				requireCovered(t, fmt.Sprint(factor, group, bins), must(c.Metrics()), figuresOfRisks(labels[group], risks[group]))
			}
		}
	}
}

// Rounding to the default table adds an error of its own, which is a large share of a very good model's. A few far misses
// take R² under 0.95, and leave MAE nearly as small.
func TestTheErrorOfAVeryGoodModelIsCloseOrLeftOut(t *testing.T) {
	for _, farMisses := range []float64{0, 0.02} {
		r, c := rand.New(rand.NewPCG(1, 2)), cohort{"prices", false, func(r *rand.Rand) (float64, bool, float64) {
			known := 1 + 0.7*r.NormFloat64()
			truth := known + 0.03*r.NormFloat64()
			if r.Float64() < farMisses {
				truth++
			}
			return min(math.Exp(truth), 20), false, min(math.Exp(known), 20)
		}}
		sample, test := c.records(r, 2000), c.records(r, 50_000)
		sample.Truths[0], sample.Truths[1] = slices.Min(test.Truths), slices.Max(test.Truths)
		counts := test.countIn(sample.chosen(64, 64))
		m, exact := must(counts.Metrics()), test.errorsIn(counts.Bins)
		if m.MAE != nil && math.Abs(*m.MAE/exact["mae"]-1) > 0.02 {
			t.Errorf("at an R² of %.3f, an MAE of %.4f is given as %.4f", exact["r2"], exact["mae"], *m.MAE)
		}
	}
}
