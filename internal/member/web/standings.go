package web

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// standings is a board, ranked once for all visitors.
type standings struct {
	*board.Board
	seats   int
	cohorts []*cohort
	files   map[format]*response // those exported so far
}

// standingsKey names a board. Pages show no subgroups, and leave working those out to whoever exports.
type standingsKey struct {
	board     string
	subgroups bool
}

// cohort is a group of a board.
type cohort struct {
	board.Group
	ID      string   // lasts as other cohorts come, so that a link does
	Without []string // the enrolled hospitals that it leaves out
	Apart   bool     // its scores are not proved, on a board that has proved ones
	best    []board.Ranked
}

// standingsOf reads only the rows that are new since the last call.
func (s *Site) standingsOf(v *ledger.View, c *summary, subgroups bool) (_ *standings, err error) {
	var scores []*score.Score
	rank := func() *board.Board { return board.New(c.ChallengeSpec, scores, c.Final) }
	key := standingsKey{ledger.BoardName(c.Name, c.Final), subgroups && len(c.Groupings) > 0}
	provisional := c.FinalDecides() && !c.Final
	// A latecomer changes the coverage of every score.
	if known := s.boards[key]; known != nil && known.seats == len(c.panel.Seats) {
		scores = known.Scores
		if uint64(len(scores)) == c.Scores && known.Provisional == provisional {
			return known, nil
		}
		rank = func() *board.Board { return known.With(c.ChallengeSpec, scores[len(known.Scores):]) }
	}
	scores, err = appendScores(scores, v, c, key)
	if err != nil {
		return nil, err
	}
	b := &standings{Board: rank(), seats: len(c.panel.Seats), files: map[format]*response{}}
	b.Height, b.Provisional = v.At().Height, provisional
	for _, group := range b.Groups {
		next := cohortOf(group, c.Hospitals)
		next.Apart = !group.Proved && b.Groups[0].Proved
		b.cohorts = append(b.cohorts, next)
	}
	s.boards[key] = b
	return b, nil
}

func appendScores(scores []*score.Score, v *ledger.View, c *summary, key standingsKey) ([]*score.Score, error) {
	scoreOf := score.Overall
	if key.subgroups {
		scoreOf = score.Of
	}
	for n := uint64(len(scores)); n < c.Scores; n++ {
		next, err := board.ScoreIn(v, key.board, n, func(row *wire.Row) (*score.Score, error) { return scoreOf(c.ChallengeSpec, c.panel, row) }, scores)
		if err != nil {
			return nil, err
		}
		scores = append(scores, next)
	}
	return scores, nil
}

// hasReplaced reports whether a cohort had scores, and second scores have replaced them all.
func (b *standings) hasReplaced(id string) bool {
	return id != "" && !slices.ContainsFunc(b.cohorts, func(c *cohort) bool { return c.ID == id }) &&
		slices.ContainsFunc(b.Replaced, func(s board.Replaced) bool { return groupID(s.Hospitals, s.InferenceProved) == id })
}

func cohortOf(group board.Group, enrolled []string) *cohort {
	return &cohort{Group: group, ID: groupID(group.Hospitals, group.Proved), Without: without(enrolled, group.Hospitals), best: bestOfEachTeam(group.Scores)}
}

func groupID(hospitals []string, proved bool) string {
	if proved {
		return cohortID(hospitals) + "-proved"
	}
	return cohortID(hospitals)
}

func cohortID(hospitals []string) string {
	return hex.EncodeToString(wire.Hash([]byte(strings.Join(hospitals, " ")))[:6])
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(some, name) })
}

func bestOfEachTeam(scores []board.Ranked) []board.Ranked {
	return slices.DeleteFunc(slices.Clone(scores), func(s board.Ranked) bool { return !s.IsTeamsBest })
}
