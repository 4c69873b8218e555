package web

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// index lists the teams and the jobs, which the ledger's state finds only by name.
type index struct {
	tallies uint64 // how many have been read
	teams   map[string]activity
	jobs    [][]byte // oldest first
}

type activity struct {
	Team              string
	Submissions, Jobs int
	Latest            time.Time
}

// update reads the tallies that are new since the last call.
func (x *index) update(v *ledger.View) error {
	agenda, err := v.Agenda()
	if err != nil {
		return err
	}
	for ; x.tallies < agenda.Tallies; x.tallies++ {
		t, err := v.Fresh().Tally(x.tallies + 1)
		if err != nil {
			return err
		}
		team := x.teams[t.Team]
		switch {
		case t.Entered != 0 || t.Rescores != 0: // the ledger made it
			continue
		case t.Job == nil:
			team.Submissions++
		case t.Round == 0:
			team.Jobs, x.jobs = team.Jobs+1, append(x.jobs, t.Job)
		}
		team.Team, team.Latest = t.Team, time.UnixMilli(t.Saved.TimeMs)
		x.teams[t.Team] = team
	}
	return nil
}

func (s *Site) teams(v *visit) (*response, error) {
	if err := s.index.update(v.view); err != nil {
		return nil, err
	}
	var data struct {
		Search string
		Teams  []activity
		Pager  pager
	}
	data.Search = strings.TrimSpace(v.URL.Query().Get("q"))
	words := strings.ToLower(data.Search)
	for _, name := range slices.Sorted(maps.Keys(s.index.teams)) {
		if strings.Contains(name, words) {
			data.Teams = append(data.Teams, s.index.teams[name])
		}
	}
	// A team that has sent nothing yet is found by its whole name.
	if _, active := s.index.teams[words]; !active {
		if _, err := teamNamed(v.view, words); err == nil {
			data.Teams = slices.Insert(data.Teams, 0, activity{Team: words})
		}
	}
	data.Teams, data.Pager = paginate(v.Request, data.Teams)
	return s.render(v, page{Template: "teams", Title: "Teams", Section: "teams", Live: true, Data: data})
}

func teamNamed(v *ledger.View, name string) (*wire.Team, error) {
	const missing = "No team has that name. A challenge’s organiser invites teams."
	if identity.CheckName(name) != nil {
		return nil, notFound(missing)
	}
	team, err := v.TeamNamed(name)
	return team, orNotFound(err, missing)
}

type teamPage struct {
	*wire.Team
	Allowances    map[string]ledger.Allowance // by challenge
	Submissions   []teamRow
	Finals        []entry
	Newest, Older string // addresses, or ""
}

// A teamRow is a submission, and the score that the board ranks for it, which is its second once that is published.
type teamRow struct {
	*submission
	Current *submission
}

func teamRowOf(v *ledger.View, first *submission) (teamRow, error) {
	if first.RescoredAs == 0 {
		return teamRow{first, first}, nil
	}
	second, err := submissionOf(v, first.RescoredAs)
	if err != nil || second.Score == nil {
		return teamRow{first, first}, err
	}
	return teamRow{first, second}, nil
}

// entry is a team's place in a final.
type entry struct {
	Entered  *submission
	Finalist *submission // from the close
}

func entriesOf(v *ledger.View, team *wire.Team) (entries []entry, err error) {
	for _, entrant := range team.Entrants {
		var e entry
		e.Entered, err = submissionOf(v, state.Entered(entrant))
		if err == nil && e.Entered.Finalist != 0 {
			e.Finalist, err = submissionOf(v, e.Entered.Finalist)
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func (s *Site) team(v *visit) (*response, error) {
	team, err := teamNamed(v.view, v.PathValue("name"))
	if err != nil {
		return nil, err
	}
	// A quiet ledger makes no blocks, so its time can be days old.
	today := ledger.Day(max(v.view.At().TimeMs, s.member.Now().UnixMilli()))
	p := &teamPage{Team: team, Allowances: map[string]ledger.Allowance{}}
	for _, challenge := range team.Challenges {
		p.Allowances[challenge], err = v.view.Allowance(team.Card.Name, challenge, today)
		if err != nil {
			return nil, err
		}
	}
	p.Finals, err = entriesOf(v.view, team)
	if err != nil {
		return nil, err
	}
	number := team.Latest
	if from, err := strconv.ParseUint(v.URL.Query().Get("from"), 10, 64); err == nil {
		number, p.Newest = from, with(v.Request, "from", "")
	}
	for number != 0 && len(p.Submissions) < pageSize {
		first, err := submissionOf(v.view, number)
		if err != nil {
			return nil, err
		}
		found, err := teamRowOf(v.view, first)
		if err != nil {
			return nil, err
		}
		if found.Tally.Team != team.Card.Name {
			return nil, notFound("That submission is another team’s.")
		}
		p.Submissions, number = append(p.Submissions, found), found.Tally.Previous
	}
	if number != 0 {
		p.Older = with(v.Request, "from", strconv.FormatUint(number, 10))
	}
	return s.render(v, page{Template: "team", Title: team.Card.Name, Section: "teams", Live: true, Data: p})
}
