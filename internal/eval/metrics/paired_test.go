package metrics

import (
	"cmp"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Each case has the chances, within a class, that neither model is right, only the second, only the first, and both.
func TestAPairedIntervalCoversTheTrueDifference(t *testing.T) {
	r, least, most := rand.New(rand.NewPCG(5, 6)), 1.0, 0.0
	for _, chances := range [][4]float64{{0.2, 0.05, 0.08, 0.67}, {0.1, 0.002, 0.002, 0.896}, {0.1, 0, 0.02, 0.88}, {0, 0.1, 0.85, 0.05}, {0.3, 0, 0, 0.7}} {
		for _, c := range []struct {
			records           int
			prevalence, sigma float64
		}{{60, 0.5, 0}, {1000, 0.05, 0}, {2000, 0.5, 0}, {500, 0.3, 1}, {2000, 0.03, 1}, {2000, 0.3, 15}, {2000, 0.2, 20}, {3000, 0.5, 60}} {
			const draws = 1000
			given, covered := map[string]float64{}, map[string]float64{}
			for range draws {
				for _, d := range drawPair(r, chances, c.records, c.prevalence, c.sigma).Differences {
					given[d.Metric]++
					if truth := chances[2] - chances[1]; d.Interval[0] <= truth && truth <= d.Interval[1] {
						covered[d.Metric]++
					}
				}
			}
			for name, n := range given {
				share := covered[name] / n
				if n > draws/2 {
					least, most = min(least, share), max(most, share)
				}
				// It must not be safe only by being wide, where it has many disagreements to go by.
				if share < 0.95-3.5*math.Sqrt(0.05*0.95/n) || (chances[1] == 0.05 && c.records >= 2000 && name == "accuracy" && share > 0.975) {
					t.Errorf("%v, %+v: the interval of %s covers %.3f of %.0f", chances, c, name, share, n)
				}
			}
			if given["accuracy"] < draws {
				t.Errorf("%v, %+v: accuracy is left out", chances, c)
			}
		}
	}
	t.Logf("intervals cover from %.3f to %.3f", least, most)
}

func drawPair(r *rand.Rand, chances [4]float64, records int, prevalence, sigma float64) Compared {
	agreement := [][]int64{make([]int64, 4), make([]int64, 4)}
	for range records {
		outcome, u := 0, r.Float64()
		for ; outcome < 3 && u >= chances[outcome]; outcome++ {
			u -= chances[outcome]
		}
		agreement[int(one(r.Float64() < prevalence))][outcome]++
	}
	for i := range 8 {
		agreement[i/4][i%4] += int64(math.Round(sigma * r.NormFloat64()))
	}
	return ofAgreement(agreement, sigma)
}

func ofAgreement(agreement [][]int64, sigma float64) Compared {
	p := PairedTable{Agreement: agreement, estimates: map[string]*paired{}}
	p.addClasses(sigma * sigma)
	return comparedOver(p)
}

// The second model is the first, but a bin too high or too low on some records. A few patients withdraw.
func TestAPairedIntervalCoversTheTrueDifferenceInALoss(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	t.Run("version 2", func(t *testing.T) { requirePairedLossesCover(t, MethodOf(2)) })
	t.Run("version 3", func(t *testing.T) { requirePairedLossesCover(t, MethodOf(3)) })
}

func requirePairedLossesCover(t *testing.T, method Method) {
	t.Parallel()
	const draws = 600
	r, bins := rand.New(rand.NewPCG(7, 8)), binning.Between(0.05, 0.1, 0.2, 0.35, 0.5, 0.7, 0.9)
	both := &wire.Bins{Edges: bins.Edges, Risks: bins.Risks, Pair: true, Second: bins}
	draw := func(spec *wire.ChallengeSpec, records int) *Comparison {
		l, kinds, outcomes := must(form.LayoutWith(spec, both)), make([]int, records), make([]uint16, records)
		for i := range kinds {
			bin := r.IntN(8)
			kinds[i], outcomes[i] = int(one(r.Float32() < bins.Risks[bin])), uint16(8*bin+min(max(bin+r.IntN(3)-1, 0), 7))
		}
		if spec.Noise == nil {
			return must(Compare(l, must(l.CountOutcomes(kinds, outcomes)), method))[0]
		}
		l.Withdrawn = r.Perm(int(l.Withdrawals))
		width, signed := form.SizeNoise(spec, 5).Width, []int64{}
		widths := l.NoiseWidths(width)
		for i, count := range l.Remaining(must(l.CountOutcomes(kinds, outcomes))) {
			signed = append(signed, int64(count)+int64(math.Round(widths[i].Sigma(1)*r.NormFloat64())))
		}
		return must(CompareNoisy(l, signed, width, 1, uint64(records), method))[0]
	}
	for _, terms := range []*wire.Loss{nil, {Rule: wire.Loss_RULE_LOG_LOSS, Clip: 0.001, Weights: []float64{1, 3}, Steps: 1000, Parts: 9}, {Rule: wire.Loss_RULE_COST, Weights: []float64{0, 1, 5, 0}, Steps: 1000, Parts: 1}} {
		spec := &wire.ChallengeSpec{Targets: []*wire.Target{target.Numbered(2, 8)}, MinHospitals: 5}
		spec.Targets[0].Loss = terms
		truths := map[string]Difference{}
		for _, d := range draw(spec, 3_000_000).Differences {
			truths[d.Metric] = d
		}
		for _, c := range []struct{ records, scores int }{{100, 0}, {3000, 0}, {1000, 1}, {3000, 20}, {7000, 1000}} {
			spec.Noise = nil
			if c.scores > 0 {
				spec.Noise = &wire.Noise{Budget: 1e9, Teams: 1, ScoresPerTeam: uint32(c.scores), Study: c.scores == 1, Withdrawals: 50}
			}
			covered, firsts := map[string]float64{}, map[string]float64{}
			for range draws {
				drawn := draw(spec, c.records)
				for _, d := range drawn.Differences {
					truth := truths[d.Metric].Difference
					covered[d.Metric] += one(d.Interval[0] <= truth && truth <= d.Interval[1]) / draws
					firsts[d.Metric] += *cmp.Or(d.First, &drawn.Tables[0].estimates[d.Metric].first) / draws // even if noise leaves it out
				}
			}
			t.Logf("%v, %+v: %.3f", terms.GetRule(), c, []float64{covered["brier"], covered["log_loss"], covered["cost"], covered["auroc"]})
			for name, share := range covered {
				if share < 0.92 || (c.records > 100 && share > 0.985) || math.Abs(firsts[name] / *truths[name].First - 1) > 0.03 || len(covered) < 5 {
					t.Errorf("%v, %+v: the interval of %s covers %.3f, and the first model has %.4f for %.4f", terms, c, name, share, firsts[name], *truths[name].First)
				}
			}
		}
	}
}

func TestAPairsFiguresAreLeftOutWithoutRecordsForThem(t *testing.T) {
	got := ofAgreement([][]int64{{4, 6, 20, 70}, {0, 0, 0, 0}}, 0)
	if len(got.LeftOut) != 2 || len(got.Differences) != 2 {
		t.Fatalf("%+v", got)
	}
	// By hand: 14/102 ± 1.96·√((28/102 − (14/102)²)/102).
	if d := got.Differences[1]; d.Metric != "specificity" || *d.First != 0.9 || *d.Second != 0.76 || math.Abs(d.Interval[0]-0.0391) > 1e-4 || math.Abs(d.Interval[1]-0.2354) > 1e-4 {
		t.Errorf("%+v", d)
	}
}
