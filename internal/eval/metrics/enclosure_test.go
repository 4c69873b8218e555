package metrics

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func requireEnclosed(t *testing.T, setting string, m Metrics, unbinned map[string]float64) {
	t.Helper()
	for name, want := range unbinned {
		if ends, found := m.Enclosures[name]; !found || want < ends[0]-1e-9 || ends[1]+1e-9 < want {
			t.Errorf("%s: without bins %s is %v, and its enclosure is %v", setting, name, want, ends)
		}
	}
}

// figuresOfRisks works them out record by record, by scikit-learn's definitions.
func figuresOfRisks(labels []int, risks []float32) map[string]float64 {
	var positives, right, precisions, squares float64
	for i, risk := range risks {
		squares += square(float64(risk) - float64(labels[i]))
		if labels[i] == 0 {
			continue
		}
		var found, flagged float64
		for j, other := range risks {
			found, flagged = found+one(other >= risk && labels[j] == 1), flagged+one(other >= risk)
			right += one(labels[j] == 0) * float64(1+cmp.Compare(risk, other)) / 2
		}
		positives, precisions = positives+1, precisions+found/flagged
	}
	n := float64(len(risks))
	return map[string]float64{"auroc": right / (positives * (n - positives)), "average_precision": precisions / positives, "brier": squares / n}
}

// countRisks counts records in bins that are fitted to a sample.
func countRisks(labels []int, risks, sample []float32, bins int, noisy bool) Counts {
	table := target.Tables([]*wire.Target{target.Numbered(2, bins)})[0]
	c := emptyCounts(table, binfit.Fit(table, noisy, sample))
	for i, risk := range risks {
		class := int(one(risk > 0.5))
		c.Histogram[labels[i]][c.Bins.Of(risk, class)]++
		c.Matrix[labels[i]][class]++
	}
	return c
}

func (p population) risks(r *rand.Rand, records int) (labels []int, risks []float32) {
	for range records {
		label, _, risk := p.draw(r)
		labels, risks = append(labels, label), append(risks, float32(risk))
	}
	return labels, risks
}

// The panels are small, some risks are heaped, and the bins are fitted to a sample of other patients.
func TestInAnyBinsFiguresAreTheStepModelsAndEncloseTheUnbinned(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for round := range 600 {
		drawn := func() population { return patients(0.01+0.6*square(r.Float64()), 0.1+3*r.Float64()) }
		labels, risks := drawn().risks(r, 2+r.IntN(500))
		_, sample := drawn().risks(r, 1+r.IntN(300))
		labels[0], labels[1] = 0, 1
		for i := 0; round%2 == 0 && i < len(risks); i += 1 + round%3 {
			risks[i] = float32(math.Round(8*float64(risks[i])) / 8)
			sample = append(sample, risks[i])
		}
		c := countRisks(labels, risks, sample, 2<<r.IntN(7), round%5 == 0)
		m, stepped := must(c.Metrics()), make([]float32, len(risks))
		requireEnclosed(t, fmt.Sprint("round ", round), m, figuresOfRisks(labels, risks))
		for i, risk := range risks {
			stepped[i] = c.Bins.Risks[c.Bins.Of(risk, int(one(risk > 0.5)))]
		}
		for name, want := range figuresOfRisks(labels, stepped) {
			if math.Abs(*m.Named(name)-want) > 1e-9 {
				t.Errorf("round %d: %s is %v for %v", round, name, *m.Named(name), want)
			}
		}
		c.Bins.Tied = []uint32{0, 1}
		if marked := must(c.Metrics()); !reflect.DeepEqual(marked, m) {
			t.Errorf("round %d: marking bins as tied changes the figures", round)
		}
	}
}

// The intervals also allow for sampling, of which so many records leave next to none.
func TestWithNoiseIntervalsAndEnclosuresHoldInFewBins(t *testing.T) {
	for _, prevalence := range []float64{0.3, 0.02} {
		r := rand.New(rand.NewPCG(1, 2))
		labels, risks := patients(prevalence, 1.2).risks(r, 4000)
		unbinned := figuresOfRisks(labels, risks)
		for _, bins := range []int{8, 16, 32} {
			c := countRisks(slices.Repeat(labels, 200), slices.Repeat(risks, 200), risks[:1000], bins, true)
			truth := must(c.Metrics())
			for _, clarity := range []float64{100, 1000} {
				seen, enclosed := coverage{}, 0
				for range 1500 {
					m := must(withNoise(r, c, prevalence*800_000/clarity).Metrics())
					seen.add(m, truth)
					if ends := m.Enclosures["auroc"]; ends[0] <= unbinned["auroc"] && unbinned["auroc"] <= ends[1] {
						enclosed++
					}
				}
				setting := fmt.Sprint(prevalence, " in ", bins, " bins at ", clarity, " sigmas")
				for name, tries := range seen {
					if tries.tried >= 500 {
						seen.require(t, setting, 0.93, 1, name)
					}
				}
				if given := seen["auroc"].tried; given == 0 || float64(enclosed) < 0.95*given {
					t.Errorf("%s: %d of %v enclosures hold", setting, enclosed, given)
				}
			}
		}
	}
}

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

// The sample has 100 records, and some panels have one wild prediction, which counts as the end of the range.
func TestACountedErrorIsWithinTwoPercentOnAnyRecords(t *testing.T) {
	for name, kind := range kindsOfNumber {
		for seed := range uint64(300) {
			miss, records := []float64{0.5, 0.02, 0.1, 2}[seed%4], []int{100, 3, 20, 2000}[seed/2%4]
			o := cohort{name, false, func(r *rand.Rand) (float64, bool, float64) {
				truth, prediction := kind(r, r.NormFloat64(), miss*r.NormFloat64())
				return truth, false, prediction
			}}.records(rand.New(rand.NewPCG(seed, 2)), 100+records)
			o.Sample = 100
			o.Predictions[100] += float32(1e9 * one(seed%5 == 0))
			c := o.countIn(o.chosen(64, 16).withErrors())
			for i, p := range o.Predictions {
				o.Predictions[i] = float32(scale.Value(c.ErrorScale, scale.Clip(c.ErrorScale, p)))
				o.Truths[i] = float64(float32(scale.Value(c.ErrorScale, scale.Clip(c.ErrorScale, float32(o.Truths[i])))))
			}
			m, exact := must(c.Metrics()), o.naive()
			for figure, want := range exact {
				if math.Abs(*m.Named(figure)-want) > 0.02*want {
					t.Errorf("%s, seed %d: %s is %v for %v", name, seed, figure, *m.Named(figure), want)
				}
			}
			if records < 100 { // an enclosure can then be one point, which float32 would miss
				continue
			}
			var mean, squares, n = 0.0, 0.0, float64(records)
			for i := o.Sample; i < len(o.Truths); i++ {
				mean, squares = mean+o.Truths[i]/n, squares+square(o.Truths[i])/n
				exact["mean_error"] += (float64(o.Predictions[i]) - o.Truths[i]) / n
			}
			exact["r2"] = 1 - square(exact["rmse"])/(squares-square(mean))
			requireEnclosed(t, fmt.Sprint(name, ", seed ", seed), m, exact)
		}
	}
}

// The range is so wide that an error is only a few steps of its scale, and the records have finer digits than those.
func TestACountedErrorIsEnclosedThoughRecordsLieBetweenItsSteps(t *testing.T) {
	for _, c := range []struct {
		truth      float64
		prediction float32
	}{{3.04, 3}, {3.04, 3.3}, {2.96, 3.34}, {3.04, 3.06}, {3.34, 2.96}} {
		number := &wire.Target{Bins: 8, Grid: []float32{0, 3, 50_000}}
		o := outcomeCase{Truths: []float64{c.truth}, Predictions: []float32{c.prediction}}
		m := must(o.countIn(emptyCounts(target.Tables([]*wire.Target{number})[0], wholeBins(8, 0)).withErrors()).Metrics())
		miss := float64(c.prediction) - c.truth
		requireEnclosed(t, fmt.Sprint(c), m, map[string]float64{"mae": math.Abs(miss), "rmse": math.Abs(miss), "mean_error": miss})
	}
}

// W480: some order within the bins reaches each end of the exact enclosure, so that with noise must hold both.
func TestWithNoiseAveragePrecisionIsEnclosedInAnyOrderWithinTheBins(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a few seconds")
	}
	r, all := rand.New(rand.NewPCG(4, 8)), 0.0
	for _, prevalence := range []float64{0.7, 0.2, 0.02} {
		for _, skill := range []float64{0.1, 1.2, 3, 6} {
			labels, risks := patients(prevalence, skill).risks(r, 20_000)
			for _, bins := range []int{8, 32} {
				c := countRisks(labels, risks, risks[:1000], bins, true)
				exact := must(c.Metrics()).Enclosures["average_precision"]
				for _, clarity := range []float64{30, 60, 120, 400, 4000} {
					var shown, missed, width float64
					for range 100 {
						m := must(withNoise(r, c, max(prevalence*20_000/clarity, 1)).Metrics())
						if ends := m.Enclosures["average_precision"]; m.AveragePrecision != nil {
							shown, missed, width = shown+1, missed+one(ends.holding(exact) != ends), width+ends[1]-ends[0]
						}
					}
					all += shown
					if missed > max(0.05*shown, 1) || (prevalence > 0.1 && clarity == 4000 && width/shown > exact[1]-exact[0]+0.02) {
						t.Errorf("prevalence %g, skill %g, %d bins, %g sigmas: %g of %g enclosures miss %.3f, and are %.3f wide", prevalence, skill, bins, clarity, missed, shown, exact, width/shown)
					}
				}
			}
		}
	}
	if all < 6000 {
		t.Errorf("only %g scores have an average precision", all)
	}
}
