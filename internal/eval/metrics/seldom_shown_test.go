package metrics

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A jitter adds one draw of noise to a count.
type jitter func(count int64) int64

// requireSeldomShownCovered widens the noise until an interval is shown in under one draw of 200, and judges each width at which it is mostly left out.
// The function gives an interval of no width if its figure is left out.
func requireSeldomShownCovered(t *testing.T, from, truth float64, intervalOf func(sigma float64, noisy jitter) Interval) {
	t.Helper()
	const draws = 2000
	r, judged := rand.New(rand.NewPCG(4, 83)), 0
	for sigma := from; ; sigma *= 1.15 {
		noisy := func(count int64) int64 { return count + int64(math.Round(sigma*r.NormFloat64())) }
		var shown, missed float64
		for draw := 0; draw < draws && shown < 200; draw++ {
			if ends := intervalOf(sigma, noisy); ends[0] < ends[1] {
				shown, missed = shown+1, missed+one(truth < ends[0] || truth > ends[1])
			}
		}
		if shown < draws/200 {
			break
		}
		judged += int(one(shown < 200))
		if missed > 0.07*shown+3*root(0.07*shown) {
			t.Errorf("with a sigma of %.0f, %v of the %v intervals that are shown miss %.3f", sigma, missed, shown, truth)
		}
	}
	if judged == 0 {
		t.Error("no width showed the figure only seldom")
	}
}

func jittered(noisy jitter, rows ...[]int64) (signed [][]int64) {
	for _, row := range rows {
		var own []int64
		for _, count := range row {
			own = append(own, noisy(count))
		}
		signed = append(signed, own)
	}
	return signed
}

// F483: a class that is hardly ever found has an F1 only if noise lends it records.
func TestAFigureKeepsItsRangeBesideOtherTables(t *testing.T) {
	rare, clear := [][]int64{{60_000, 20_000, 0}, {20_000, 60_000, 0}, {0, 2000, 0}}, [][]int64{{1e6, 0, 0}, {0, 1e6, 0}, {0, 0, 1e6}}
	const ofRare = (0.75 + 120.0/162) / 3
	tables := target.Tables([]*wire.Target{target.Numbered(3, 0), target.Numbered(3, 0), {Mask: &wire.Mask{Regions: []*wire.Region{{}}}, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: 1}}})
	for name, isMean := range map[string]bool{"alone": false, "in a mean": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireSeldomShownCovered(t, 200, (ofRare+one(isMean))/(1+one(isMean)), func(sigma float64, noisy jitter) Interval {
				other := Counts{Table: tables[2], Histogram: [][]uint64{{1}}, Totals: []Sum{{Figure: "dice"}}}
				if isMean {
					other = Counts{Table: tables[1], Signed: &Noisy{Matrix: clear, Sigma: 1}}
				}
				return must(Score(Counts{Table: tables[0], Signed: &Noisy{Matrix: jittered(noisy, rare...), Sigma: sigma}}, other)).Overall().Intervals["macro_f1"]
			})
		})
	}
}

const subgroupRecords, trueHD95 = 100_000, 2

// hd95OfSubgroup has next to no noise in its sums, and much in its number of records.
func hd95OfSubgroup(sigma float64, noisy jitter) Interval {
	const steps = 1000
	mask := &wire.Target{Mask: &wire.Mask{Regions: []*wire.Region{{}}, Hd95Cap: 10 * trueHD95}, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: steps}}
	signed := &Noisy{Histogram: jittered(noisy, []int64{subgroupRecords}), Sigma: sigma, Sums: []Sum{{"dice", subgroupRecords * steps / 2, 1, 0}, {"hd95", subgroupRecords * steps / 10, 1, 0}}}
	return must(Counts{Table: target.Tables([]*wire.Target{mask})[0], Signed: signed}.Metrics()).Intervals["hd95"]
}

// F484: more records make a sum's mean both smaller and surer.
func TestASummedFigureCoversThoughNoiseInflatesItsRecords(t *testing.T) {
	requireSeldomShownCovered(t, subgroupRecords/10, trueHD95, hd95OfSubgroup)
}

// F485: the first model finds every patient of a rare class, and the second none.
func TestAComparisonCoversThoughNoiseInflatesAClass(t *testing.T) {
	for name, c := range map[string]struct {
		truth float64
		of    func(Difference) Interval
	}{
		"difference": {0.5, func(d Difference) Interval { return d.Interval }},
		"first":      {1, func(d Difference) Interval { return d.FirstInterval }},
		"second":     {0.5, func(d Difference) Interval { return d.SecondInterval }},
	} {
		t.Run(name, func(t *testing.T) {
			requireSeldomShownCovered(t, 315, c.truth, func(sigma float64, noisy jitter) Interval {
				for _, d := range ofAgreement(jittered(noisy, []int64{0, 0, 0, 1e7}, []int64{0, 0, 10_000, 0}), sigma).Differences {
					if d.Metric == "balanced_accuracy" {
						return c.of(d)
					}
				}
				return Interval{}
			})
		})
	}
}
