package board

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// outline has all that ranking decides.
func outline(b *Board) (text []byte) {
	for _, g := range b.Groups {
		text = fmt.Appendln(text, g.Hospitals, g.Coverage, g.Proved)
		for _, s := range g.Scores {
			text = fmt.Appendln(text, s.Tally, s.Rank, s.NotRanked, s.IsTeamsBest, s.TeamRank, s.Tied, s.TeamTied)
		}
	}
	for _, s := range b.Replaced {
		text = fmt.Appendln(text, s.Tally, s.RescoredAs)
	}
	return fmt.Appendln(text, b.Privacy.ShareSpent, len(b.Scores))
}

func TestABoardThatGrowsIsAsOneRankedAtOnce(t *testing.T) {
	spec := &wire.ChallengeSpec{RankBy: "brier"}
	for seed := range uint64(20) {
		r, grown := rand.New(rand.NewPCG(seed, 0)), New(spec, nil, false)
		for cohort := 0; len(grown.Scores) < 80; {
			var later []*score.Score
			for range r.IntN(4) {
				s := summedBrier(r, fmt.Sprint(r.IntN(6)), 0.18+float64(r.IntN(12))/200)
				s.Tally = uint64(len(grown.Scores) + len(later) + 1)
				if r.IntN(10) == 0 {
					cohort = r.IntN(1 + int(seed%3))
				}
				if r.IntN(12) == 0 {
					s.Rescores = r.Uint64N(s.Tally)
				}
				if s.Tally < 10*(seed%4) {
					s.FiguresVersion = 1
				}
				s.Hospitals, s.Records, s.Coverage, s.InferenceProved = []string{fmt.Sprint(cohort)}, uint64(cohort/2), r.Float64(), seed%5 == 0 && r.IntN(2) == 0
				s.Published, s.Privacy.ShareSpent = time.Unix(int64(s.Tally*seed)*600, 0), r.Float64()
				later = append(later, s)
			}
			earlier, was := grown, outline(grown)
			grown = grown.With(spec, later)
			if got, want := outline(grown), outline(New(spec, grown.Scores, false)); string(got) != string(want) {
				t.Fatalf("seed %d: got\n%s\nwant\n%s", seed, got, want)
			}
			if string(outline(earlier)) != string(was) {
				t.Fatalf("seed %d: the earlier board has changed", seed)
			}
		}
		ranking := grown.Ranking(7)
		var shown []*score.Score
		for _, row := range RowsOf(ranking) {
			shown = append(shown, grown.Scores[row])
		}
		if got, want := lt.Must(json.Marshal(FromRanking(spec, Base{}, ranking, shown))), lt.Must(json.Marshal(grown.Top(7))); string(got) != string(want) {
			t.Fatalf("seed %d: the top is not the same after its ranking was sent", seed)
		}
	}
}

func TestEveryOrderIsSorted(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		var scores []Ranked
		for _, i := range r.Perm(r.IntN(7)) {
			scores = append(scores, Ranked{Score: &score.Score{Tally: uint64(i)}, merit: float64(-i / 2)})
		}
		sortByMerit(scores)
		for i, s := range scores {
			if s.Tally != uint64(i) {
				t.Fatalf("tally %d is in place %d", s.Tally, i)
			}
		}
	}
}

func BenchmarkALongBoard(b *testing.B) {
	r, spec := rand.New(rand.NewPCG(1, 0)), &wire.ChallengeSpec{RankBy: "brier"}
	scores := make([]*score.Score, 50_000)
	for i := range scores {
		scores[i] = summedBrier(r, fmt.Sprint(r.IntN(3000)), 0.1+r.Float64()/20)
		scores[i].Tally = uint64(i + 1)
	}
	b.Run("at once", func(b *testing.B) {
		for b.Loop() {
			New(spec, scores, false)
		}
	})
	known := New(spec, scores[1:], false)
	b.Run("one more", func(b *testing.B) {
		for b.Loop() {
			known.With(spec, scores[:1])
		}
	})
}
