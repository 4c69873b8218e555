package board

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A board of LongBoard rows or more is one whose top members give out, with up to MostPlaces in all its groups.
const LongBoard, MostPlaces = 1000, 1000

// Ranking returns the places of the best n of each group.
func (b *Board) Ranking(n int) *wire.Ranking {
	rows := make(map[*score.Score]uint64, len(b.Scores))
	for i, s := range b.Scores {
		rows[s] = uint64(i)
	}
	ranking := &wire.Ranking{SealedLast: rows[b.sealedLast], Epoch: b.Base.Epoch}
	for _, group := range b.Top(n).Groups {
		for _, r := range group.Scores {
			ranking.Places = append(ranking.Places, &wire.Place{
				Row: rows[r.Score], Group: rows[group.earliest], Rank: uint32(r.Rank), NotRanked: r.NotRanked, IsTeamsBest: r.IsTeamsBest, TeamRank: uint32(r.TeamRank),
				TiedFrom: uint32(r.Tied[0]), TiedTo: uint32(r.Tied[1]), TeamTiedFrom: uint32(r.TeamTied[0]), TeamTiedTo: uint32(r.TeamTied[1]),
			})
		}
	}
	return ranking
}

// RowsOf returns the rows that a ranking names, in order.
func RowsOf(ranking *wire.Ranking) []uint64 {
	rows := []uint64{ranking.GetSealedLast()}
	for _, place := range ranking.GetPlaces() {
		rows = append(rows, place.Row, place.Group)
	}
	slices.Sort(rows)
	return slices.Compact(rows)
}

// FromRanking undoes [Board.Ranking], given its base and the scores in [RowsOf]. It returns what [Board.Top] would, but that Scores has only those.
func FromRanking(spec *wire.ChallengeSpec, base Base, ranking *wire.Ranking, scores []*score.Score) *Board {
	b, rows := newOn(spec, nil, false, base), RowsOf(ranking)
	scoreIn := func(row uint64) *score.Score { return scores[slices.Index(rows, row)] }
	b.Scores = scores
	b.noteSpending([]*score.Score{scoreIn(ranking.GetSealedLast())})
	for i, p := range ranking.GetPlaces() {
		if i == 0 || p.Group != ranking.Places[i-1].Group {
			b.Groups = append(b.Groups, base.groupFor(scoreIn(p.Group)))
		}
		b.Groups[len(b.Groups)-1].add(Ranked{
			Score: scoreIn(p.Row), Rank: int(p.Rank), NotRanked: p.NotRanked, IsTeamsBest: p.IsTeamsBest, TeamRank: int(p.TeamRank),
			Tied: Tie{int(p.TiedFrom), int(p.TiedTo)}, TeamTied: Tie{int(p.TeamTiedFrom), int(p.TeamTiedTo)},
		}, base.GapOf(scoreIn(p.Row)))
	}
	return b
}
