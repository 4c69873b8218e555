package metrics

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A validationCase is from testdata/validation_cases.py. Each figure is a value, and the ends of its interval.
type validationCase struct {
	Edges, Risks  []float32
	Histogram     [][]uint64
	Figures       map[string][3]float64
	Unbinned      map[string]float64
	Benefit, Gain [][3]float64
}

func validationCases() (cases []validationCase) {
	for line := range bytes.Lines(must(os.ReadFile("testdata/validation_cases.jsonl"))) {
		var c validationCase
		if err := json.Unmarshal(line, &c); err != nil {
			panic(err)
		}
		cases = append(cases, c)
	}
	return cases
}

func (c validationCase) counts() Counts {
	terms := target.Numbered(2, len(c.Risks))
	terms.Threshold = c.Edges[7]
	return Counts{
		Table: target.Tables([]*wire.Target{terms})[0], Bins: must(binning.New(terms, &wire.Bins{Edges: c.Edges, Risks: c.Risks})),
		Histogram: c.Histogram, Matrix: [][]uint64{{1, 1}, {1, 1}},
	}
}

// reported returns the figures of a report that no score has, and the slope.
func (c validationCase) reported(counts Counts) map[string]Estimate {
	table, all := must(Score(counts))[0], map[string]Estimate{}
	for _, e := range table.Validation() {
		if _, isKnown := c.Figures[e.Name]; isKnown {
			all[e.Name] = e
		}
	}
	for i, edge := range c.Edges {
		all[fmt.Sprint("benefit ", i)], all[fmt.Sprint("gain ", i)] = table.NetBenefit(float64(edge))
	}
	return all
}

func (c validationCase) wanted() map[string][3]float64 {
	all := map[string][3]float64{}
	for name, figure := range c.Figures {
		all[name] = figure
	}
	for i := range c.Edges {
		all[fmt.Sprint("benefit ", i)], all[fmt.Sprint("gain ", i)] = c.Benefit[i], c.Gain[i]
	}
	return all
}

func TestAReportsFiguresAreThoseOfStatsmodelsAndDcurves(t *testing.T) {
	for i, c := range validationCases() {
		got, records := c.reported(c.counts()), float64(c.counts().samples()[riskHistogram].seen.total)
		for name, want := range c.wanted() {
			e := got[name]
			if !e.Defined || math.Abs(e.Value-want[0]) > 1e-6 {
				t.Fatalf("case %d: %s is %+v, and should be %v", i, name, e, want)
			}
			// A mean's interval allows for four more records, at the ends of the table, of which the library's knows nothing.
			// Another's may be widened to the figure's range, which a straight line misses by a little.
			tolerance := 0.01 * (want[2] - want[1])
			if top := float64(c.Edges[len(c.Edges)-1]); !e.unbounded {
				tolerance = 4 * max(1, top/(1-top)) / records
			}
			if math.Abs(e.Interval[0]-want[1]) > tolerance || math.Abs(e.Interval[1]-want[2]) > tolerance {
				t.Errorf("case %d: the interval of %s is %v, and should be %v", i, name, *e.Interval, want[1:])
			}
		}
		for name, exact := range c.Unbinned {
			if ends := got[name].Unbinned; ends == nil || exact < ends[0] || exact > ends[1] {
				t.Errorf("case %d: without bins %s is %v, which is outside %v", i, name, exact, ends)
			}
		}
	}
}

// Each case's table is the population. Noise is at the most that its intervals allow for, and at its widest swamps some figures.
func TestAReportsIntervalsCoverTheTruthUnderNoise(t *testing.T) {
	if testing.Short() {
		t.Skip("it scores thousands of tables")
	}
	r := rand.New(rand.NewPCG(35, 0))
	for i, c := range validationCases() {
		for _, sigma := range []int64{2, 8, 20} {
			const draws = 300
			shown, missed, counts, want := map[string]int{}, map[string]int{}, c.counts(), c.wanted()
			for range draws {
				counts.Signed = &Noisy{Matrix: [][]int64{{0, 0}, {0, 0}}, Sigma: float64(sigma) / 5, AllowedSigma: float64(sigma)}
				for _, row := range c.Histogram {
					var noisy []int64
					for _, mean := range row {
						count := poissonDraw(r, float64(mean)/2)
						counts.Signed.Records += uint64(count)
						noisy = append(noisy, count+sigma*(2*r.Int64N(2)-1))
					}
					counts.Signed.Histogram = append(counts.Signed.Histogram, noisy)
				}
				for name, e := range c.reported(counts) {
					if e.Defined {
						shown[name]++
						missed[name] += int(one(want[name][0] < e.Interval[0] || want[name][0] > e.Interval[1]))
					}
				}
			}
			for name := range want {
				if most := 0.05*float64(shown[name]) + 3.5*math.Sqrt(0.05*float64(shown[name])); float64(missed[name]) > most || (sigma == 2 && shown[name] < 0.95*draws) {
					t.Errorf("case %d, sigma %d: %s was shown %d times, and missed %d", i, sigma, name, shown[name], missed[name])
				}
			}
		}
	}
}

func poissonDraw(r *rand.Rand, mean float64) (count int64) {
	for mean -= r.ExpFloat64(); mean > 0; mean -= r.ExpFloat64() {
		count++
	}
	return count
}

func TestAReportLeavesOutWhatItCannotKnow(t *testing.T) {
	c := validationCases()[0]
	clear(c.Histogram[1])
	got := c.reported(c.counts())
	for _, name := range []string{"calibration_slope", "calibration_intercept", "observed_to_expected"} {
		if e := got[name]; e.Defined || e.Interval != nil || e.Unbinned != nil || e.WhyMissing == "" {
			t.Errorf("with no outcome, %s is %+v", name, e)
		}
	}
	if e := got["prevalence"]; e.Value != 0 || e.Interval[1] <= 0 {
		t.Errorf("with no outcome, the rate is %v, in %v", e.Value, e.Interval)
	}
}
