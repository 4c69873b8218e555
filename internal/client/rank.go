package client

import (
	"cmp"
	"slices"

	"github.com/tallyboard/tallyboard/internal/score"
)

// Leaderboard is a challenge's scores at one height.
type Leaderboard struct {
	Challenge string `json:"challenge"`
	RankBy    string `json:"rank_by"`
	Height    uint64 `json:"height"`
	// Groups has the scores by cohort, widest first. Scores over different hospitals are
	// measured on different patients, so each is ranked only within its group.
	Groups []Group `json:"groups"`
	// Scores has the same scores in the order of their publication.
	Scores []*score.Score `json:"-"`
}

// Group is the scores over one cohort, best first.
type Group struct {
	Hospitals []string `json:"hospitals"`
	Records   uint64   `json:"records"`
	Coverage  float64  `json:"coverage"`
	Scores    []Ranked `json:"scores"`
}

// Ranked is a score and its place, from 1. Equal scores share a place.
type Ranked struct {
	Rank int `json:"rank"`
	*score.Score
	figure float64
}

func rank(scores []*score.Score, by string) []Group {
	var groups []Group
	for _, s := range scores {
		i := slices.IndexFunc(groups, func(g Group) bool { return g.Records == s.Records && slices.Equal(g.Hospitals, s.Hospitals) })
		if i < 0 {
			i, groups = len(groups), append(groups, Group{Hospitals: s.Hospitals, Records: s.Records, Coverage: s.Coverage})
		}
		ranked := Ranked{Score: s, figure: -1} // an undefined figure comes last
		if figure := s.Metric(by); figure != nil {
			ranked.figure = *figure
		}
		groups[i].Scores = append(groups[i].Scores, ranked)
	}
	for _, g := range groups {
		slices.SortFunc(g.Scores, func(a, b Ranked) int { return cmp.Or(cmp.Compare(b.figure, a.figure), cmp.Compare(a.Tally, b.Tally)) })
		for i := range g.Scores {
			if g.Scores[i].Rank = i + 1; i > 0 && g.Scores[i].figure == g.Scores[i-1].figure {
				g.Scores[i].Rank = g.Scores[i-1].Rank
			}
		}
	}
	slices.SortStableFunc(groups, func(a, b Group) int { return cmp.Compare(b.Records, a.Records) })
	return groups
}
