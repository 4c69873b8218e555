package trial

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const samplesTried = 20

func fittedTo(spec *wire.Target, risks []float32) counts.Layout {
	return must(ledger.LayoutWith(&wire.ChallengeSpec{Targets: []*wire.Target{spec}}, binning.Choose(spec, true, risks)))
}

// wrongAUROCs counts the samples that let a model through whose AUROC then misses its limit in the bins for noise, and those that stop it.
// The outcome's log odds are normal about a mean, and the model's are lower by a shift.
func wrongAUROCs(sample int, mean, spread, shift float64) (wrong, stopped int) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(n int) (labels []int, own answers) {
		for range n {
			odds := math.Exp(mean + spread*random.NormFloat64())
			risk := odds / (odds + math.Exp(shift))
			labels = append(labels, int(one(random.Float64() < odds/(1+odds))))
			own.classes, own.risks = append(own.classes, int(one(risk > 0.5))), append(own.risks, float32(risk))
		}
		return labels, own
	}
	allLabels, all := draw(100_000)
	exact := exactOf(allLabels, widen(all.risks)).AUROC
	for range samplesTried {
		labels, own := draw(sample)
		layout, r := fittedTo(target.Numbered(2, counts.NoisyBins), own.risks), new(Result)
		r.holdToLimits(layout, labels, widen(own.risks), own, own)
		_, figures, err := score(layout, allLabels, all)
		wrong += int(one(r.FarOff == nil && math.Abs(*must(figures, err).AUROC-exact) > 0.002))
		stopped += int(one(r.FarOff != nil))
	}
	return wrong, stopped
}

func TestBinsForNoiseShowAModelOfAnOutcomeThatMostHave(t *testing.T) {
	for _, spread := range []float64{1.5, 2.5} {
		if wrong, stopped := wrongAUROCs(1000, 4, spread, 0); wrong+stopped > 0 {
			t.Errorf("at a spread of %v, %d AUROCs are wrong and %d models are stopped", spread, wrong, stopped)
		}
	}
}

// Three in four have the outcome, but the model's risks lie about one half or far lower, and the bins are spaced by those alone.
func TestASampleThatShowsARealGapInTheBinsForNoiseStopsAModel(t *testing.T) {
	for _, shift := range []float64{2, 3, 4} {
		if wrong, _ := wrongAUROCs(8000, 2, 2, shift); wrong > 2 {
			t.Errorf("at a shift of %v, %d of %d samples let a wrong AUROC through", shift, wrong, samplesTried)
		}
	}
}

func TestASmallSampleLetsNoWrongAUROCOfACommonOutcomeThrough(t *testing.T) {
	if wrong, _ := wrongAUROCs(1000, 2, 2, 2); wrong > 0 {
		t.Errorf("%d of %d samples let a wrong AUROC through", wrong, samplesTried)
	}
}

// wrongCIndexes counts the samples that let a model through whose C-index is then given, and misses its limit.
// The intervals were chosen with no sample, for a follow-up of 900 days, and a typical event comes far sooner.
func wrongCIndexes(t *testing.T, sample, steps int, typicalDays, spread float64) (wrong int) {
	random, spec := rand.New(rand.NewPCG(1, 2)), &wire.Target{Label: "days", Event: "died", Bins: 24, Grid: binning.TimeGrid(nil, steps, 900, 0)}
	draw := func(n int) (rows []int, times []float32, own answers) {
		for range n {
			risk := spread * random.NormFloat64()
			event, end := typicalDays*random.ExpFloat64()/math.Exp(risk), 900*random.Float64()
			own.classes, own.risks, times = append(own.classes, 0), append(own.risks, float32(risk)), append(times, float32(min(event, end)))
			rows = append(rows, target.Outcome(spec, float32(min(event, end)), event <= end))
		}
		return rows, times, own
	}
	allRows, allTimes, all := draw(50_000)
	exact := exactConcordance(allTimes, allRows, all.risks)["c_index"]
	for range samplesTried {
		rows, times, own := draw(sample)
		layout, r := fittedTo(spec, own.risks), new(Result)
		if err := r.judgeValues(layout, rows, times, own, own); err != nil {
			t.Fatal(err)
		}
		_, figures, err := score(layout, allRows, all)
		given := must(figures, err).CIndex
		wrong += int(one(r.FarOff == nil && given != nil && math.Abs(*given-exact) > 0.005))
	}
	return wrong
}

func TestNoCIndexIsGivenIfMostEventsShareAnInterval(t *testing.T) {
	for steps, typicalDays := range map[int]float64{8: 10, 12: 3} {
		if wrong := wrongCIndexes(t, 400, steps, typicalDays, 0.8); wrong > 0 {
			t.Errorf("in %d intervals, %d of %d samples let a wrong C-index through", steps, wrong, samplesTried)
		}
	}
}

func TestIntervalsThatDoNotFitEarnAModelNoAllowanceForChance(t *testing.T) {
	if wrong := wrongCIndexes(t, 600, 12, 25, 2.5); wrong > samplesTried/4 {
		t.Errorf("%d of %d samples let a wrong C-index through", wrong, samplesTried)
	}
}

func TestASmallSampleLetsNoWrongCIndexOfAStrongModelThrough(t *testing.T) {
	if wrong := wrongCIndexes(t, 400, 12, 40, 2.5); wrong > 0 {
		t.Errorf("%d of %d samples let a wrong C-index through", wrong, samplesTried)
	}
}

// checkCIndexAfterShortStays takes a model whose hazard rises with this shape, while most patients leave within days. The intervals are chosen on its sample.
// Unless mustBeGiven, it may be left out for too few events, and the table's own figure must be close all the same.
func checkCIndexAfterShortStays(t *testing.T, shape float64, steps int, mustBeGiven bool) {
	random := rand.New(rand.NewPCG(1, 2))
	var times, eventTimes []float64
	var hadEvent []bool
	var all answers
	const sample, records = 2000, 60_000
	for i := range records {
		risk := 0.8 * random.NormFloat64()
		event, end := 25*math.Pow(random.ExpFloat64()/math.Exp(risk), 1/shape), 6*random.ExpFloat64()
		times, hadEvent = append(times, min(event, end)), append(hadEvent, event <= end)
		all.classes, all.risks = append(all.classes, 0), append(all.risks, float32(risk))
		if i < sample && event <= end {
			eventTimes = append(eventTimes, event)
		}
	}
	spec := &wire.Target{Label: "days", Event: "died", Bins: 24, Grid: binning.TimeGridAmong(times[:sample], eventTimes, steps, 0, 0)}
	rows, narrow := make([]int, records), make([]float32, records)
	for i, time := range times {
		rows[i], narrow[i] = target.Outcome(spec, float32(time), hadEvent[i]), float32(time)
	}
	_, figures, err := score(fittedTo(spec, all.risks[:sample]), rows, all)
	if must(figures, err).CIndex == nil && (mustBeGiven || figures.LeftOut["c_index"] != metrics.FewEvents) {
		t.Fatalf("there is no C-index, since %s", figures.LeftOut["c_index"])
	}
	if exact := exactConcordance(narrow, rows, all.risks)["c_index"]; math.Abs(*figures.Merit("c_index")-exact) > 0.005 {
		t.Errorf("a C-index of %.4f is given as %.4f", exact, *figures.Merit("c_index"))
	}
}

func TestARisingHazardAmongShortStaysHasACIndex(t *testing.T) {
	checkCIndexAfterShortStays(t, 3, 8, true)
}

func TestASteeplyRisingHazardAmongShortStaysHasACIndex(t *testing.T) {
	checkCIndexAfterShortStays(t, 6, 8, false)
	checkCIndexAfterShortStays(t, 6, 48, true) // the default with exact counts
}
