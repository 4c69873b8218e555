package web

import (
	"encoding/hex"
	"reflect"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// boardsBytes is for all the boards that a site keeps.
const boardsBytes = 256 << 20

// standings is a board, ranked once for all visitors, and never changed. Its scores have titles, and no counts or figures: see [standings.scoreFor].
type standings struct {
	*board.Board
	cohorts []*cohort
	claim   *fair.Claim
}

// cohort is a group of a board.
type cohort struct {
	board.Group
	ID      string   // lasts as other cohorts come, so that a link does
	Without []string // the enrolled hospitals that it leaves out
	Apart   bool     // its scores are not proved, on a board that has proved ones
	best    []board.Ranked
}

// base returns that of the board which a summary is about.
func (c *summary) base(v *ledger.View) (board.Base, error) {
	if c.Final {
		return board.Base{}, nil
	}
	return board.BaseOf(v.View, c.Name)
}

// standingsOf reads only the rows that are new since the last call, unless the board has had to make room for others.
func (s *Site) standingsOf(v *ledger.View, c *summary) (*standings, error) {
	name, provisional := ledger.BoardName(c.Name, c.Final), c.FinalDecides() && !c.Final
	base, err := c.base(v)
	if err != nil {
		return nil, err
	}
	round, err := v.CentredRound(c.Name)
	if err != nil {
		return nil, err
	}
	ranked := board.New(c.ChallengeSpec, nil, c.Final)
	if held, found := s.boards.Load(name); found {
		known := held.(*standings)
		if uint64(len(known.Scores)) == c.Scores && known.Provisional == provisional && known.Base.Equal(base) && (!c.Final || reflect.DeepEqual(known.Centred, score.DescribeRound(round))) {
			return known, nil
		}
		ranked = known.Board
		s.boards.Delete(name)
		known.claim.Release()
	}
	claim := s.limits.boards.Claim(fair.Owner{name}, int(c.Scores+1)*board.RowBytes, func() { s.boards.Delete(name) })
	if claim == nil {
		return nil, errBusy
	}
	scores, err := appendScores(slices.Clip(ranked.Scores), v, c)
	if err == nil {
		ranked, err = ranked.On(base).With(c.ChallengeSpec, scores[len(ranked.Scores):]).After(round)
	}
	if err != nil {
		claim.Release()
		return nil, err
	}
	b := &standings{Board: ranked, claim: claim}
	b.Height, b.Provisional = v.At().Height, provisional
	for _, group := range b.Groups {
		next := cohortOf(group, c.Hospitals)
		next.Apart = !group.Proved && b.Groups[0].Proved
		b.cohorts = append(b.cohorts, next)
	}
	s.boards.Store(name, b)
	if !claim.Grow(0) { // it was evicted meanwhile
		s.boards.Delete(name)
	}
	return b, nil
}

func appendScores(scores []*score.Score, v *ledger.View, c *summary) ([]*score.Score, error) {
	titled := func(row *wire.Row) (*score.Score, error) {
		s, err := score.ForRanking(c.ChallengeSpec, c.panel, row)
		if err == nil {
			s.Title = row.Title
		}
		return s, err
	}
	for n := uint64(len(scores)); n < c.Scores; n++ {
		next, err := board.ScoreIn(v.Fresh().View, ledger.BoardName(c.Name, c.Final), n, titled, scores)
		if err != nil {
			return nil, err
		}
		scores = append(scores, next)
	}
	return scores, nil
}

// scoreFor reads the row of one of the board's scores again, with [score.Of] or [score.Overall].
func (b *standings) scoreFor(v *ledger.View, c *summary, ranked *score.Score, of func(*wire.ChallengeSpec, *wire.Panel, *wire.Row) (*score.Score, error)) (*score.Score, error) {
	whole := func(row *wire.Row) (*score.Score, error) { return of(c.ChallengeSpec, c.panel, row) }
	return board.ScoreIn(v.View, ledger.BoardName(c.Name, c.Final), uint64(slices.Index(b.Scores, ranked)), whole, nil)
}

// hasReplaced reports whether a cohort had a group, and all its scores have been replaced, or are ranked on the base.
func (b *standings) hasReplaced(id string) bool {
	return id != "" && !slices.ContainsFunc(b.cohorts, func(c *cohort) bool { return c.ID == id }) &&
		slices.ContainsFunc(b.Scores, func(s *score.Score) bool { return groupID(s.Hospitals, s.InferenceProved) == id })
}

func cohortOf(group board.Group, enrolled []string) *cohort {
	best := lists.Filter(group.Scores, func(s board.Ranked) bool { return s.IsTeamsBest })
	return &cohort{Group: group, ID: groupID(group.Hospitals, group.Proved), Without: without(enrolled, group.Hospitals), best: best}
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
