package metrics

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// A kindOfNumber gives a truth and a prediction, from two normal draws: what the model knows, and what it misses.
type kindOfNumber func(r *rand.Rand, known, miss float64) (truth, prediction float64)

var kindsOfNumber = map[string]kindOfNumber{
	"normal": func(_ *rand.Rand, x, e float64) (float64, float64) { return 100 + 10*(x+e), 100 + 10*x },
	"whole":  func(_ *rand.Rand, x, e float64) (float64, float64) { return math.Round(130 + 15*(x+e)), 130 + 15*x },
	"prices": func(_ *rand.Rand, x, e float64) (float64, float64) {
		return min(math.Exp(1+0.7*(x+e)), 20), min(math.Exp(1+0.7*x), 20)
	},
	"mostly exact": func(r *rand.Rand, x, e float64) (float64, float64) {
		return 100 + 10*(x+2*e*one(r.Float64() < 0.3)), 100 + 10*x
	},
	"costs": func(_ *rand.Rand, x, e float64) (float64, float64) {
		return math.Exp(7 + 1.2*x + e), math.Exp(7 + 1.2*x)
	},
	"heaped": func(_ *rand.Rand, x, e float64) (float64, float64) { return 10 * math.Round(13+1.5*x+e), 130 + 15*x },
	"leaves": func(_ *rand.Rand, x, e float64) (float64, float64) {
		return 100 + 5*math.Round(2*x) + 10*e, 100 + 5*math.Round(2*x)
	},
	"two groups": func(r *rand.Rand, x, e float64) (float64, float64) {
		known := float64(100*r.IntN(2)) + x
		return known + e, known
	},
}

// drawn returns a sample, which reaches as far as the other records do, and those.
func (kind kindOfNumber) drawn(miss float64) (sample, test outcomeCase) {
	r, c := rand.New(rand.NewPCG(1, 2)), cohort{"", false, func(r *rand.Rand) (float64, bool, float64) {
		truth, prediction := kind(r, r.NormFloat64(), miss*r.NormFloat64())
		return truth, false, prediction
	}}
	test, sample = c.records(r, 50_000), c.records(r, 2000)
	sample.Truths[0], sample.Truths[1] = slices.Min(test.Truths), slices.Max(test.Truths)
	return sample, test
}

// That holds for a mean with such an error in it too. No ordinary model's is left out.
func TestAnErrorIsWithinItsLimitOrLeftOut(t *testing.T) {
	for kind, draw := range kindsOfNumber {
		for _, miss := range []float64{0, 0.03, 0.1, 0.18, 0.25, 0.4, 1} {
			sample, test := draw.drawn(miss)
			for size, limit := range map[[2]int]float64{{64, 64}: 0.02, {24, 16}: 0.13} {
				counts := test.countIn(sample.chosen(size[0], size[1]))
				other := counts
				other.Of = 1
				m, mean, exact := must(counts.Metrics()), must(Score(counts, other)).Overall(), test.errorsIn(counts.Bins)
				for _, name := range []string{counts.Figure("mae"), counts.Figure("rmse")} {
					setting := fmt.Sprintf("%s %v in %v: %s", kind, miss, size, name)
					switch got := m.Named(name); {
					case (got == nil) != (mean.Named(name) == nil) || (m.Merit(name) == nil) != (mean.Merit(name) == nil):
						t.Errorf("%s leaves out %v, and its mean %v", setting, m.LeftOut, mean.LeftOut)
					case got != nil && math.Abs(*got/exact[name]-1) > limit:
						t.Errorf("%s is %.4f for %.4f", setting, *got, exact[name])
					case got == nil && exact["r2"] < 0.7 && kind != "mostly exact":
						t.Errorf("%s is left out at an R² of %.2f: %v", setting, exact["r2"], m.LeftOut)
					}
				}
			}
		}
	}
}

// In bins that are spaced otherwise than the rows, these would be from 2% to 26% too high.
func TestAVeryGoodModelHasAnMAEInTheDefaultTable(t *testing.T) {
	for kind, miss := range map[string]float64{"normal": 0.18, "prices": 0.15, "mostly exact": 0.3} {
		sample, test := kindsOfNumber[kind].drawn(miss)
		counts := test.countIn(sample.chosen(64, 64))
		if m, exact := must(counts.Metrics()), test.errorsIn(counts.Bins); m.MAE == nil || math.Abs(*m.MAE/exact["mae"]-1) > 0.01 {
			t.Errorf("%s: for an MAE of %.4f, got %v and left out %v", kind, exact["mae"], m.Intervals, m.LeftOut)
		}
	}
}

// A team takes the rows for its bins where the program would not, or widens its bins, or moves their values.
func TestNoBinsGiveATeamALowerMAEThanItsModelHas(t *testing.T) {
	for kind, draw := range kindsOfNumber {
		for _, miss := range []float64{0.03, 0.18, 0.4} {
			sample, test := draw.drawn(miss)
			like, r := sample.chosen(64, 64), rand.New(rand.NewPCG(3, 4))
			exact := test.errorsIn(like.Bins)["mae"]
			for try := range 6 {
				var spread []float32 // through the rows evenly, or through only some
				for range 2000 {
					row := r.IntN(len(like.Grid) - 1 - try/2*len(like.Grid)/3)
					spread = append(spread, like.Grid[row]+r.Float32()*(like.Grid[row+1]-like.Grid[row]))
				}
				bins := binning.Choose(like.Target, false, spread)
				for bin := 1; try%2 == 1 && bin < len(bins.Edges); bin++ {
					if row, inside := target.Nearest(like.Grid, bins.Risks[bin]); inside && bins.Edges[bin-1] < like.Grid[row] && like.Grid[row] <= bins.Edges[bin] {
						bins.Risks[bin] = like.Grid[row]
					}
				}
				if m := must(test.countIn(emptyCounts(like.Table, bins)).Metrics()); m.MAE != nil && *m.MAE < 0.98*exact {
					t.Errorf("%s %v, try %d: an MAE of %.4f is given as %.4f", kind, miss, try, exact, *m.MAE)
				}
			}
		}
	}
}

// One prediction in 5,000 is twenty times too large. The team's last bins but one reach to millions, and it states a low value for the first of those.
func TestAHugeBinFlattersNoError(t *testing.T) {
	r, c := rand.New(rand.NewPCG(1, 2)), cohorts[3]
	sample, test := c.records(r, 2000), c.records(r, 50_000)
	for i := 0; i < len(test.Predictions); i += 5000 {
		test.Predictions[i] *= 20
	}
	for _, size := range [][2]int{{64, 64}, {24, 16}, {12, 8}} {
		like := sample.chosen(size[0], size[1])
		bins := binning.Choose(like.Target, false, sample.Predictions)
		for bin := size[1] - 2 - like.values().spares(); bin < len(bins.Edges); bin++ {
			bins.Edges[bin], bins.Risks[bin+1] = 1e6*float32(bin), 1e6*float32(bin+1)
		}
		counts := test.countIn(emptyCounts(like.Table, bins))
		for _, counts := range []Counts{counts, withNoise(r, counts, 2)} {
			m := must(counts.Metrics())
			for name, exact := range test.errorsIn(counts.Bins) {
				if got := m.Merit(name); got != nil {
					t.Errorf("in %v, %s is %.2f for %.2f", size, name, *got, exact)
				}
			}
		}
	}
}

// The intervals are an organiser's guess, or few, or hold a day or two each.
func TestACIndexInIntervalsThatDoNotFitIsCloseOrLeftOut(t *testing.T) {
	given := 0.0
	for _, c := range []struct {
		skill, typicalDays, shape float64
		steps                     int
		isGuess                   bool
	}{
		{2.5, 40, 1, 12, true}, {1.2, 40, 0.5, 12, true}, {3.5, 200, 1, 12, true}, {0.8, 300, 1, 8, true}, {1.2, 300, 1, 12, true},
		{0.8, 200, 1, 4, false}, {1.8, 200, 1, 6, false}, {2.5, 10, 6, 8, false},
	} {
		r, drawn := rand.New(rand.NewPCG(1, 2)), cohort{"", true, func(r *rand.Rand) (float64, bool, float64) {
			risk := c.skill * r.NormFloat64()
			event, end := c.typicalDays*math.Pow(r.ExpFloat64()/math.Exp(risk), 1/c.shape), 900*r.Float64()
			return math.Ceil(min(event, end)), event <= end, risk
		}}
		test, like := drawn.records(r, 8000), drawn.records(r, 2000).chosen(c.steps, 24)
		if c.isGuess {
			like.Grid = binning.TimeGrid(nil, c.steps, 900, 1)
		}
		m, exact := must(test.countIn(like).Metrics()), test.naive()["c_index"]
		given += one(m.CIndex != nil)
		if m.CIndex != nil && math.Abs(*m.CIndex-exact) > 0.005 {
			t.Errorf("%+v: a C-index of %.4f is given as %.4f", c, exact, *m.CIndex)
		}
	}
	if given < 2 {
		t.Error("a good guess must still give a C-index")
	}
}

// On few events, their order within the intervals moves a C-index by chance. A sample that missed the late events leaves many in the last.
func TestACIndexOnFewEventsIsCloseOrLeftOut(t *testing.T) {
	for _, c := range []cohort{followed("most die", 1, 300, 1500), followed("few die", 1, 5000, 1000)} {
		r := rand.New(rand.NewPCG(1, 2))
		for _, records := range []int{100, 200, 400, 2000} {
			var given, wrong int
			for range 40 {
				test := c.records(r, records)
				if m := must(test.countIn(c.records(r, 1000).chosen(24, 24)).Metrics()); m.CIndex != nil {
					given, wrong = given+1, wrong+int(one(math.Abs(*m.CIndex-test.naive()["c_index"]) > 0.005))
				}
			}
			if wrong > 1 || (records == 2000 && given < 40) {
				t.Errorf("%s on %d records: %d are given, and %d are wrong", c.name, records, given, wrong)
			}
		}
	}
}

// The sample's last event came early. The later ones, which the model cannot foresee, come after most have left.
func TestACIndexThatRestsOnTheLastIntervalIsCloseOrLeftOut(t *testing.T) {
	r, lateShare := rand.New(rand.NewPCG(1, 2)), 0.0
	c := cohort{"", true, func(r *rand.Rand) (float64, bool, float64) {
		risk := 2 * r.NormFloat64()
		event, end := 3000*r.ExpFloat64()/math.Exp(risk), 100+50*r.Float64()
		if event > 100 && r.Float64() < lateShare {
			return 200 + 100*r.Float64(), true, risk
		}
		return min(event, end), event <= 100, risk
	}}
	like := c.records(r, 2000).chosen(12, 24)
	lateShare = 0.015
	test := c.records(r, 10_000)
	if m, exact := must(test.countIn(like).Metrics()), test.naive()["c_index"]; m.CIndex != nil && math.Abs(*m.CIndex-exact) > 0.005 {
		t.Errorf("a C-index of %.4f is given as %.4f", exact, *m.CIndex)
	}
}

// On so few records, three standard deviations of chance are within the limit, and one C-index in twenty is not.
func TestChanceNeverTakesACIndexPastItsLimit(t *testing.T) {
	r, c, wrong := rand.New(rand.NewPCG(1, 2)), followed("most die", 1, 300, 1500), 0.0
	like := c.records(r, 1000).chosen(24, 24)
	for range 300 {
		test := c.records(r, 180)
		m := must(test.countIn(like).Metrics())
		wrong += one(m.CIndex != nil && math.Abs(*m.CIndex-test.naive()["c_index"]) > 0.005)
	}
	if wrong > 0 {
		t.Errorf("%v of 300 are wrong", wrong)
	}
	// None of those has a figure while the rule holds. These are about the fewest records on which one is given.
	var given float64
	for range 100 {
		test := c.records(r, 500)
		if m := must(test.countIn(like).Metrics()); m.CIndex != nil {
			given, wrong = given+1, wrong+one(math.Abs(*m.CIndex-test.naive()["c_index"]) > 0.005)
		}
	}
	if wrong > 0 || given < 30 {
		t.Errorf("on 500 records, %v of 100 are given, and %v are wrong in all", given, wrong)
	}
}

// A whole number that lies half way between two rows always goes to the lower. That adds to the misses of a model which is a little high.
func TestTruthsThatAreAllRoundedDownTakeNoErrorPastItsLimit(t *testing.T) {
	given := 0.0
	for _, miss := range []float64{0.25, 0.3, 0.4, 0.6, 1} {
		sample, test := kindOfNumber(func(_ *rand.Rand, x, e float64) (float64, float64) {
			return math.Round(130 + 15*(x+e)), 130 + 15*(x+miss)
		}).drawn(miss)
		counts := test.countIn(sample.chosen(64, 64))
		m := must(counts.Metrics())
		for _, name := range []string{"mae", "rmse"} {
			got, exact := m.Named(name), test.errorsIn(counts.Bins)[name]
			given += one(got != nil)
			if got != nil && math.Abs(*got/exact-1) > 0.02 {
				t.Errorf("with misses of %v, %s is %.3f for %.3f", miss, name, *got, exact)
			}
		}
	}
	if given < 2 {
		t.Error("an ordinary model must have its errors")
	}
}

// The records' roundings fail to cancel by chance, which comes on top of what they add on average.
func TestChanceTakesNoErrorOfAFewHundredRecordsPastItsLimit(t *testing.T) {
	requireCloseOnFewRecords(t, 64, 40)
	requireCloseOnFewRecords(t, 100, 200) // which is the default
}

func requireCloseOnFewRecords(t *testing.T, size int, fewestGiven float64) {
	for _, miss := range []float64{0.3, 0.4} {
		sample, all := kindsOfNumber["whole"].drawn(miss)
		like, given, wrong := sample.chosen(size, size), 0.0, 0.0
		for _, records := range []int{200, 500, 1000} {
			for from := 0; from < len(all.Truths); from += records {
				test := outcomeCase{Truths: all.Truths[from:][:records], Predictions: all.Predictions[from:][:records]}
				m := must(test.countIn(like).Metrics())
				for name, exact := range test.naive() {
					if got := m.Named(name); got != nil {
						given, wrong = given+1, wrong+one(math.Abs(*got/exact-1) > 0.02)
					}
				}
			}
		}
		if wrong > 0 || (miss == 0.4 && given < fewestGiven) {
			t.Errorf("in %d bins, with misses of %v, %v errors are given, and %v are wrong", size, miss, given, wrong)
		}
	}
}

// A sample of 100 misses the tail of the costs, so the few records that decide an RMSE lie in long bins, or in the spare ones.
func TestALongTailThatTheSampleMissedTakesNoRMSEFarPastItsLimit(t *testing.T) {
	r, given := rand.New(rand.NewPCG(1, 2)), 0
	for _, miss := range []float64{0.3, 0.5} {
		c := cohort{"", false, func(r *rand.Rand) (float64, bool, float64) {
			truth, prediction := kindsOfNumber["costs"](r, r.NormFloat64(), miss*r.NormFloat64())
			return truth, false, prediction
		}}
		for range 100 {
			sample, test := c.records(r, 100), c.records(r, 10_000)
			sample.Truths[0] = slices.Max(test.Truths)
			m, exact := must(test.countIn(sample.chosen(64, 64)).Metrics()), test.naive()["rmse"]
			if m.RMSE != nil && m.Unranked["rmse"] == "" {
				given++
				if math.Abs(*m.RMSE/exact-1) > 0.03 { // up to there is chance, as in the test above
					t.Errorf("with misses of %v, an RMSE of %.0f is given as %.0f", miss, exact, *m.RMSE)
				}
			}
			if m.LeftOut["rmse"] == longTail && m.Merit("rmse") == nil {
				t.Error("such a model must keep its place")
			}
		}
	}
	if given < 10 {
		t.Errorf("only %d are given", given)
	}
}

func TestTheDefaultTableHoldsACIndexOfAFewHundredRecordsToItsLimit(t *testing.T) {
	r, c := rand.New(rand.NewPCG(1, 2)), followed("most die", 1, 300, 1500)
	like := c.records(r, 1000).chosen(48, 24)
	for _, records := range []int{250, 400} {
		var given, wrong float64
		for range 60 {
			test := c.records(r, records)
			if m := must(test.countIn(like).Metrics()); m.CIndex != nil {
				given, wrong = given+1, wrong+one(math.Abs(*m.CIndex-test.naive()["c_index"]) > 0.005)
			}
		}
		if wrong > 0 || (records == 400 && given < 60) {
			t.Errorf("on %d records, %v are given, and %v are wrong", records, given, wrong)
		}
	}
}

// That is the default table of a challenge with 16 subgroups or more. One with eight has the other.
func TestChanceNeverTakesACIndexInASmallTablePastItsLimit(t *testing.T) {
	r, c, wrong := rand.New(rand.NewPCG(1, 2)), followed("most die", 1, 300, 1500), 0.0
	sample := c.records(r, 1000)
	like, forEight := sample.chosen(12, 16), sample.chosen(16, 24)
	for range 100 {
		test := c.records(r, 650)
		m := must(test.countIn(like).Metrics())
		wrong += one(m.CIndex != nil && math.Abs(*m.CIndex-test.naive()["c_index"]) > 0.005)
	}
	if wrong > 0 {
		t.Errorf("%v of 100 are wrong", wrong)
	}
	// None of those has a figure while the rule holds. These are about the fewest records on which one is given.
	for try := range 60 {
		test := c.records(r, 1500+1500*(try/40))
		m := must(test.countIn(like).Metrics())
		if (m.CIndex == nil && try >= 40) || math.Abs(*m.Merit("c_index")-test.naive()["c_index"]) > 0.005 {
			t.Errorf("on %d records, the C-index is wrong, or left out: %v", len(test.Truths), m.LeftOut)
		}
		if m := must(test.countIn(forEight).Metrics()); m.CIndex == nil || math.Abs(*m.CIndex-test.naive()["c_index"]) > 0.005 {
			t.Errorf("with eight subgroups and %d records, the C-index is wrong, or left out: %v", len(test.Truths), m.LeftOut)
		}
	}
}

// That is the default table of a challenge with 12 to 15 subgroups.
func TestChanceNeverTakesACIndexInFewIntervalsAndManyBinsPastItsLimit(t *testing.T) {
	r, c, wrong := rand.New(rand.NewPCG(1, 2)), followed("most die", 1, 300, 1500), 0.0
	like := c.records(r, 1000).chosen(12, 24)
	for range 600 {
		test := c.records(r, 560)
		m := must(test.countIn(like).Metrics())
		wrong += one(m.CIndex != nil && math.Abs(*m.CIndex-test.naive()["c_index"]) > 0.005)
	}
	if wrong > 0 {
		t.Errorf("%v of 600 are wrong", wrong)
	}
	// None of those has a figure while the rule holds. These are about the fewest records on which one is given.
	for range 40 {
		test := c.records(r, 1300)
		if m := must(test.countIn(like).Metrics()); m.CIndex == nil || math.Abs(*m.CIndex-test.naive()["c_index"]) > 0.005 {
			t.Errorf("on 1,300 records, the C-index is wrong, or left out: %v", m.LeftOut)
		}
	}
}

// Pressures are written down in twos, fives or tens, and the challenge's resolution is 1.
func TestHeapedTruthsTakeNoErrorPastItsLimit(t *testing.T) {
	r, given := rand.New(rand.NewPCG(1, 2)), 0.0
	for try := range 40 {
		step, centre, spread := []float64{2, 5, 10, 20}[try%4], 100+50*r.Float64(), 10+10*r.Float64()
		sample, test := kindOfNumber(func(_ *rand.Rand, x, e float64) (float64, float64) {
			return step * math.Round((centre+spread*(x+e))/step), centre + spread*x
		}).drawn(0.4 + r.Float64()/2)
		counts := test.countIn(sample.chosen(64, 64))
		m, exact := must(counts.Metrics()), test.errorsIn(counts.Bins)
		for _, name := range []string{"mae", "rmse"} {
			got := m.Named(name)
			given += one(got != nil)
			if got != nil && math.Abs(*got/exact[name]-1) > 0.02 {
				t.Errorf("in steps of %v, %s is %.3f for %.3f", step, name, *got, exact[name])
			}
		}
	}
	if given < 70 {
		t.Errorf("only %v of 80 errors are given", given)
	}
}

// requireCloseAfterASmallSample chooses a table of this size on 100 records, and scores so many others, for each of some seeds.
func (kind kindOfNumber) requireCloseAfterASmallSample(t *testing.T, size, records int, miss float64, seeds ...uint64) {
	for _, seed := range seeds {
		o := cohort{"", false, func(r *rand.Rand) (float64, bool, float64) {
			truth, prediction := kind(r, r.NormFloat64(), miss*r.NormFloat64())
			return truth, false, prediction
		}}.records(rand.New(rand.NewPCG(seed, 2)), 100+records)
		o.Sample = 100
		counts := o.countIn(o.chosen(size, size))
		counts.Heaped = binning.IsHeaped(counts.Grid, o.Truths[:o.Sample], float64(counts.Resolution))
		m := must(counts.Metrics())
		for name, exact := range o.naive() {
			if got := m.Named(name); got != nil && math.Abs(*got/exact-1) > 0.02 {
				t.Errorf("with seed %d, %s is %.3f for %.3f", seed, name, *got, exact)
			}
		}
	}
}

// The seeds are the worst of 120.
func TestHeapsThatHaveNoRowTakeNoErrorPastItsLimit(t *testing.T) {
	kindsOfNumber["heaped"].requireCloseAfterASmallSample(t, 32, 10_000, 1, 12, 47, 54, 114)
}

// Whether 0.7 goes to the row of 0.6 or of 0.8 depends on their last bits. The seeds are the worst of 120.
func TestTenthsHalfWayBetweenRowsTakeNoErrorPastItsLimit(t *testing.T) {
	kindOfNumber(func(_ *rand.Rand, x, e float64) (float64, float64) {
		return math.Round(10*min(math.Exp(0.3+0.4*x+0.5*e), 20)) / 10, 1.1 * math.Exp(0.3+0.4*x)
	}).requireCloseAfterASmallSample(t, 32, 10_000, 1, 0, 84)
}

// The seeds are the only two of 500 on which an error misses its limit.
func TestChanceTakesNoErrorOfAHundredRecordsPastItsLimitOnAnySeed(t *testing.T) {
	if bugtest.StillOpen(t, "W173") {
		return
	}
	kindsOfNumber["heaped"].requireCloseAfterASmallSample(t, 100, 100, 0.5, 24, 296)
}
