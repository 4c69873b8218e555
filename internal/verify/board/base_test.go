package board

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

const everyone = "abcdefghijklmnopqrstuvwxyz"

// baseOver returns a base on a panel with a hospital of one record for each letter.
func baseOver(tolerance uint64, hospitals string) Base {
	panel, named := new(wire.Panel), &wire.Base{Epoch: 1, Tolerance: tolerance}
	for seat, name := range everyone {
		panel.Seats = append(panel.Seats, &wire.Seat{Hospital: string(name), Records: 1})
		if strings.ContainsRune(hospitals, name) {
			named.Seats = append(named.Seats, uint32(seat))
		}
	}
	return newBase(panel, &wire.Epochs{Ranked: named})
}

// try is a proved score of a team of its own.
func try(tally, rescores uint64, accuracy float64, hospitals string) *score.Score {
	s := overHospitals(tally, rescores, true, strings.Split(hospitals, "")...)
	s.Team, s.Metrics.Accuracy, s.Coverage = fmt.Sprint(cmp.Or(rescores, tally)), &accuracy, float64(len(hospitals))/26
	return s
}

func rankedOn(base Base, scores ...*score.Score) *Board {
	return New(&wire.ChallengeSpec{Targets: spec.Targets, RankBy: "accuracy"}, scores, false).On(base)
}

func places(b *Board) (text string) {
	for _, g := range b.Groups {
		text += strings.Join(g.Hospitals, "") + ":"
		for _, s := range g.Scores {
			text += fmt.Sprintf(" #%d", s.Tally)
			if s.Gap != (Gap{}) {
				text += fmt.Sprintf("-%d+%d", s.LacksRecords, s.OtherRecords)
			}
		}
		text += "; "
	}
	for _, s := range b.Replaced {
		text += fmt.Sprintf("#%d for #%d; ", s.RescoredAs, s.Tally)
	}
	return text
}

func TestTheBaseThatTheLedgerNamesGoesFirst(t *testing.T) {
	for name, c := range map[string]struct {
		base   Base
		scores []*score.Score
		want   string
	}{
		"before a wider cohort with more teams": {baseOver(0, "abc"),
			[]*score.Score{try(1, 0, 0.9, "abcd"), try(2, 0, 0.8, "abcd"), try(3, 0, 0.7, "abc")}, "abc: #3; abcd: #1 #2; "},
		"with no tolerance, on identical patients": {baseOver(0, "abc"),
			[]*score.Score{try(1, 0, 0.9, "abd"), try(2, 0, 0.8, "ab"), try(3, 0, 0.7, "abc")}, "abc: #3; abd: #1; ab: #2; "},
		"with those that are near it, and no further": {baseOver(2, "abcde"),
			[]*score.Score{try(1, 0, 0.6, "abc"), try(2, 0, 0.99, "ab"), try(3, 0, 0.7, "abcde"), try(4, 0, 0.8, "abcdf"), try(5, 0, 0.98, "abcf")},
			"abcde: #4-1+1 #3 #1-2+0; abcf: #5; ab: #2; "},
		"and a submission has one place there, which its figures do not choose": {baseOver(2, "abcde"),
			[]*score.Score{try(1, 0, 0.9, "abc"), try(2, 1, 0.5, "abcd"), try(3, 1, 0.8, "abce"), try(4, 1, 0.99, "abcdefg")},
			"abcde: #2-1+0; #2 for #1; #2 for #3; #2 for #4; "},
		"and a wider score takes none out of it": {baseOver(0, "abc"),
			[]*score.Score{try(1, 0, 0.5, "abc"), try(2, 1, 0.9, "abcd")}, "abc: #1; abcd: #2; "},
		"and outside it, none gives way to a narrower one": {baseOver(0, "abcde"),
			[]*score.Score{try(1, 0, 0.5, "abcd"), try(2, 1, 0.9, "abc"), try(3, 0, 0.7, "abcde")}, "abcde: #3; abcd: #1; abc: #2; "},
	} {
		if got := places(rankedOn(c.base, c.scores...)); got != c.want {
			t.Errorf("%s:\ngot  %s\nwant %s", name, got, c.want)
		}
	}
}

// The second lacks a tenth of the records, which could move it by 0.01. The others are exact, and on the whole base.
func TestTiesAllowForTheRecordsThatAScoreLacks(t *testing.T) {
	base := baseOver(2, everyone[:20])
	b := rankedOn(base, try(1, 0, 0.809, everyone[:20]), try(2, 0, 0.8, everyone[:18]), try(3, 0, 0.795, everyone[:20]), try(4, 0, 0.789, everyone[:20]))
	var got string
	for _, s := range b.Groups[0].Scores {
		got += fmt.Sprintf("%v (%s); ", s.Tied, base.Describe(s.Gap))
	}
	if want := "1 to 2 (); 1 to 3 (lacks 10.0% of the board's records); 2 to 3 (); - (); "; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	var table strings.Builder
	b.WriteCSV(&table)
	if lines := strings.Split(table.String(), "\n"); !strings.HasSuffix(lines[0], "lacks_records,other_records") || !strings.HasSuffix(lines[2], ",2,0") {
		t.Error(table.String())
	}
}

func TestABoardThatGrowsOnChangingBasesIsAsOneRankedAtOnce(t *testing.T) {
	for seed := range uint64(20) {
		r, grown := rand.New(rand.NewPCG(seed, 0)), rankedOn(Base{})
		some := func() string {
			return strings.Map(func(name rune) rune { return []rune{name, name, name, name, -1}[r.IntN(5)] }, "bcdefg")
		}
		for base, tally := (Base{}), uint64(1); tally < 80; tally++ {
			if r.IntN(10) == 0 {
				base = baseOver(seed%3, "a"+some())
			}
			s := try(tally, 0, r.Float64(), "a"+some())
			if r.IntN(8) == 0 {
				s.Rescores = r.Uint64N(tally)
			}
			grown = grown.With(grown.spec, []*score.Score{s}).On(base)
			atOnce := rankedOn(base, grown.Scores...)
			if got, want := places(grown)+string(outline(grown)), places(atOnce)+string(outline(atOnce)); got != want {
				t.Fatalf("seed %d: got\n%s\nwant\n%s", seed, got, want)
			}
			ranking := grown.Ranking(3)
			var shown []*score.Score
			for _, row := range RowsOf(ranking) {
				shown = append(shown, grown.Scores[row])
			}
			if got, want := places(FromRanking(grown.spec, base, ranking, shown)), places(grown.Top(3)); got != want {
				t.Fatalf("seed %d: the top is %s after its ranking was sent, and was %s", seed, got, want)
			}
		}
	}
}
