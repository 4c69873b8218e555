package challenge

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A study follows patients for up to 900 days. written returns a time as its records have it.
type study struct {
	skill, typicalDays float64
	written            func(r *rand.Rand, days float64) float64
}

func (s study) records(r *rand.Rand, n int) (times []float32, died []bool, risks []float32) {
	for range n {
		risk := s.skill * r.NormFloat64()
		event, end := s.typicalDays*r.ExpFloat64()/math.Exp(risk), 600+300*r.Float64()
		times, died, risks = append(times, float32(s.written(r, min(event, end)))), append(died, event <= end), append(risks, float32(risk))
	}
	return times, died, risks
}

// requireClose makes a challenge of a sample, and holds the C-index of other records against Harrell's. It reports whether one is given.
func (s study) requireClose(t *testing.T, inSample int, sizes defaultSizes) bool {
	t.Helper()
	return requireCloseOf(t, rand.New(rand.NewPCG(1, 2)), s.records, inSample, sizes)
}

func requireCloseOf(t *testing.T, r *rand.Rand, draw func(*rand.Rand, int) ([]float32, []bool, []float32), inSample int, sizes defaultSizes) bool {
	t.Helper()
	text, sample := new(strings.Builder), filepath.Join(t.TempDir(), "sample.csv")
	times, died, risks := draw(r, inSample)
	text.WriteString("days,died\n")
	for i, time := range times {
		fmt.Fprintf(text, "%g,%d\n", time, map[bool]int{true: 1}[died[i]])
	}
	if err := os.WriteFile(sample, []byte(text.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	made, err := Target{Label: "days", Event: "died"}.spec(sample, false, sizes)
	if err != nil {
		t.Fatal(err)
	}
	return requireCloseIn(t, made, r, draw, risks)
}

// requireCloseIn takes a target and the risks of its sample, to which it fits the bins.
func requireCloseIn(t *testing.T, made *wire.Target, r *rand.Rand, draw func(*rand.Rand, int) ([]float32, []bool, []float32), risks []float32) bool {
	t.Helper()
	var err error
	c := metrics.Counts{Table: target.Tables([]*wire.Target{made})[0]}
	c.Histogram = slices.Collect(slices.Chunk(make([]uint64, c.Rows*c.Columns), c.Columns))
	c.Bins, err = binning.New(made, binning.Choose(made, false, risks))
	if err != nil {
		t.Fatal(err)
	}
	times, died, risks := draw(r, 3000)
	var right, compared float64
	for i, time := range times {
		c.Histogram[target.Outcome(made, time, died[i])][c.Bins.Of(risks[i], 0)]++
		for j := 0; died[i] && j < len(times); j++ {
			if time < times[j] || (time == times[j] && !died[j]) {
				compared++
				right += float64(1+cmp.Compare(risks[i], risks[j])) / 2
			}
		}
	}
	m, err := c.Metrics()
	if err != nil {
		t.Fatal(err)
	}
	if m.CIndex != nil && math.Abs(*m.CIndex-right/compared) > metrics.MostConcordanceGap {
		t.Errorf("a C-index of %.4f is given as %.4f", right/compared, *m.CIndex)
	}
	return m.CIndex != nil
}

func TestTimesOfVisitsTakeNoCIndexPastItsLimit(t *testing.T) {
	for name, written := range map[string]func(*rand.Rand, float64) float64{
		"every day":            func(_ *rand.Rand, days float64) float64 { return math.Ceil(days) },
		"every 30 days":        func(_ *rand.Rand, days float64) float64 { return 30 * math.Ceil(days/30) },
		"each month, in days":  func(_ *rand.Rand, days float64) float64 { return math.Round(30.44 * math.Ceil(days/30.44)) },
		"each month, in years": func(_ *rand.Rand, days float64) float64 { return math.Ceil(days/30.44) / 12 },
	} {
		t.Run(name, func(t *testing.T) {
			if !(study{1.5, 400, written}).requireClose(t, 1000, sizesToTry[false][0]) {
				t.Error("no C-index is given")
			}
		})
	}
}

// Seven in ten times are those of a visit, and the others are known to the day. One step cannot say which intervals hold the ties.
func TestTimesOfWhichOnlySomeAreOfVisitsTakeNoCIndexPastItsLimit(t *testing.T) {
	for _, s := range []struct{ skill, typicalDays, step float64 }{{2.5, 100, 30}, {2.5, 100, 91}, {2.5, 400, 30}, {2.5, 400, 91}, {2, 200, 60}, {2.5, 200, 14}} {
		for _, sizes := range []defaultSizes{sizesToTry[false][1], sizesToTry[false][3], sizesToTry[false][5]} {
			study{s.skill, s.typicalDays, func(r *rand.Rand, days float64) float64 {
				if r.Float64() < 0.3 {
					return math.Ceil(days)
				}
				return s.step * math.Ceil(days/s.step)
			}}.requireClose(t, 150, sizes)
		}
	}
}

// The tables for eight subgroups or more have too few intervals to give each visit its own.
func TestVisitsThatOutnumberTheIntervalsTakeNoCIndexPastItsLimit(t *testing.T) {
	for _, s := range []struct{ skill, typicalDays, step float64 }{{1.5, 100, 7}, {1.5, 100, 30}, {1.5, 400, 30}, {2.5, 100, 7}, {2.5, 400, 91}} {
		for _, sizes := range sizesToTry[false][3:7] {
			for _, inSample := range []int{150, 500, 1500} {
				study{s.skill, s.typicalDays, func(r *rand.Rand, days float64) float64 {
					if r.Float64() < 0.3 {
						return math.Ceil(days)
					}
					return s.step * math.Ceil(days/s.step)
				}}.requireClose(t, inSample, sizes)
			}
		}
	}
}

// Each of the few events between the visits ends an interval, and the sample then shows no interval with two times.
func TestASmallSampleTakesNoIntervalForOneTime(t *testing.T) {
	for _, toTheDay := range []float64{0.1, 0.3} {
		isGiven := study{2.5, 100, func(r *rand.Rand, days float64) float64 {
			if r.Float64() < toTheDay {
				return math.Ceil(days)
			}
			return 182 * math.Ceil(days/182)
		}}.requireClose(t, 150, loneSizes)
		if !isGiven && toTheDay > 0.2 {
			t.Errorf("with %v known to the day, no C-index is given", toTheDay)
		}
	}
}

// withFallingHazard draws no more than so many patients, of whom many have the event within days.
func withFallingHazard(most int, written func(r *rand.Rand, days float64) float64) func(*rand.Rand, int) ([]float32, []bool, []float32) {
	return study{2, 100, written}.withHazard(0.7, most)
}

// withHazard draws no more than so many patients. Their hazard rises if the shape is over 1.
func (s study) withHazard(shape float64, most int) func(*rand.Rand, int) ([]float32, []bool, []float32) {
	return func(r *rand.Rand, n int) (times []float32, died []bool, risks []float32) {
		for range min(n, most) {
			risk := s.skill * r.NormFloat64()
			event, end := s.typicalDays*math.Pow(r.ExpFloat64()/math.Exp(risk), 1/shape), 1200*r.Float64()
			time := s.written(r, min(event, end))
			times, died, risks = append(times, float32(time)), append(died, event <= end), append(risks, float32(risk))
		}
		return times, died, risks
	}
}

// Times are rounded to the nearest visit, so the largest heap is at 0, in an interval of its own.
func TestAHeapAtTheStartTakesNoCIndexPastItsLimit(t *testing.T) {
	for _, seed := range []uint64{64, 65, 66, 67} {
		requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), withFallingHazard(3000, func(r *rand.Rand, days float64) float64 {
			if r.Float64() < 0.3 {
				return 60 * math.Round(days/60)
			}
			return math.Ceil(days)
		}), 150, sizesToTry[false][4])
	}
}

// Nine in ten times of the first week are written as its end. The seeds are the only three of 400 on which a step that follows that heap misses the limit.
func TestOneHeapTakesNoCIndexPastItsLimitOnAnySeed(t *testing.T) {
	for _, seed := range []uint64{5, 67, 224} {
		requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), withFallingHazard(600, func(r *rand.Rand, days float64) float64 {
			if days <= 7 && r.Float64() < 0.9 {
				return 7
			}
			return math.Ceil(days)
		}), 150, loneSizes)
	}
}

// mostlyFortnightly has nine in ten times on a visit, and most of its events before the first.
var mostlyFortnightly = study{2, 10, func(r *rand.Rand, days float64) float64 {
	if r.Float64() < 0.9 {
		return 14 * math.Ceil(days/14)
	}
	return math.Ceil(days)
}}.withHazard(0.7, 600)

// The sample has events on the first two days, and by chance no more until the visit.
func TestAnIntervalInWhichASampleShowsOnlyAVisitIsNotTakenForOneTime(t *testing.T) {
	for seed := range uint64(5) {
		isGiven := requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), func(r *rand.Rand, n int) ([]float32, []bool, []float32) {
			times, died, risks := mostlyFortnightly(r, n)
			for i, time := range times {
				risks[i] = float32(math.Round(1.5 * float64(risks[i]))) // as a tree's
				if n == 150 && time > 2 {
					times[i] = 14 * float32(math.Ceil(float64(time)/14))
				}
			}
			return times, died, risks
		}, 150, loneSizes)
		if !isGiven {
			t.Errorf("with seed %d, no C-index is given", seed)
		}
	}
}

// The seeds are the only three of 700 on which the figure would miss its limit after a sample of 150.
func TestMostTimesOnVisitsTakeNoCIndexPastItsLimitOnAnySeed(t *testing.T) {
	var isAnyGiven bool
	for _, seed := range []uint64{42, 250, 432} {
		requireRefusedOrClose(t, seed, mostlyFortnightly, 150, "")
		isAnyGiven = requireRefusedOrClose(t, seed, mostlyFortnightly, 500, "") || isAnyGiven
	}
	if !isAnyGiven {
		t.Error("no sample of 500 gives a C-index")
	}
}

// That is the table for 12 to 15 subgroups. The model's C-index is about 0.87.
func TestAStrongModelInFewIntervalsTakesNoCIndexPastItsLimit(t *testing.T) {
	inDays := study{2.5, 10, func(_ *rand.Rand, days float64) float64 { return math.Ceil(days) }}.withHazard(2, 1300)
	for seed := range uint64(80) {
		requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), inDays, 1000, sizesToTry[false][4])
	}
}

// The seeds are the only two of 700 on which the figure missed its limit.
func TestChanceTakesNoCIndexOfAStrongModelPastItsLimitOnAnySeed(t *testing.T) {
	for _, seed := range []uint64{1, 36} {
		requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), study{2, 10, func(_ *rand.Rand, days float64) float64 { return days }}.withHazard(1, 400), 400, loneSizes)
	}
}

// The seed is the only one of 2,300 on which the figure misses its limit. The times are not heaped, and the model's C-index is 0.78.
func TestChanceTakesNoCIndexOfAFewHundredRecordsPastItsLimitOnAnySeed(t *testing.T) {
	if bugtest.StillOpen(t, "W134") {
		return
	}
	requireRefusedOrClose(t, 1240, study{1.5, 400, func(_ *rand.Rand, days float64) float64 { return math.Ceil(days) }}.withHazard(2, 400), 200, "")
}

func TestHeapsAreNotedWhereCountsAreExact(t *testing.T) {
	for _, step := range []int{1, 30} {
		r, text, sample := rand.New(rand.NewPCG(1, 2)), "days,died\n", filepath.Join(t.TempDir(), "sample.csv")
		for range 500 {
			text += fmt.Sprintf("%d,1\n", step*r.IntN(900/step))
		}
		if err := os.WriteFile(sample, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		for _, own := range []Target{{Label: "days", Event: "died"}, {Label: "days", Min: new(0.0), Max: new(900.0)}} {
			for _, noisy := range []bool{false, true} {
				made, err := own.spec(sample, noisy, sizesToTry[noisy][0])
				if err != nil || made.Heaped != (step > 1 && !noisy) {
					t.Fatalf("in steps of %d, got %v and %v", step, made, err)
				}
				written := new(File)
				written.putTargets([]*wire.Target{made})
				if again, err := written.Targets[0].spec("", noisy, sizesToTry[noisy][0]); err != nil || again.Heaped != made.Heaped {
					t.Errorf("%v came back as %v: %v", made, again, err)
				}
			}
		}
	}
}

// Patients leave on any day, and so before the visit at which their interval's events are seen. A step of 91 days would count them as the later.
func TestEventsAloneOnVisitsGiveATimeNoLongerStep(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var times, ofEvents []float64
	for range 1000 {
		event, end := 91*math.Ceil(r.ExpFloat64()), math.Ceil(300*r.Float64())
		times = append(times, min(event, end))
		if event <= end {
			ofEvents = append(ofEvents, event)
		}
	}
	if step := binning.TimeResolution([]float32{91, 182, 273}, times, ofEvents, 1); step != 1 {
		t.Errorf("the step is %v", step)
	}
}

// A table then knows that those who left in an interval did so before its visit, whether times are in days or in years.
func TestEventsAloneOnVisitsGetIntervalsOfTheirOwn(t *testing.T) {
	for _, day := range []float64{1, 0.01, 1 / 365.25} {
		r := rand.New(rand.NewPCG(1, 2))
		var times, ofEvents []float64
		for range 1000 {
			event, end := 91*math.Ceil(5*r.ExpFloat64()), math.Ceil(500*r.Float64())
			times = append(times, float64(float32(day*min(event, end))))
			if event <= end {
				ofEvents = append(ofEvents, times[len(times)-1])
			}
		}
		resolution := binning.Resolution(times)
		grid, step := binning.SetHeapsApart(binning.TimeGrid(ofEvents, 24, 0, resolution), 24, times, ofEvents, resolution, false)
		for visit := 91.0; visit < 500; visit += 91 {
			if target.Outcome(&wire.Target{Grid: grid}, float32(day*visit), false) == target.Outcome(&wire.Target{Grid: grid}, float32(day*(visit-1)), false) || step > day {
				t.Errorf("day %v shares its interval in %v, with a step of %v", visit, grid, step)
			}
		}
	}
}

// The grid is not checked until later.
func TestNoGridKeepsTheStepOfTimesFromBeingFound(t *testing.T) {
	for _, grid := range [][]float32{{}, {0}, {-2, -1}, {5, 0}, {float32(math.NaN())}, {float32(math.Inf(1))}} {
		for _, time := range []float64{-3, 0, 1} {
			times := slices.Repeat([]float64{time}, 100)
			binning.TimeResolution(grid, times, times, 0)
		}
	}
}

// One time in 50 is known to the day, so a sample of 100 has few of those, or none. The seeds are the four of 40 on which the figure missed its limit.
func TestTimesBetweenVisitsThatASampleMissesTakeNoCIndexPastItsLimit(t *testing.T) {
	draw := study{1.2, 20, func(r *rand.Rand, days float64) float64 {
		if r.Float64() < 0.02 {
			return math.Ceil(days)
		}
		return 30 * math.Ceil(days/30)
	}}.withHazard(0.7, 3000)
	for _, seed := range []uint64{8, 21, 32, 38} {
		requireRefusedOrClose(t, seed, draw, 100, "")
		if !requireRefusedOrClose(t, seed, draw, 500, "") {
			t.Errorf("with seed %d, a sample of 500 gives no C-index", seed)
		}
	}
}
