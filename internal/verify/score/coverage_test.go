package score

import (
	"cmp"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	setsInEachCase = flag.Int("sets", 0, "check coverage in every case, on so many test sets, or a third as many of the largest")
	// With honest noise, version 3 tries the formulas at just the noise that they allow for. Later ones have room to spare, unless a hospital lies.
	figuresToCheck = flag.Uint("figures", 3, "the version of the figures whose intervals and bounds are checked on honest noise")
)

const trialHospitals = 5

// trialNoises have a sigma of none, 1, 6, 35 and 160.
var trialNoises = []trialNoise{
	{"exact", nil, 0}, {"study", trialTerms(true, 0), 440}, {"narrow", trialTerms(false, 4), 2}, {"wide", trialTerms(false, 0), 13}, {"widest", trialTerms(false, 0), 61},
}

func trialTerms(isStudy bool, withdrawals uint32) *wire.Noise {
	return &wire.Noise{Budget: 1e9, Delta: 1e-6, Teams: 1, ScoresPerTeam: 16 - 15*uint32(oneIf(isStudy)), Study: isStudy, Withdrawals: withdrawals}
}

type trialNoise struct {
	name  string
	terms *wire.Noise
	width uint32
}

// A population is all the patients from whom test sets are drawn, in a challenge with two subgroups. Its answers are those of the step models.
type population struct {
	spec     *wire.ChallengeSpec
	bins     *wire.Bins
	layout   counts.Layout
	width    uint32
	patients []patient
	kinds    []int
	outcomes []uint16
	// hasLiar has one hospital send the ends of its noise's range, to which the coin gives random signs. The figures are then the newest.
	hasLiar bool
}

// populationOf returns nil if no challenge could have such scores.
func populationOf(k cohortKind, noise trialNoise, isPair bool, size int) *population {
	p := &population{width: noise.width, spec: &wire.ChallengeSpec{
		Targets: slices.Repeat([]*wire.Target{k.target}, 1+int(oneIf(k.twice))), Noise: noise.terms,
		Groupings: []*wire.Grouping{{Values: []string{"most", "few"}}}, MinSubgroupRecords: 1, MinHospitals: trialHospitals,
	}}
	if form.Layout(p.spec).Validate() != nil || (isPair && target.TypeOf(k.target) != target.Categorical && k.target.ErrorScale == nil && k.target.Mask == nil) {
		return nil
	}
	p.spec.RankBy = target.Tables(p.spec.Targets)[0].Rankings()[0]
	random := rand.New(rand.NewPCG(2, 2))
	for i := range size {
		p.patients = append(p.patients, k.draw(random))
		p.patients[i].subgroup = i % 5 / 4
	}
	p.bins = p.fit(p.spec, 0)
	if isPair {
		p.bins = p.fit(form.InPair(p.spec), 0)
		p.bins.Pair, p.bins.Second = true, p.fit(form.InPair(p.spec), 1)
	}
	p.layout = must(form.LayoutWith(p.spec, p.bins))
	p.count()
	return p
}

// answerIn returns the class of an answer in one table, and where its risk or prediction is.
func answerIn(t target.Table, a answer) (class int, value *float32) {
	if t.AgainstRest {
		return 0, &a.values[t.Positive]
	}
	return a.class, &a.values[0]
}

func (p *population) fit(spec *wire.ChallengeSpec, model int) *wire.Bins {
	tables := target.Tables(spec.Targets)
	each := make([]*wire.Bins, len(tables))
	for i, t := range tables {
		var sample []float32
		for _, own := range p.patients[:2000*int(oneIf(t.HasBins()))] {
			_, value := answerIn(t, own.by[model])
			sample = append(sample, *value)
		}
		each[i] = binfit.Fit(t, spec.Noise != nil, sample)
	}
	if joined := binning.Join(tables, each); joined != nil {
		return joined
	}
	return binning.Waived()
}

// count finds each patient's cells, and then gives each answer the value of its bin.
func (p *population) count() {
	t, each := p.spec.Targets[0], p.layout.Each()
	var truths []float32
	models := make([]counts.Answers, len(each))
	for _, own := range p.patients {
		truth := int(own.truth)
		if t.Event != "" {
			truth = target.Outcome(t, float32(own.truth), own.event)
		} else if t.Grid != nil {
			truth, _ = target.Nearest(t.Grid, float32(own.truth))
		}
		for _, table := range each[0].Tables {
			p.kinds = append(p.kinds, own.subgroup*table.Rows+table.Row(truth))
		}
		truths = append(truths, float32(own.truth))
	}
	tables, scores := p.layout.Predicted(), loss.Of(t)
	for m := range models {
		models[m].Predict = func(i int) (int, float32) {
			class, value := answerIn(tables[i%len(tables)], p.patients[i/len(tables)].by[m])
			return class, *value
		}
		for _, own := range p.patients {
			for i := range each[m].TotalsInPart() {
				models[m].Integers = append(models[m].Integers, uint32(scores[i%len(scores)].Integer(0, float64(own.by[m].values[i]))))
			}
			for i, table := range tables {
				if class, value := answerIn(table, own.by[m]); table.HasBins() && t.ErrorScale == nil {
					*value = target.Predicted(t, each[m].Binning[i].Risks[each[m].Outcome(i, class, *value)])
				}
			}
		}
	}
	var err error
	p.outcomes, p.layout.Integers, err = p.layout.Outcomes(p.kinds, func(int) []float32 { return truths }, models...)
	must(0, err)
}

// countsOf returns the counts of some patients that a score has, before any noise.
func (p *population) countsOf(chosen []int) []uint64 {
	l, tables, totals := p.layout, len(p.layout.Tables), p.layout.TotalsInPart()
	kinds, outcomes := make([]int, 0, tables*len(chosen)), make([]uint16, 0, tables*len(chosen))
	l.Integers = nil
	for _, i := range chosen {
		kinds, outcomes = append(kinds, p.kinds[i*tables:][:tables]...), append(outcomes, p.outcomes[i*tables:][:tables]...)
		l.Integers = append(l.Integers, p.layout.Integers[i*totals:][:totals]...)
	}
	counted := must(l.CountOutcomes(kinds, outcomes))
	if l.Noisy {
		return l.Remaining(counted)
	}
	return counted
}

// noise returns what the hospitals add to each count.
func (p *population) noise(random *rand.Rand) []uint64 {
	noise, widths := make([]uint64, p.layout.Published()), p.layout.NoiseWidths(p.layout.Width(p.width))
	for hospital := 0; hospital < trialHospitals && widths != nil; hospital++ {
		var seed [32]byte
		copy(seed[:], fmt.Sprint(random.Uint64()))
		offsets := p.layout.Offsets()
		for i, own := range widths[0].Draw(seed, len(widths), widths...) {
			if hospital == 0 && p.hasLiar {
				own = random.Uint64N(2) * widths[i].Bound()
			}
			noise[i] += own + offsets[i]
		}
	}
	return noise
}

// scoreOf reads the score that so many records with these counts and this noise would get. Any change applies to its row.
func (p *population) scoreOf(records int, counted, noise []uint64, change func(*wire.Row)) *Score {
	row, panel := &wire.Row{Figures: uint32(*figuresToCheck), Bins: p.bins, NoiseWidth: p.width}, new(wire.Panel)
	for seat := range uint32(trialHospitals) {
		row.Cohort, panel.Seats = append(row.Cohort, seat), append(panel.Seats, &wire.Seat{Records: uint64(records / trialHospitals)})
	}
	units := p.layout.Units(p.layout.Width(p.width))
	for i, count := range counted {
		if units != nil {
			count *= units[i]
		}
		row.Counts = append(row.Counts, count+noise[i])
	}
	if p.hasLiar || p.spec.Noise == nil { // with exact counts, no version has room to spare
		row.Figures = version.Figures.Newest()
	}
	change(row)
	return must(Of(p.spec, panel, row))
}

func partsOf(s *Score) []*Result {
	return []*Result{&s.Result, &s.Subgroups[0].Result, &s.Subgroups[1].Result}
}

// A record of coverage counts the scores that show a figure, and those whose interval misses the truth.
type coverage struct {
	shown, missed int
	width         float64
}

// isTooLow reports whether intervals that cover 93% of the time would miss so often less than once in 10,000 simulations.
func (c coverage) isTooLow() bool {
	const missing = 0.07
	tail, chance := 1.0, math.Pow(1-missing, float64(c.shown))
	for k := range c.missed {
		tail, chance = tail-chance, chance*float64(c.shown-k)/float64(k+1)*missing/(1-missing)
	}
	return tail < 1e-4
}

// cover scores so many test sets, and returns the coverage of each part's figures.
func (p *population) cover(t *testing.T, records, sets int) map[string]coverage {
	var truths [3][2]map[string]float64
	var ofClasses [3][]map[string]float64
	for part := range truths {
		own := slices.DeleteFunc(slices.Clone(p.patients), func(one patient) bool { return part > 0 && one.subgroup != part-1 })
		for model := range p.layout.Each() {
			truths[part][model] = trueFigures(p.spec.Targets[0], own, model)
		}
		for class := range p.spec.Targets[0].Classes {
			ofClasses[part] = append(ofClasses[part], trueOfClass(p.spec.Targets[0], own, class))
		}
	}
	all := map[string]coverage{}
	note := func(part int, name string, ends metrics.Interval, truth float64) {
		const lastBits = 1e-9
		key := fmt.Sprint(name, " in part ", part)
		c := all[key]
		all[key] = coverage{c.shown + 1, c.missed + int(oneIf(truth < ends[0]-lastBits || truth > ends[1]+lastBits)), c.width + ends[1] - ends[0]}
	}
	random, chosen := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(t.Name()))), 3)), make([]int, records)
	for set := range sets {
		for i := range chosen {
			chosen[i] = random.IntN(len(p.patients))
		}
		counted, noise := p.countsOf(chosen), p.noise(random)
		before := slices.Repeat([]*Result{{}}, len(truths))
		if set%3 == 0 && !p.layout.IsPair() && !p.hasLiar {
			before = partsOf(p.scoreOf(records, counted, noise, func(row *wire.Row) { row.Figures = 2 }))
		}
		for part, r := range partsOf(p.scoreOf(records, counted, noise, func(*wire.Row) {})) {
			// A mean over the classes that have records is another figure if a test set lacks one. The calibration error has no interval.
			lacksClass := !p.layout.Noisy && slices.ContainsFunc(r.Matrix, func(row []uint64) bool { return slices.Max(row) == 0 })
			isApart := map[string]bool{"calibration_error": true, "balanced_accuracy": lacksClass, "macro_f1": lacksClass}
			for _, m := range metrics.All {
				if r.Metrics.Named(m.Name) != nil && !isApart[m.Name] {
					note(part, m.Name, r.Metrics.Intervals[m.Name], truths[part][0][m.Name])
				}
			}
			for class, figures := range r.Metrics.Classes {
				for name, ends := range figures.Intervals {
					note(part, fmt.Sprint(name, " of class ", class), ends, ofClasses[part][class][name])
				}
			}
			for _, name := range []string{"auroc", "accuracy", "brier"} {
				if before[part].Metrics.Named(name) != nil && r.Metrics.Named(name) == nil {
					t.Fatalf("version 2 shows %s, and this one does not", name)
				}
			}
			for i := 0; r.Comparison != nil && i < len(r.Comparison.Differences); i++ {
				d := r.Comparison.Differences[i]
				first, second := truths[part][0][d.Metric], truths[part][1][d.Metric]
				note(part, d.Metric+"'s difference", d.Interval, first-second)
				if d.First != nil {
					note(part, d.Metric+"'s first", d.FirstInterval, first)
					note(part, d.Metric+"'s second", d.SecondInterval, second)
				}
			}
		}
	}
	return all
}

// J1, J3, J4, A3: the noisy counts decide both a figure and whether it is shown, so coverage is counted among those that are shown.
// By default this takes every seventeenth case, and those like the bugs. With -v, it logs how often each figure is shown.
func TestEveryIntervalThatIsShownCovers(t *testing.T) {
	if testing.Short() {
		t.Skip("takes ten seconds of one core")
	}
	cases, sets := 0, cmp.Or(*setsInEachCase, 90)
	for _, k := range cohortKinds() {
		for _, noise := range trialNoises {
			for _, records := range []int{300, 1500, 10_000, 100_000} {
				for _, models := range []string{"alone", "paired"} {
					cases++
					if isFind := noise.name == "wide" && records == 10_000 && models == "alone"; cases%17 != 0 && !isFind && *setsInEachCase == 0 {
						continue
					}
					t.Run(fmt.Sprint(k.name, "/", noise.name, "/", records, "/", models), func(t *testing.T) {
						t.Parallel()
						p := populationOf(k, noise, models == "paired", 20_000)
						if p == nil {
							return
						}
						all := p.cover(t, records, sets/(1+records/50_000))
						for _, name := range slices.Sorted(maps.Keys(all)) {
							if c := all[name]; c.isTooLow() {
								t.Errorf("%s misses in %d of the %d scores that show it", name, c.missed, c.shown)
							}
							if c := all[name]; testing.Verbose() {
								t.Logf("%s: %s: shown %d, missed %d, width %.4g", t.Name(), name, c.shown, c.missed, c.width/float64(c.shown))
							}
						}
					})
				}
			}
		}
	}
}

func TestTheTestOfCoverageHasEveryFigure(t *testing.T) {
	untried := slices.DeleteFunc(slices.Clone(metrics.All), func(m metrics.Metric) bool { return m.Name == "calibration_error" })
	for _, k := range cohortKinds() {
		known := trueFigures(k.target, populationOf(k, trialNoises[0], false, 2000).patients, 0)
		untried = slices.DeleteFunc(untried, func(m metrics.Metric) bool {
			_, hasTruth := known[m.Name]
			return hasTruth && m.Applies(target.Tables([]*wire.Target{k.target})...)
		})
	}
	for _, m := range untried {
		t.Errorf("no kind of patient has a true %s", m.Name)
	}
}

// BenchmarkRead reads a score as a member does to rank it.
func BenchmarkRead(b *testing.B) {
	for _, k := range cohortKinds() {
		for _, noise := range []trialNoise{trialNoises[0], trialNoises[2]} {
			p, random := populationOf(k, noise, false, 50_000), rand.New(rand.NewPCG(1, 1))
			if p == nil {
				continue
			}
			counted, added := p.countsOf(random.Perm(50_000)), p.noise(random)
			var row *wire.Row
			p.scoreOf(50_000, counted, added, func(own *wire.Row) { row = own })
			panel := &wire.Panel{Seats: slices.Repeat([]*wire.Seat{{Records: 10_000}}, trialHospitals)}
			b.Run(k.name+"/"+noise.name, func(b *testing.B) {
				for b.Loop() {
					must(read(p.spec, panel, row, nil))
				}
			})
		}
	}
}
