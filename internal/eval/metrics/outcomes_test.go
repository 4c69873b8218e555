package metrics

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/grid"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This checks figures on real tables, and is off because Python must first fit the models. Run make test-outcomes after a change to the metrics of
// times or numbers. The gain was not measured. See journal/2027-01-04-outcomes.md.
var realCases = flag.String("real", "", "a `FILE` that testdata/outcome_cases.py wrote of real tables")

// An outcomeCase is records and a reference library's figures. Events is nil for a number.
type outcomeCase struct {
	Name            string
	Sample          int
	Figures         map[string]float64
	Truths, Curve   []float64
	Predictions     []float32
	Events          []int
	Labels, Classes int
}

func readOutcomeCases(t *testing.T, path string) (cases []outcomeCase) {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for lines := json.NewDecoder(file); lines.More(); {
		cases = append(cases, outcomeCase{})
		if err := lines.Decode(&cases[len(cases)-1]); err != nil {
			t.Fatal(err)
		}
	}
	return cases
}

// emptyCounts returns a table with its bins and no records.
func emptyCounts(t target.Table, given *wire.Bins) Counts {
	c := Counts{Table: t}
	zeros := func(columns int) [][]uint64 {
		return slices.Collect(slices.Chunk(make([]uint64, t.Rows*columns), columns))
	}
	if t.HasClasses() {
		c.Matrix = zeros(t.Rows)
	}
	if t.HasBins() {
		c.Histogram, c.Bins = zeros(t.Columns), must(binning.New(t.Target, given))
	}
	return c
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// chosen returns a table whose grid and bins are chosen on the case's sample, or on all its records if it has none. A number's is clipped.
func (o outcomeCase) chosen(steps, bins int) Counts {
	n := cmp.Or(o.Sample, len(o.Truths))
	t, resolution := &wire.Target{Bins: uint32(bins)}, grid.Resolution(o.Truths[:n])
	t.Resolution = float32(resolution)
	if o.Events == nil { // an organiser's bounds leave some room
		t.Clipped = true
		t.Grid = grid.OfValues(o.Truths[:n], steps, math.Floor(slices.Min(o.Truths)), math.Ceil(1.1*slices.Max(o.Truths)), resolution)
	} else {
		var times []float64
		for i, event := range o.Events[:n] {
			if event == 1 {
				times = append(times, o.Truths[i])
			}
		}
		t.Event, t.Grid, t.ClosedGrid = "event", grid.OfTimes(times, steps), true
	}
	table := target.Tables([]*wire.Target{t})[0]
	return emptyCounts(table, binfit.Fit(table, false, o.Predictions[:n]))
}

// withErrors returns a number's table as a challenge with exact counts has it.
func (c Counts) withErrors() Counts {
	c.Target = proto.CloneOf(c.Target)
	c.Clipped, c.ErrorScale = false, grid.ErrorScale(c.Grid, 1_000_000)
	return c
}

// countIn counts the records after the sample in an empty copy of a table.
func (o outcomeCase) countIn(like Counts) Counts {
	c := like
	c.Histogram = slices.Collect(slices.Chunk(make([]uint64, c.Rows*c.Columns), c.Columns))
	var cuts []int64
	if c.ErrorScale != nil {
		cuts = target.ErrorCuts(c.ErrorScale)
		c.Errors = make([]uint64, len(cuts)+1)
	}
	for i := o.Sample; i < len(o.Truths); i++ {
		truth := float32(o.Truths[i])
		if cuts != nil {
			column, _ := slices.BinarySearch(cuts, int64(scale.Clip(c.ErrorScale, o.Predictions[i])-scale.Clip(c.ErrorScale, truth)))
			c.Errors[column]++
		}
		row, _ := target.Nearest(c.Grid, min(max(truth, c.Grid[0]), c.Grid[len(c.Grid)-1]))
		if o.Events != nil {
			row = target.Outcome(c.Target, truth, o.Events[i] == 1)
		}
		c.Histogram[row][c.Bins.Of(o.Predictions[i], 0)]++
	}
	return c
}

// wholeBins returns bins whose values are 1 apart.
func wholeBins(count int, first float32) *wire.Bins {
	bins := &wire.Bins{Risks: []float32{first}}
	for i := range count - 1 {
		bins.Edges, bins.Risks = append(bins.Edges, first+float32(i)+0.5), append(bins.Risks, first+float32(i)+1)
	}
	return bins
}

// lossless returns the tables of a made-up case, in which each truth has a row and each prediction a bin.
func (o outcomeCase) lossless() (all []Counts) {
	if o.Events != nil {
		t := &wire.Target{Event: "event", Bins: 8, Resolution: 1, ClosedGrid: true, Grid: []float32{1, 2, 3, 4, 5, 6, 7, 8, 9}}
		return []Counts{o.countIn(emptyCounts(target.Tables([]*wire.Target{t})[0], wholeBins(8, 0)))}
	}
	if o.Labels+o.Classes == 0 {
		t := &wire.Target{Bins: 32, Resolution: 1, Grid: grid.OfValues(nil, 12, -3, 8, 1)}
		return []Counts{o.countIn(emptyCounts(target.Tables([]*wire.Target{t})[0], wholeBins(32, -2.5)))}
	}
	targets := slices.Repeat([]*wire.Target{target.Numbered(cmp.Or(o.Classes, 2), 8)}, cmp.Or(o.Labels, 1))
	bins := binning.Between(binningtest.Equal(8).Edges...)
	for _, t := range target.Tables(targets) {
		c, record := emptyCounts(t, bins), 0
		for risks := range slices.Chunk(o.Predictions, 3) {
			row := t.Row(int(o.Truths[record*len(targets)+t.Of]))
			switch risk := risks[t.Of+t.Positive*int(one(t.AgainstRest))]; t.Kind {
			case target.Class:
				c.Matrix[row][slices.Index(risks, slices.Max(risks))]++
			default:
				c.Matrix[row][int(one(risk > 0.5))]++
				c.Histogram[row][c.Bins.Of(risk, int(one(risk > 0.5)))]++
			}
			record++
		}
		all = append(all, c)
	}
	return all
}

func TestEachKindOfTargetAgreesWithItsReferenceLibrary(t *testing.T) {
	for _, o := range readOutcomeCases(t, "testdata/outcome_cases.jsonl") {
		tables := must(Score(o.lossless()...))
		overall := tables.Overall()
		for name, want := range o.Figures {
			if got := overall.Named(name); got == nil || math.Abs(*got-want) > 1e-9 {
				t.Errorf("%s: %s is %v, not %v", o.Name, name, *cmp.Or(got, new(math.NaN())), want)
			}
		}
		for i, want := range o.Curve {
			if got := tables[0].Survival[0].Points[i].Survival; math.Abs(got-want) > 1e-9 {
				t.Errorf("%s: the Kaplan-Meier estimate at time %d is %v, not %v", o.Name, i+1, got, want)
			}
		}
	}
}

// requireAsPromised holds a number's errors within 2% and within their enclosures. It holds a C-index to
// Harrell's on the grid, and logs how far that is from the case's own, which has exact times and no bins.
func requireAsPromised(t *testing.T, o outcomeCase) {
	if o.Events == nil {
		m := must(o.countIn(o.chosen(64, 16).withErrors()).Metrics())
		for name, want := range o.Figures {
			t.Logf("%s: %s %.4f, gap %+.2f%%", o.Name, name, want, 100*(*m.Named(name)/want-1))
			if math.Abs(*m.Named(name)-want) > 0.02*want {
				t.Errorf("%s: %s is %v for %v", o.Name, name, *m.Named(name), want)
			}
		}
		requireEnclosed(t, o.Name, m, o.Figures)
		return
	}
	c := o.countIn(o.chosen(48, 24))
	m := must(c.Metrics())
	t.Logf("%s: c_index %.4f, gap %+.4f", o.Name, o.Figures["c_index"], *m.CIndex-o.Figures["c_index"])
	o.Truths, o.Predictions = slices.Clone(o.Truths), slices.Clone(o.Predictions)
	for i, time := range o.Truths {
		o.Truths[i] = float64(o.Events[i]) // its place on the grid: the next for an event, and the last one passed for censoring
		for _, end := range c.Grid {
			o.Truths[i] += one(end < float32(time) || (end == float32(time) && o.Events[i] == 0))
		}
	}
	requireEnclosed(t, o.Name, m, o.naive())
	for i, risk := range o.Predictions {
		o.Predictions[i] = c.Bins.Risks[c.Bins.Of(risk, 0)]
	}
	if want := o.naive()["c_index"]; math.Abs(*m.CIndex-want) > 1e-9 {
		t.Errorf("%s: the C-index is %v for %v", o.Name, *m.CIndex, want)
	}
}

func TestRealTablesAreNearTheirReferenceLibrary(t *testing.T) {
	if *realCases == "" {
		t.Skip("make test-outcomes runs this")
	}
	for _, o := range readOutcomeCases(t, *realCases) {
		requireAsPromised(t, o)
	}
}

// A cohort draws a patient's truth, whether the event was seen, and a model's prediction.
type cohort struct {
	name   string
	isTime bool
	draw   func(*rand.Rand) (truth float64, event bool, prediction float64)
}

// followed has exponential times to the event and to censoring, in whole days.
func followed(name string, skill, meanDays, meanFollowUp float64) cohort {
	return cohort{name, true, func(r *rand.Rand) (float64, bool, float64) {
		risk := skill * r.NormFloat64()
		event, end := meanDays*r.ExpFloat64()/math.Exp(risk), meanFollowUp*r.ExpFloat64()
		return math.Ceil(min(event, end)), event <= end, risk
	}}
}

var cohorts = []cohort{
	followed("most die", 1, 300, 1500), followed("few die", 0.7, 9000, 1000), followed("within days", 1.5, 4, 10),
	{"pressure", false, func(r *rand.Rand) (float64, bool, float64) {
		known := 130 + 15*r.NormFloat64()
		return math.Round(known + 10*r.NormFloat64()), false, known
	}},
	{"stay", false, func(r *rand.Rand) (float64, bool, float64) {
		known := 1.2 + 0.5*r.NormFloat64()
		return min(math.Ceil(math.Exp(known+0.7*r.NormFloat64())), 60), false, 1.2 * math.Exp(known)
	}},
}

func (c cohort) records(r *rand.Rand, n int) outcomeCase {
	o := outcomeCase{Name: c.name}
	for range n {
		truth, event, prediction := c.draw(r)
		o.Truths, o.Predictions = append(o.Truths, truth), append(o.Predictions, float32(prediction))
		if c.isTime {
			o.Events = append(o.Events, int(one(event)))
		}
	}
	return o
}

// naive works out the figures record by record.
func (o outcomeCase) naive() map[string]float64 {
	var absolute, squared, right, pairs float64
	for i := o.Sample; i < len(o.Truths); i++ {
		miss := float64(o.Predictions[i]) - o.Truths[i]
		absolute, squared = absolute+math.Abs(miss), squared+miss*miss
		for j := o.Sample; o.Events != nil && o.Events[i] == 1 && j < len(o.Truths); j++ {
			if o.Truths[j] > o.Truths[i] || (o.Truths[j] == o.Truths[i] && o.Events[j] == 0) {
				right, pairs = right+float64(1+cmp.Compare(o.Predictions[i], o.Predictions[j]))/2, pairs+1
			}
		}
	}
	if n := float64(len(o.Truths) - o.Sample); o.Events == nil {
		return map[string]float64{"mae": absolute / n, "rmse": math.Sqrt(squared / n)}
	}
	return map[string]float64{"c_index": right / pairs}
}

func TestChosenTablesLoseLittle(t *testing.T) {
	for _, c := range cohorts {
		o := c.records(rand.New(rand.NewPCG(3, 4)), 5000)
		o.Sample = 1000
		o.Figures = o.naive()
		requireAsPromised(t, o)
	}
}

// A liar moves the records whose truths are most extreme to whichever end of the bins is worse for them.
func TestMisreportedRecordsStayWithinTheLeeway(t *testing.T) {
	const moved = 20
	for _, c := range cohorts {
		o := c.records(rand.New(rand.NewPCG(5, 6)), 4000)
		like := o.chosen(16, 16)
		like.Method.ShowsRoundedErrors = true // so that a grid leaves no figure out
		honest := must(o.countIn(like).Metrics())
		for range moved {
			worst := -1
			for i, truth := range o.Truths {
				if o.Predictions[i] > -1e9 && (!c.isTime || o.Events[i] == 1) && (worst < 0 || (truth < o.Truths[worst]) == c.isTime) {
					worst = i
				}
			}
			o.Predictions[worst] = -1e9
		}
		shown := must(Score(o.countIn(like)))[0]
		leeway := shown.Leeway([]uint64{moved})
		for _, metric := range Of([]target.Table{shown.Table}) {
			name, most := metric.Name, leeway[metric.Name]
			gap := math.Abs(*shown.Figures.Named(name) - *honest.Named(name))
			if gap > most || gap < 0.15*most || most == 0 {
				t.Errorf("%s: %s moved by %v, and its leeway is %v", c.name, name, gap, most)
			}
		}
	}
}

// withNoise adds normal noise to the counts that would get it.
func withNoise(r *rand.Rand, c Counts, sigma float64) Counts {
	if sigma == 0 {
		return c
	}
	c.Signed = &Noisy{Sigma: sigma, Records: c.Records()}
	for _, row := range c.Histogram {
		signed := make([]int64, len(row))
		for j, count := range row {
			signed[j] = int64(count) + int64(math.Round(sigma*r.NormFloat64()))
		}
		c.Signed.Histogram = append(c.Signed.Histogram, signed)
	}
	if c.HasClasses() {
		c.Signed.Matrix = [][]int64{{0, 0}, {0, 0}} // only its shape is read
	}
	return c
}

// A coverage counts how often intervals held the population's figures.
type coverage map[string]struct{ held, tried float64 }

func (c coverage) add(m, truth Metrics) {
	for name, interval := range m.Intervals {
		seen := c[name]
		seen.held, seen.tried = seen.held+one(interval[0] <= *truth.Named(name) && *truth.Named(name) <= interval[1]), seen.tried+1
		c[name] = seen
	}
}

func (c coverage) require(t *testing.T, of string, least, most float64, name string) {
	share := c[name].held / c[name].tried
	t.Logf("%s: %s %.1f", of, name, 100*share)
	if !(least <= share && share <= most) {
		t.Errorf("%s: the interval of %s covers %.3f", of, name, share)
	}
}

// As in TestCoverage, an interval may be cautious on few records but not on many. These are of the figure on the grid.
// What version 3 then adds for the truths' rounding is held to its own limits below, and to the exact truths in package score.
func TestCoverageOfTimesAndNumbers(t *testing.T) {
	for _, c := range cohorts {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(1, 2))
			like, names := c.records(r, 2000).chosen(24, 16), []string{"clipped_mae", "clipped_rmse", "clipped_r2", "clipped_mean_error"}
			if c.isTime {
				like, names = c.records(r, 2000).chosen(8, 16), []string{"c_index"}
			}
			like.Method.ShowsRoundedErrors = true
			truth := must(c.records(r, 1_000_000).countIn(like).Metrics())
			for _, size := range []struct {
				records            int
				sigma, least, most float64
			}{{300, 0, 0.91, 1}, {3000, 0, 0.925, 0.98}, {5000, 4, 0.925, 0.98}} {
				inVersion := map[int]coverage{2: {}, 3: {}}
				for range 1000 {
					counts := withNoise(r, c.records(r, size.records).countIn(like), size.sigma)
					for version, seen := range inVersion {
						counts.Method = MethodOf(uint32(version))
						onGrid, _ := compute(counts.samples())
						seen.add(onGrid, truth)
					}
				}
				for _, name := range names {
					most := size.most
					if name == "clipped_r2" && size.sigma > 0 { // a ratio of two noisy sums, which is known to be cautious
						most = 1
					}
					for version, seen := range inVersion {
						seen.require(t, fmt.Sprint(c.name, ", ", size.records, " records, sigma ", size.sigma, ", version ", version), size.least, most, name)
					}
				}
			}
		})
	}
}

// All records of a row are put at its inner end, and then at its outer end. The allowance must reach both variances, and little further.
func TestTheAllowanceForTheGridIsWhatRoundingCanDo(t *testing.T) {
	o := cohorts[3].records(rand.New(rand.NewPCG(1, 2)), 5000)
	c := o.countIn(o.chosen(64, 16).withErrors())
	c.Resolution = 0
	onGrid, _ := compute(c.samples())
	rows := c.values()
	spread, _ := variance(rows)
	for side, got := range must(c.Metrics()).Intervals["r2"] {
		var mean, squares float64
		for row, records := range rows.rows {
			truth, high := rows.truthRange(row)
			if (rows.truth(row) > rows.centre()) == (side == 1) {
				truth = high
			}
			mean, squares = mean+records*truth/rows.total, squares+records*square(truth)/rows.total
		}
		if want := 1 - (1-onGrid.Intervals["r2"][side])*spread/(squares-square(mean)); (got > want) != (side == 1) || math.Abs(got-want) > 0.001 {
			t.Errorf("an end of R²'s interval is %.5f, and rounding could put it at %.5f", got, want)
		}
	}
}

// The mean's interval must hold even if a patient's labels and risks are all the same, and must narrow as noise averages out.
func TestCoverageOfAMeanOverLabels(t *testing.T) {
	const labels = 5
	p, tables := patients(0.2, 1.2), target.Tables(slices.Repeat([]*wire.Target{target.Numbered(2, 16)}, labels))
	p.bins = 16
	for _, c := range []struct {
		name        string
		same        bool
		sigma, most float64
	}{{"identical labels", true, 0, 0.975}, {"independent labels", false, 0, 1}, {"mostly noise", false, 12, 0.995}} {
		r := rand.New(rand.NewPCG(1, 2))
		truth, seen := must(p.compute(p.sample(r, 1_000_000))), coverage{}
		for range 1000 {
			var all []Counts
			for i, table := range tables {
				counts := Counts{Table: table, Bins: binningtest.Equal(16)}
				if c.same && i > 0 {
					counts.Matrix, counts.Histogram = all[0].Matrix, all[0].Histogram
				} else {
					counts.Matrix, counts.Histogram = p.sample(r, 2000)
				}
				all = append(all, withNoise(r, counts, c.sigma))
			}
			seen.add(must(Score(all...)).Overall(), truth)
		}
		seen.require(t, c.name, 0.925, c.most, "auroc")
	}
}

func TestAMeanLeavesOutOnlyWhatTheRecordsLeaveUndefined(t *testing.T) {
	tables := target.Tables(slices.Repeat([]*wire.Target{target.Numbered(2, 2)}, 2))
	overall := func(second [][]uint64) Metrics {
		first := [][]uint64{{8, 2}, {2, 8}}
		return must(Score(Counts{Table: tables[0], Bins: binningtest.Equal(2), Matrix: first, Histogram: first}, Counts{Table: tables[1], Bins: binningtest.Equal(2), Matrix: second, Histogram: second})).Overall()
	}
	if m := overall([][]uint64{{15, 5}, {0, 0}}); m.AUROC == nil || *m.AUROC != 0.8 {
		t.Errorf("a label that no record has must be left out, and the mean AUROC is %v", m.AUROC)
	}
	if m := overall([][]uint64{{10, 0}, {10, 0}}); m.MCC != nil {
		t.Errorf("a model that predicts one label for nobody got a mean MCC of %v", *m.MCC)
	}
}

// Whatever noise does to a small table, the figures and the points must be numbers, or a score could not be written as JSON.
func TestNoiseNeverBreaksATable(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	for _, c := range cohorts {
		like := c.records(r, 500).chosen(4, 4)
		for i := range 3000 {
			counts := withNoise(r, c.records(r, i%30).countIn(like), float64(i%4*i%11))
			tables := must(Score(counts, counts))
			if _, err := json.Marshal([]any{tables[0].Figures, tables.Overall(), tables[0].Survival, tables[0].Observed, tables[0].Leeway([]uint64{3})}); err != nil {
				t.Fatalf("%s, %v, %+v: %v", c.name, counts.Histogram, counts.Signed, err)
			}
		}
	}
}
