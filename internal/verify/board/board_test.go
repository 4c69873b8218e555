package board

import (
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/metrics"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func TestScoresAreRankedOnlyWithinACohort(t *testing.T) {
	var scores []*score.Score
	add := func(accuracy *float64, hospitals ...string) {
		scores = append(scores, &score.Score{
			Tally: uint64(len(scores) + 1), Hospitals: hospitals, Records: uint64(len(hospitals)), Result: score.Result{Metrics: metrics.Metrics{Accuracy: accuracy}},
		})
	}
	add(new(0.99), "a", "b")
	add(nil, "a", "b", "c")
	add(new(0.0), "a", "b", "c")
	add(new(0.8), "a", "b", "c")
	add(new(0.8), "a", "b", "c")
	add(new(0.5), "a", "c") // as many records as the first, but other ones

	var got string
	for _, group := range Rank(scores, "accuracy") {
		got += fmt.Sprint(group.Hospitals)
		for _, s := range group.Scores {
			got += fmt.Sprintf(" %d:#%d", s.Rank, s.Tally)
		}
		got += "\n"
	}
	if want := "[a b c] 1:#4 1:#5 3:#3 4:#2\n[a b] 1:#1\n[a c] 1:#6\n"; got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestALowerBrierScoreIsBetter(t *testing.T) {
	var scores []*score.Score
	for i, brier := range []*float64{nil, new(0.3), new(0.1)} {
		scores = append(scores, &score.Score{Tally: uint64(i), Result: score.Result{Metrics: metrics.Metrics{Brier: brier}}})
	}
	if ranked := Rank(scores, "brier")[0].Scores; ranked[0].Tally != 2 || ranked[1].Tally != 1 {
		t.Errorf("got %+v", ranked)
	}
}
