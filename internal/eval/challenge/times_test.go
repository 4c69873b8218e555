package challenge

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

const exact, noised = `"off"`, "{ epsilon = 8, teams = 30 }"

// fileOfTimes writes a sample, and beside it a challenge whose time has these further settings. It returns the challenge's path.
func fileOfTimes(t *testing.T, times []float32, died []bool, noise, own string) string {
	dir, sample := t.TempDir(), new(strings.Builder)
	sample.WriteString("x,days,died\n")
	for i, time := range times {
		fmt.Fprintf(sample, "%d,%g,%d\n", i, time, map[bool]int{true: 1}[died[i]])
	}
	writeIn(t, dir, "sample.csv", sample.String())
	return writeIn(t, dir, "c.toml", fmt.Sprintf("name = 'c'\norganiser_key = '%064d'\nfeatures = ['x']\nsample = 'sample.csv'\nnoise = %s\n"+
		"targets = [{ label = 'days', event = 'died'%s }]", 0, noise, own))
}

// seen has patients who leave after 200 days on average. written gives each one's time.
func seen(skill, typicalDays, shape float64, written func(r *rand.Rand, days, risk float64, died bool) float64) func(*rand.Rand, int) ([]float32, []bool, []float32) {
	return func(r *rand.Rand, n int) (times []float32, died []bool, risks []float32) {
		for range n {
			risk := skill * r.NormFloat64()
			event, end := typicalDays*math.Pow(r.ExpFloat64()/math.Exp(risk), 1/shape), 200*r.ExpFloat64()
			time := written(r, min(event, end), risk, event <= end)
			times, died, risks = append(times, float32(time)), append(died, event <= end), append(risks, float32(risk))
		}
		return times, died, risks
	}
}

// censoredOnVisits has the events to the day, and nearly all the others on a visit, to which round takes them.
func censoredOnVisits(step float64, round func(float64) float64) func(*rand.Rand, float64, float64, bool) float64 {
	return func(r *rand.Rand, days, _ float64, died bool) float64 {
		if !died && r.Float64() < 0.95 {
			return step * round(days/step)
		}
		return math.Ceil(days)
	}
}

// weeklyBelow has the patients under some risk on weekly visits, and the others to the day.
func weeklyBelow(limit float64) func(*rand.Rand, float64, float64, bool) float64 {
	return func(_ *rand.Rand, days, risk float64, _ bool) float64 {
		if risk < limit {
			return 7 * math.Ceil(days/7)
		}
		return math.Ceil(days)
	}
}

// onGrid rounds an event up to a grid, and censoring down.
func onGrid(grid []float32, time float32, died bool) float32 {
	ends := slices.Concat([]float32{-1}, grid, []float32{math.MaxFloat32})
	next := slices.IndexFunc(ends, func(end float32) bool { return end >= time })
	if !died && ends[next] > time {
		next--
	}
	return ends[next]
}

func harrell(times []float32, died []bool, risks []float32) float64 {
	var right, compared float64
	for i, time := range times {
		for j := 0; died[i] && j < len(times); j++ {
			if time < times[j] || (time == times[j] && !died[j]) {
				right, compared = right+float64(1+cmp.Compare(risks[i], risks[j]))/2, compared+1
			}
		}
	}
	return right / compared
}

func TestHoweverTimesAreHeapedTheCIndexIsHarrellsOnTheGrid(t *testing.T) {
	for name, draw := range map[string]func(*rand.Rand, int) ([]float32, []bool, []float32){
		"whole days":                        seen(1.5, 400, 2, weeklyBelow(-99)),
		"half are censored at 0":            seen(0.8, 300, 0.6, censoredOnVisits(365, math.Floor)),
		"only the censored are on visits":   seen(2.5, 30, 1.6, censoredOnVisits(91, math.Ceil)),
		"the healthiest few are on visits":  seen(0.4, 30, 1.6, weeklyBelow(-0.34)),
		"all but the sickest are on visits": seen(0.3, 30, 1.6, weeklyBelow(0.4)),
		"many events are at 0":              seen(2, 30, 0.7, func(_ *rand.Rand, days, _ float64, _ bool) float64 { return 30 * math.Round(days/30) }),
	} {
		for seed := range uint64(12) {
			r := rand.New(rand.NewPCG(seed, 2))
			times, died, risks := draw(r, 200)
			spec, err := Read(fileOfTimes(t, times, died, exact, []string{"", ", steps = 12", ", grid = [7, 30, 91, 365], heaped = true"}[seed%3]))
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			c := metrics.Counts{Table: target.Tables(spec.Targets)[0]}
			c.Histogram = slices.Collect(slices.Chunk(make([]uint64, c.Rows*c.Columns), c.Columns))
			c.Bins, err = binning.New(c.Target, binfit.Fit(c.Table, false, risks))
			if err != nil {
				t.Fatal(err)
			}
			times, died, risks = draw(r, 400)
			stepped := make([]float32, len(risks))
			for i, time := range times {
				bin := c.Bins.Of(risks[i], 0)
				c.Histogram[target.Outcome(c.Target, time, died[i])][bin]++
				times[i], stepped[i] = onGrid(c.Grid, time, died[i]), c.Bins.Risks[bin]
			}
			m, err := c.Metrics()
			if want := harrell(times, died, stepped); err != nil || m.CIndex == nil || math.Abs(*m.CIndex-want) > 1e-9 {
				t.Fatalf("%s, seed %d: a C-index of %v is given as %+v, %v", name, seed, want, m, err)
			}
			if ends, unbinned := m.Enclosures["c_index"], harrell(times, died, risks); unbinned < ends[0] || ends[1] < unbinned {
				t.Errorf("%s, seed %d: without bins it is %v, which is outside %v", name, seed, unbinned, ends)
			}
		}
	}
}

func TestATimeFromVersion1IsWrittenOutAsItIsButNotAdmittedAgain(t *testing.T) {
	times, died, _ := seen(1, 100, 1, weeklyBelow(0))(rand.New(rand.NewPCG(1, 2)), 200)
	spec, err := Read(fileOfTimes(t, times, died, noised, ""))
	if err != nil || CheckAdmissible(spec) != nil {
		t.Fatal(err, CheckAdmissible(spec))
	}
	spec.Targets[0].ClosedGrid, spec.Targets[0].Heaped = false, true
	again, err := Read(writeIn(t, t.TempDir(), "c.toml", string(FileOf(spec).Encode())))
	if err != nil || !proto.Equal(again, spec) || CheckAdmissible(again) == nil {
		t.Errorf("got %v, %v", again, err)
	}
}
