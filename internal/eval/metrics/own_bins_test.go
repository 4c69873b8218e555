package metrics

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// evenBins returns so many from low to high, each with its value at this share of its width.
func evenBins(bins int, low, high, share float64) *wire.Bins {
	even, width := new(wire.Bins), (high-low)/float64(bins)
	for bin := range bins {
		even.Edges, even.Risks = append(even.Edges, float32(low+width*float64(bin+1))), append(even.Risks, float32(low+width*(float64(bin)+share)))
	}
	even.Edges = even.Edges[:bins-1]
	return even
}

// A team's bins have no spares, or are wide, or hide its wild predictions. Its errors are given alone and in a mean, and their bounds hold.
func TestWithExactCountsATeamsOwnBinsStillGiveItsErrors(t *testing.T) {
	sample, test := kindsOfNumber["normal"].drawn(0.05)
	like, wild := sample.chosen(64, 64), test
	wild.Predictions = slices.Clone(test.Predictions)
	for i := 0; i < len(wild.Predictions); i += 5000 {
		wild.Predictions[i] *= 20
	}
	huge := &wire.Bins{Edges: slices.Clone(like.Bins.Edges), Risks: slices.Clone(like.Bins.Risks)}
	for bin := 59; bin < len(huge.Edges); bin++ {
		huge.Edges[bin], huge.Risks[bin+1] = 1e6*float32(bin), 1e6*float32(bin+1)
	}
	for kind, c := range map[string]struct {
		bins    *wire.Bins
		records outcomeCase
	}{"even": {evenBins(64, 45, 175, 0.5), test}, "wide": {evenBins(64, -500, 700, 0.01), test}, "huge": {huge, wild}} {
		counts := c.records.countIn(emptyCounts(like.Table, c.bins))
		other := counts
		other.Of = 1
		for _, m := range []Metrics{must(counts.Metrics()), must(Score(counts, other)).Overall()} {
			for _, name := range []string{"mae", "rmse"} {
				got, ends, exact := m.Named(name), m.Intervals[name], c.records.errorsIn(counts.Bins)[name]
				switch {
				case got == nil:
					t.Errorf("in %s bins, %s is left out: %v", kind, name, m.LeftOut[name])
				case math.Abs(*got-exact) > m.BinsCouldHide[name] || exact < ends[0] || exact > ends[1] || !slices.Contains(m.Blurred, name):
					t.Errorf("in %s bins, %s is %.2f %v for %.2f, and could hide %v", kind, name, *got, ends, exact, m.BinsCouldHide)
				case m.Unranked[name] == "" || (m.Merit(name) != nil) != (kind == "even"):
					t.Errorf("in %s bins, %s has the merit %v, and is unranked for %q", kind, name, m.Merit(name), m.Unranked[name])
				}
			}
		}
	}
}

// One model misses by 30 where the truth is in two groups, and its bins say that it hits. Another is 30 too high, and its bins take 9 off.
func TestWideBinsGainAPoorModelNoPlace(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, size := range [][2]int{{64, 64}, {24, 16}} {
		sample, shrunk := kindsOfNumber["two groups"].drawn(0.5)
		for i, prediction := range shrunk.Predictions {
			shrunk.Predictions[i] = 30 + 0.4*prediction
		}
		like, snapping, half := sample.chosen(size[0], size[1]), new(wire.Bins), size[1]/2
		for bin := range size[1] { // those in the middle stand for 0 and 100, and meet at 50
			value := float32(2*(bin-half) + 2 + 98*int(one(bin >= half)))
			snapping.Risks, snapping.Edges = append(snapping.Risks, value), append(snapping.Edges, value+1+49*float32(one(bin == half-1)))
		}
		snapping.Edges = snapping.Edges[:size[1]-1]
		all := []Counts{shrunk.countIn(emptyCounts(like.Table, snapping))}

		sample, high := kindsOfNumber["normal"].drawn(0.5)
		for i := range high.Predictions {
			high.Predictions[i] += 30
		}
		if size[1] == 64 {
			all = append(all, high.countIn(emptyCounts(sample.chosen(64, 64).Table, evenBins(64, -500, 700, 0.01))))
		} else {
			all = append(all, withNoise(r, all[0], 2))
		}
		for i, counts := range all {
			for _, name := range []string{counts.Figure("mae"), counts.Figure("rmse"), counts.Figure("r2")} {
				if m := must(counts.Metrics()); m.Merit(name) != nil {
					t.Errorf("in %v, table %d is listed by a %s of %.2f", size, i, name, *m.Merit(name))
				}
			}
		}
	}
}

// A model is right but for a factor of 3, and its team's first and last bins before the spares hold it to the usual truths.
func TestTheBinsBesideTheSparesGainAPoorModelNoPlace(t *testing.T) {
	sample, test := kindsOfNumber["normal"].drawn(0.5)
	for i, prediction := range test.Predictions {
		test.Predictions[i] = 100 + 3*min(max(prediction-100, -15), 15)
	}
	counts := test.countIn(emptyCounts(sample.chosen(64, 64).Table, withSpares(evenBins(58, 91, 109, 0.5), 50, 150)))
	requireNoBetterPlace(t, counts, test)
}

// The truths lie at the ends of the challenge's range, and a model overshoots those by 60.
func TestPredictionsPastTheRangeGainAPoorModelNoPlace(t *testing.T) {
	sample, test := kindsOfNumber["two groups"].drawn(0.5)
	for i, prediction := range test.Predictions {
		test.Predictions[i] -= 60 * float32(one(prediction < 50))
	}
	counts := test.countIn(emptyCounts(sample.chosen(64, 64).Table, withSpares(evenBins(58, -2, 104, 0.5), -70, 105)))
	requireNoBetterPlace(t, counts, test)
}

// Each of these models has many predictions in a bin beside the spares.
func TestTheProgramsBinsAreNotWideForPredictionsAtTheEndOfTheRange(t *testing.T) {
	for kind, draw := range map[string]kindOfNumber{
		"costs": kindsOfNumber["costs"],
		"costs that are often none": func(_ *rand.Rand, x, e float64) (float64, float64) {
			return 1000 * max(math.Exp(x+e)-1, 0), 1000 * max(math.Exp(x)-1, 0)
		},
		"scores that are often full": func(_ *rand.Rand, x, e float64) (float64, float64) {
			return -1000 * max(math.Exp(x+e)-1, 0), -1000 * max(math.Exp(x)-1, 0)
		},
	} {
		sample, test := draw.drawn(0.5)
		for _, size := range []int{32, 48, 64} {
			if m := must(test.countIn(sample.chosen(size, size)).Metrics()); m.Merit("mae") == nil || m.Unranked != nil {
				t.Errorf("%s in %d bins: %v are left out, and %v unranked", kind, size, m.LeftOut, m.Unranked)
			}
		}
	}
}

// withSpares ends the bins at low and high, and puts spare ones beyond.
func withSpares(b *wire.Bins, low, high float32) *wire.Bins {
	return &wire.Bins{
		Edges: slices.Concat([]float32{low - 200, low - 100, low}, b.Edges, []float32{high, high + 100, high + 200}),
		Risks: slices.Concat([]float32{low - 200, low - 100, low}, b.Risks, []float32{high + 1, high + 101, high + 201}),
	}
}

func requireNoBetterPlace(t *testing.T, counts Counts, test outcomeCase) {
	m, exact := must(counts.Metrics()), test.errorsIn(counts.Bins)
	for _, name := range []string{"mae", "rmse"} {
		if merit := m.Merit(name); merit != nil && *merit < 0.9*exact[name] {
			t.Errorf("with a %s of %.2f, it is listed by %.2f", name, exact[name], *merit)
		}
	}
}

// One prediction in some hundreds is far too high, and the team's last bin before the spares is long enough to hold it at a usual value.
func TestOneLongBinGainsAModelWithAFewWildPredictionsNoPlace(t *testing.T) {
	for _, every := range []int{200, 400, 1000} {
		sample, test := kindsOfNumber["normal"].drawn(0.4)
		for i, prediction := range test.Predictions {
			test.Predictions[i] = min(max(prediction, 76), 124)
			if i%every == 0 {
				test.Predictions[i] = 200
			}
		}
		counts := test.countIn(emptyCounts(sample.chosen(64, 64).Table, withSpares(evenBins(58, 75, 125, 0.5), 40, 201)))
		requireNoBetterPlace(t, counts, test)
	}
}

// A few of the hospitals' costs lie far past the sample's, in the last bin before the spares. A blind model would be listed above a score with no merit.
func TestALongTailInTheProgramsBinsCostsAGoodModelOnlyItsSquaredErrors(t *testing.T) {
	r, doubted, last := rand.New(rand.NewPCG(1, 2)), 0, 0
	for _, miss := range []float64{0.05, 0.4} {
		c := cohort{"", false, func(r *rand.Rand) (float64, bool, float64) {
			x := r.NormFloat64()
			return 100 * math.Exp(0.8*(x+miss*r.NormFloat64())), false, 100 * math.Exp(0.8*x)
		}}
		for range 40 {
			sample, test := c.records(r, 300), c.records(r, 5000)
			sample.Truths[0] = slices.Max(test.Truths)
			counts := test.countIn(sample.chosen(64, 64))
			m := must(counts.Metrics())
			if m.Unranked != nil && !counts.values().mayHoldInHugeBin() {
				last++
			}
			if m.LeftOut["rmse"] == wideBins && m.Merit("mae") != nil {
				doubted++
			}
		}
	}
	if doubted == 0 || last > 1 { // one of these runs so far into a long bin that it could hide much of the MAE too
		t.Errorf("%d lose only their squared errors, and %d are listed last", doubted, last)
	}
}

// The truths span a thousandth of their size or so, as a year or a temperature in kelvin can.
func TestANarrowRangeCostsNoModelItsRank(t *testing.T) {
	for _, centre := range []float64{2000, 10_000, -10_000} {
		sample, test := kindOfNumber(func(_ *rand.Rand, x, e float64) (float64, float64) { return centre + x + e, centre + x }).drawn(0.6)
		for _, size := range []int{32, 64} {
			spec := &wire.Target{Bins: uint32(size), Grid: binning.ValueGrid(sample.Truths, size, centre-6, centre+6, 0)}
			table := target.Tables([]*wire.Target{spec})[0]
			m := must(test.countIn(emptyCounts(table, binning.Choose(spec, false, sample.Predictions))).Metrics())
			if m.MAE == nil || m.Merit("rmse") == nil || m.Unranked != nil {
				t.Errorf("about %v in %d bins, %v are left out, and %v unranked", centre, size, m.LeftOut, m.Unranked)
			}
			for _, same := range []float64{-100, -6, 0, 6, 100} { // a model with one prediction still needs distinct edges
				if _, err := binning.New(spec, binning.Choose(spec, false, slices.Repeat([]float32{float32(centre + same)}, 2000))); err != nil {
					t.Error(err)
				}
			}
		}
	}
}
