package web

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/web/chart"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// leaderboard is one page of one group's scores. Two groups never share a table.
type leaderboard struct {
	*summary
	Centred   *score.CentredRound
	Progress  string // of a final that has begun, until its seal
	Base      board.Base
	Cohort    *cohort
	Others    []otherCohort
	Columns   []metrics.Metric // besides the one that ranks
	Rows      []row
	Pager     pager
	All       bool // every score, and not each team's best
	Moved     bool // the cohort that was asked for has no score left
	Search    string
	Baseline  string // the ranking figure of a model that ignores the patient, if there is one
	NotProved []string
	Entrants  uint64 // how many scores a final is to have
	Begun     bool   // a final has its finalists
	Shortlist uint64 // the most teams in a final whose shortlist has yet to be named

	request *http.Request
}

type otherCohort struct {
	*cohort
	Matches int
}

type row struct {
	board.Ranked
	Ranking estimate
	Whisker *chart.Whisker
	Others  []estimate
}

type estimate = metrics.Estimate

// whiskers draws estimates on one scale. One that has no interval gets nil.
func whiskers(estimates []estimate) []*chart.Whisker {
	spans := make([]*chart.Span, len(estimates))
	for i, e := range estimates {
		if e.Defined && e.Interval != nil {
			spans[i] = &chart.Span{Low: e.Interval[0], Value: e.Value, High: e.Interval[1]}
		}
	}
	return chart.Whiskers(spans)
}

// With is the page's address with one parameter changed.
func (l *leaderboard) With(name, value string) string { return with(l.request, name, value) }

// Mixed reports whether the board has both proved scores and others.
func (l *leaderboard) Mixed() bool {
	return l.Cohort.Apart || slices.ContainsFunc(l.Others, func(c otherCohort) bool { return c.Apart })
}

// Param returns a parameter of the page's address.
func (l *leaderboard) Param(name string) string { return l.request.URL.Query().Get(name) }

func (s *Site) leaderboard(v *visit, c *summary) (*response, error) {
	b, err := s.standingsOf(v.view, c)
	if err != nil {
		return nil, err
	}
	l := &leaderboard{summary: c, Base: b.Base, Columns: c.headline()[1:], NotProved: b.NotProved, Centred: b.Centred, request: v.Request}
	l.All, l.Search = l.Param("show") == "all", strings.TrimSpace(l.Param("q"))
	c.Tab = "leaderboard"
	if c.Final {
		final, err := v.view.Final(c.Name)
		if err != nil {
			return nil, err
		}
		c.Tab, l.Entrants = "final", uint64(len(final.Teams))
		if len(final.Tallies) == 0 {
			l.Shortlist = uint64(c.FinalShortlist)
		} else {
			pending, err := pendingOf(v.view, final.Tallies)
			if err != nil {
				return nil, err
			}
			l.Entrants, l.Begun = c.Scores+pending, true
		}
		if l.Begun && final.Sealed == nil {
			l.Progress, err = progressOf(v.view, c, final)
			if err != nil {
				return nil, err
			}
		}
	}
	asked := l.Param("cohort")
	if b.hasReplaced(asked) {
		asked, l.Moved = "", true
	}
	for _, group := range b.cohorts {
		if l.Cohort == nil && (asked == "" || asked == group.ID) {
			l.Cohort = group
		} else {
			l.Others = append(l.Others, otherCohort{group, len(l.matching(group.Scores))})
		}
	}
	if l.Cohort != nil {
		err := l.fill(func(ranked *score.Score) (*score.Score, error) { return b.scoreFor(v.view, c, ranked, score.Overall) })
		if err != nil {
			return nil, err
		}
	} else if len(l.Others) > 0 {
		return nil, notFound("No score of this challenge covers that set of hospitals.")
	}
	return s.render(v, page{Template: "leaderboard", Title: c.Heading(), Section: "challenges", Live: true, Data: l})
}

// pendingOf counts the tallies that may yet be published. It reads none of them, since a final can have thousands.
func pendingOf(v *ledger.View, tallies []uint64) (pending uint64, _ error) {
	agenda, err := v.Agenda()
	unfinished := slices.Sorted(slices.Values(slices.Concat(agenda.GetCollecting(), agenda.GetDecrypting())))
	for _, number := range tallies {
		if _, found := slices.BinarySearch(unfinished, number); found {
			pending++
		}
	}
	return pending, err
}

func progressOf(v *ledger.View, c *summary, final *wire.Final) (_ string, err error) {
	hospitals := make([]*wire.Hospital, len(c.panel.Seats))
	for i, seat := range c.panel.Seats {
		hospitals[i], err = v.Hospital(seat.Hospital)
		if err != nil {
			return "", err
		}
	}
	return ledger.FinalProgress(c.ChallengeSpec, final, c.panel, hospitals), nil
}

// fill works out the figures of the scores on the page.
func (l *leaderboard) fill(whole board.Whole) error {
	first, err := whole(l.Cohort.Scores[0].Score)
	if err != nil {
		return err
	}
	if figure := first.Baseline(l.RankBy); figure != nil {
		l.Baseline = fmt.Sprintf("%.3f", *figure)
	}
	scores := l.Cohort.best
	if l.All || l.Search != "" || len(scores) == 0 { // only pairs have no best
		scores = l.Cohort.Scores
	}
	scores, l.Pager = paginate(l.request, l.matching(scores))
	var ranking []estimate
	scores = slices.Clone(scores)
	for i := range scores {
		s := &scores[i]
		s.Score, err = whole(s.Score)
		if err != nil {
			return err
		}
		ranking = append(ranking, s.Metrics.Estimate(l.Ranking))
	}
	for i, whisker := range whiskers(ranking) {
		r := row{Ranked: scores[i], Ranking: ranking[i], Whisker: whisker}
		if !l.All {
			r.Rank, r.Tied = r.TeamRank, r.TeamTied
		}
		for j := range l.Columns {
			r.Others = append(r.Others, r.Metrics.Estimate(&l.Columns[j]))
		}
		l.Rows = append(l.Rows, r)
	}
	return nil
}

// matching returns the scores that the search finds. They keep their ranks. A model is found even if it is not its team's best, and a team's pairs are found with it.
func (l *leaderboard) matching(scores []board.Ranked) []board.Ranked {
	if l.Search == "" {
		return scores
	}
	words := strings.ToLower(l.Search)
	return slices.DeleteFunc(slices.Clone(scores), func(s board.Ranked) bool {
		byTeam := (l.All || s.IsTeamsBest || s.IsPair()) && strings.Contains(s.Team, words)
		return !byTeam && !namesModel(s.Score, words)
	})
}

// namesModel looks in a score's title, and in the number that the page shows for one with none.
func namesModel(s *score.Score, words string) bool {
	if number, err := strconv.ParseUint(strings.TrimLeft(strings.TrimPrefix(words, "submission"), " #"), 10, 64); err == nil && number > 0 && (number == s.Tally || number == s.Rescores) {
		return true
	}
	return strings.Contains(strings.ToLower(cmp.Or(visible(s.Title), "submission")), words)
}
