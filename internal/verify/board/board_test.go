package board

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func TestScoresAreRankedOnlyWithinACohort(t *testing.T) {
	var scores []*score.Score
	add := func(accuracy *float64, hospitals ...string) {
		scores = append(scores, &score.Score{
			Tally: uint64(len(scores) + 1), Hospitals: hospitals, Records: uint64(len(hospitals)), Result: score.Result{Counted: score.Counted{Metrics: metrics.Metrics{Accuracy: accuracy}}},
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
	if want := "[a b c] 1:#4 1:#5 3:#3 0:#2\n[a b] 1:#1\n[a c] 1:#6\n"; got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestALowerBrierScoreIsBetter(t *testing.T) {
	var scores []*score.Score
	for i, brier := range []*float64{nil, new(0.3), new(0.1)} {
		scores = append(scores, &score.Score{Tally: uint64(i), Result: score.Result{Counted: score.Counted{Metrics: metrics.Metrics{Brier: brier}}}})
	}
	if ranked := Rank(scores, "brier")[0].Scores; ranked[0].Tally != 2 || ranked[1].Tally != 1 {
		t.Errorf("got %+v", ranked)
	}
}

func TestASecondScoreTakesTheFirstOnesPlaceEvenIfItIsLower(t *testing.T) {
	scoreOf := func(tally, rescores uint64, accuracy float64, hospitals ...string) *score.Score {
		s := &score.Score{Tally: tally, Rescores: rescores, Hospitals: hospitals, Records: uint64(len(hospitals))}
		s.Metrics.Accuracy = &accuracy
		return s
	}
	b := New(&wire.ChallengeSpec{Targets: spec.Targets, RankBy: "accuracy"}, []*score.Score{scoreOf(1, 0, 0.9, "a"), scoreOf(2, 0, 0.8, "a", "b"), scoreOf(3, 1, 0.7, "a", "b")}, false)
	if len(b.Groups) != 1 || b.Groups[0].Scores[1].Tally != 3 || len(b.Replaced) != 1 || b.Replaced[0].Tally != 1 || b.Replaced[0].RescoredAs != 3 {
		t.Fatalf("it ranks %+v, and has replaced %+v", b.Groups, b.Replaced)
	}
	var table strings.Builder
	b.WriteCSV(&table)
	if lines := strings.Split(table.String(), "\n"); len(lines) != 5 || !strings.HasSuffix(lines[2], ",1,,0,,,,,,,,,,,,0,0") || !strings.HasPrefix(lines[3], ",,") || !strings.HasSuffix(lines[3], ",,3,0,,,,,,,,,,,,0,0") {
		t.Error(table.String())
	}
}
