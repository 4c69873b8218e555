package board

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
)

// Tie is the best and the worst place that cannot be told from a score's own. It is zero if there is no doubt of that place.
type Tie [2]int

func (t Tie) String() string {
	if t.IsZero() {
		return "-"
	}
	return fmt.Sprintf("%d to %d", t[0], t[1])
}

// IsZero reports whether there is no tie.
func (t Tie) IsZero() bool { return t == Tie{} }

// A hospital's patients are not like the others'. So the records in a score's [Gap] are taken to give a figure that is
// off by up to otherSites, if it is out of 1, or by otherSitesError of itself, if it is an error. Nothing proves that.
const otherSites, otherSitesError = 0.1, 0.5

// allowance returns how far its gap could have moved a score's figure. Where any may have one, it is never 0, so that even an exact score can be tied.
func (g *Group) allowance(s *Ranked, metric *metrics.Metric) float64 {
	if !g.hasTolerance {
		return 0
	}
	off := otherSites
	if metric.LowerIsBetter {
		off = otherSitesError * math.Abs(s.figure)
	}
	return max(off*float64(s.Gap.size())/float64(g.Records), math.SmallestNonzeroFloat64)
}

// findTies calls set for each ranked score with some reach that is tied with another. Two are tied unless their figures differ by more than noise would make
// them one time in twenty, and than their gaps allow for. That is not transitive, so each score has a range of places, and no groups are made.
func findTies(scores []Ranked, counts func(*Ranked) bool, reachOf func(*Ranked) float64, set func(*Ranked, Tie)) {
	var lows, highs []float64
	for i := range scores {
		if s := &scores[i]; s.Rank > 0 && counts(s) && reachOf(s) > 0 {
			lows, highs = append(lows, s.figure-reachOf(s)), append(highs, s.figure+reachOf(s))
		}
	}
	slices.Sort(lows)
	slices.Sort(highs)
	place := 0
	for i := 0; i < len(scores) && lows != nil; i++ {
		s := &scores[i]
		if !counts(s) {
			continue
		}
		place++
		notBetter := sort.Search(len(lows), func(j int) bool { return lows[j] > s.figure+reachOf(s) })
		first, last := len(lows)-notBetter+1, len(highs)-sort.SearchFloat64s(highs, s.figure-reachOf(s))
		if s.Rank > 0 && reachOf(s) > 0 && first < last && s.isLate {
			set(s, Tie{min(first, place), max(last, place)})
		}
	}
}

// baselines adds up those of a group's summed figures.
type baselines struct{ total, variance, n float64 }

func (b *baselines) add(summed *metrics.Merit) {
	if summed != nil {
		b.total, b.variance, b.n = b.total+summed.Blind, b.variance+summed.BlindVariance, b.n+1
	}
}

// pool sets summed figures against the mean of all their baselines. A group's scores have the same records, or nearly, and so the same true baseline,
// but each one's comes from a table that has far more noise than its sum.
func (b *baselines) pool(scores []Ranked, metric *metrics.Metric) {
	for i := range scores {
		if s := &scores[i]; s.summed != nil {
			scores[i].standing = metric.StandingOf(*s.summed.Figure-b.total/b.n, math.Hypot(s.summed.Deviation, math.Sqrt(b.variance)/b.n))
		}
	}
}
