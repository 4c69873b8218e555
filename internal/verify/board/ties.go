package board

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
)

// Tie is the best and the worst place that noise cannot tell a score's own from. It is zero if noise leaves no doubt of that place.
type Tie [2]int

func (t Tie) String() string {
	if t.IsZero() {
		return "-"
	}
	return fmt.Sprintf("%d to %d", t[0], t[1])
}

// IsZero reports whether there is no tie.
func (t Tie) IsZero() bool { return t == Tie{} }

// findTies calls set for each ranked score with noise that is tied with another. Two are tied unless their figures differ by more than noise would make
// them one time in twenty. That is not transitive, so each score has a range of places, and no groups are made.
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

// pool sets summed figures against the mean of all their baselines. A group's scores have the same records, and so the same true baseline,
// but each one's comes from a table that has far more noise than its sum.
func (b *baselines) pool(scores []Ranked, metric *metrics.Metric) {
	for i := range scores {
		if s := &scores[i]; s.summed != nil {
			scores[i].standing = metric.StandingOf(*s.summed.Figure-b.total/b.n, math.Hypot(s.summed.Deviation, math.Sqrt(b.variance)/b.n))
		}
	}
}
