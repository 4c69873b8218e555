package score

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F480: the first model misses nearly every region, and the second next to none.
func TestNoIntervalOfHD95PassesItsCap(t *testing.T) {
	k := cohortKinds()[slices.IndexFunc(cohortKinds(), func(k cohortKind) bool { return k.target.Mask != nil })]
	most := k.target.Mask.Hd95Cap
	k.draw = func(r *rand.Rand) (p patient) {
		p.by[0], p.by[1] = worstAnswer(k.target, 0), answer{values: slices.Repeat([]float32{1, 1, 0}, 2)}
		if r.IntN(200) == 0 {
			p.by[0], p.by[1] = p.by[1], p.by[0]
		}
		return p
	}
	passes := map[string]metrics.Interval{}
	for _, noise := range trialNoises {
		note := func(what string, figure float64, ends metrics.Interval) {
			if ends[1] > max(most, figure) || ends[0] < -most || ends[0] > figure || ends[1] < figure {
				passes[noise.name+": "+what] = ends
			}
		}
		noteScore := func(what string, m *metrics.Metrics) {
			if m.HD95 != nil {
				note(what, *m.HD95, m.Intervals["hd95"])
			}
		}
		notePair := func(what string, c metrics.Compared) {
			for _, d := range c.Differences {
				if d.Metric == "hd95" {
					note(what+" difference", d.Difference, d.Interval)
				}
				if d.Metric == "hd95" && d.First != nil {
					note(what+" first model", *d.First, d.FirstInterval)
				}
			}
		}
		for _, isPair := range []bool{false, true} {
			p, random := populationOf(k, noise, isPair, 6000), rand.New(rand.NewPCG(4, 80))
			for _, records := range []int{50, 300, 1000, 2000, 6000} {
				for _, r := range partsOf(p.scoreOf(records, p.countsOf(random.Perm(6000)[:records]), p.noise(random), func(*wire.Row) {})) {
					noteScore("the mean", &r.Metrics)
					for _, table := range r.Tables {
						noteScore("a region", &table.Metrics)
					}
					if isPair {
						notePair("the mean's", r.Comparison.Compared)
						notePair("a region's", r.Comparison.Tables[0].Compared)
					}
				}
			}
		}
	}
	for what, ends := range passes {
		t.Errorf("%s: with a cap of %g, the interval is %v", what, most, ends)
	}
}
