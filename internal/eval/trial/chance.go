package trial

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

const (
	// oneIn is how seldom a sample stops a model whose outputs have nothing to do with its labels, as on a sample whose columns were shuffled.
	oneIn = 10_000
	// mostRanked bounds the time of a refusal. Of a larger sample, records are taken at even steps.
	mostRanked = 10_000
)

// A ranking is one of a model's outputs on some records, beside the truth that it should rise with.
type ranking struct {
	table          target.Table
	name           string
	truths, scores []float64
}

// worseThanChance says if a model ranks some labelled records clearly the wrong way round, for any class, number or time. rows are their truths in every table.
// It looks for no better order, since a sample cannot show what an output means.
func worseThanChance(tables []target.Table, rows []int, own answers) error {
	rankings := rankingsOf(tables, rows, own)
	for _, r := range rankings {
		if !r.losesToEveryDeal(oneIn * len(rankings)) {
			continue
		}
		advice := fmt.Sprintf("See that it was fitted with the classes numbered from 0 in the challenge's order, which is %.300q", r.table.Target.Classes)
		switch r.table.Kind {
		case target.Survival:
			advice = "See that its risk is higher for an earlier event (negate a predicted time)"
		case target.Number:
			advice = "See that the output is that number, with its sign"
		}
		if tables[len(tables)-1].Of > 0 {
			advice += ", and that its outputs are in the challenge's order"
		}
		return fmt.Errorf("its output for %s is clearly worse than chance on the sample's labels. %s", r.name, advice)
	}
	return nil
}

func rankingsOf(tables []target.Table, rows []int, own answers) (rankings []ranking) {
	stride := len(tables) * (1 + len(rows)/len(tables)/(mostRanked+1))
	for t, table := range tables {
		truths, labels := everyNth(rows, t, stride), everyNth(own.classes, t, stride)
		switch {
		case table.HasBins():
			r, hazards := ranking{table: table, name: table.Name(), scores: lists.Convert[float64](everyNth(own.risks, t, stride))}, cumulativeHazards(truths)
			for _, row := range truths {
				truth := float64(row)
				if table.Kind == target.Survival {
					truth = float64(row%2) - hazards[row/2] // as in the log-rank test
				}
				r.truths = append(r.truths, truth)
			}
			rankings = append(rankings, r)
		case table.Bins == 0: // otherwise the next tables have each class's risk
			for class, name := range table.Classes {
				r := ranking{table: table, name: table.Label + "=" + name}
				for i, truth := range truths {
					r.truths, r.scores = append(r.truths, one(truth == class)), append(r.scores, one(labels[i] == class))
				}
				rankings = append(rankings, r)
			}
		}
	}
	return rankings
}

// losesToEveryDeal is a permutation test of how the ranks of the truths and the scores agree. If the two are unrelated, the real order is
// one more deal at random, and is the very worst once in deals+1 at most. That holds for any ties, and however rare a class is.
func (r ranking) losesToEveryDeal(deals int) bool {
	// Ranks are whole numbers, so every sum is exact. Records at the median truth add nothing, and need no score dealt.
	truths, scores := centredRanks(r.truths), centredRanks(r.scores)
	median := slices.Sorted(slices.Values(truths))[len(truths)/2]
	var weights []float64
	var real float64
	for i, truth := range truths {
		if truth != median {
			weights, real = append(weights, truth-median), real+(truth-median)*scores[i]
		}
	}
	random := rand.New(rand.NewPCG(0, 0))
	for range deals {
		var dealt float64
		for i, weight := range weights {
			j := i + random.IntN(len(scores)-i)
			scores[i], scores[j] = scores[j], scores[i]
			dealt += weight * scores[i]
		}
		if dealt <= real {
			return false
		}
	}
	return true
}

// cumulativeHazards returns Nelson and Aalen's estimate at the end of each interval, given truths as [target.Outcome] makes them.
func cumulativeHazards(truths []int) []float64 {
	intervals := slices.Max(truths)/2 + 1
	hazards, events, leaving := make([]float64, intervals), make([]float64, intervals), make([]float64, intervals)
	for _, truth := range truths {
		events[truth/2] += float64(truth % 2)
		leaving[truth/2]++
	}
	sum, atRisk := 0.0, float64(len(truths))
	for i := range hazards {
		sum, atRisk = sum+events[i]/atRisk, atRisk-leaving[i]
		hazards[i] = sum
	}
	return hazards
}

// centredRanks returns, for each value, how many more of them lie below it than above.
func centredRanks(values []float64) []float64 {
	sorted, ranks := slices.Sorted(slices.Values(values)), make([]float64, len(values))
	for i, value := range values {
		below, _ := slices.BinarySearch(sorted, value)
		upTo, _ := slices.BinarySearch(sorted, math.Nextafter(value, math.Inf(1)))
		ranks[i] = float64(below + upTo - len(values))
	}
	return ranks
}
