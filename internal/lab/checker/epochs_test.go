package checker

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (s *scene) finds() (broken []Promise, findings []Finding) {
	s.Ledger.Top = s.checkpoint(sceneLength)
	findings = s.Check()
	for _, f := range findings {
		broken = append(broken, f.Promise)
	}
	return slices.Compact(broken), findings
}

// The patience is a minute, and the team has a score over everyone from the start.
func TestEpochs(t *testing.T) {
	rest := everyone[5:]
	// h0 is away until a time, and gone at 70 s. The team's model then follows the board.
	goes := func(s *scene, until uint64) {
		s.fault("h0", workload.Kill, 10, until)
		s.epoch(70, rest)
		s.rescoreAt(71, s.Ledger.Tallies[0], rest)
	}
	for name, c := range map[string]struct {
		play func(*scene)
		want []Promise
	}{
		"a hospital goes and returns": {play: func(s *scene) {
			goes(s, 90)
			second := s.score(80, 81, 82, rest)
			s.epoch(95, everyone)
			s.rescoreAt(96, second, everyone)
		}},
		"the base keeps it out for a while": {play: func(s *scene) { goes(s, 90); s.score(130, 131, 132, rest); s.epoch(135, everyone) }},
		"and for good":                      {func(s *scene) { goes(s, 90) }, []Promise{RescoredSoon}},
		"as it may after a second time": {play: func(s *scene) {
			s.panel.Spec.PatienceMs = 30_000
			s.fault("h0", workload.Kill, 5, 9)
			goes(s, 90)
			s.Schedule.Faults[1].From = s.at(40)
		}},
		"an epoch for a brief absence": {func(s *scene) { goes(s, 25); s.epoch(80, everyone) }, []Promise{HealthyKeepPlace}},
		"a base that lacks too many": {func(s *scene) {
			s.fault("h0", workload.Kill, 10, sceneLength)
			s.epoch(70, everyone[6:])
			s.rescoreAt(71, s.Ledger.Tallies[0], everyone[6:])
		}, []Promise{HealthyKeepPlace}},
		"a team that is left behind": {func(s *scene) {
			s.fault("h0", workload.Stall, 10, 90)
			s.epoch(70, rest)
		}, []Promise{RescoredSoon}},
		"a sum beyond the base":    {func(s *scene) { goes(s, 90); s.score(92, 93, 94, everyone); s.epoch(95, everyone) }, []Promise{RankedTogether}},
		"a tolerance among twelve": {func(s *scene) { s.panel.Bases[0].Tolerance = 100 }, []Promise{RankedTogether}},
		"a narrow score at once":   {func(s *scene) { s.rescore(s.narrow(), everyone) }, []Promise{NarrowIsLastResort}},
		"one that has waited": {play: func(s *scene) {
			s.fault("h0", workload.Kill, 5, 70)
			s.rescoreAt(71, s.score(10, 55, 56, rest), everyone)
		}},
		"one for an absence that has": {play: func(s *scene) {
			s.fault("h0", workload.Kill, 5, 62)
			s.rescoreAt(63, s.score(58, 59, 60, rest), everyone)
		}},
		"one for a hospital that was waited for in vain": {play: func(s *scene) {
			s.fault("h0", workload.Kill, 5, 62)
			s.fault("h0", workload.Kill, 120, 130)
			s.rescoreAt(131, s.score(124, 125, 126, rest), everyone)
		}},
		"and for another": {func(s *scene) {
			s.fault("h1", workload.Kill, 5, 62)
			s.fault("h0", workload.Kill, 120, 130)
			s.rescoreAt(131, s.score(124, 125, 126, rest), everyone)
		}, []Promise{NarrowIsLastResort}},
		"a second score given up": {func(s *scene) {
			s.fault("h0", workload.Kill, 5, 62)
			first := s.score(58, 59, 60, rest)
			s.Ledger.Tallies = append(s.Ledger.Tallies, &wire.Tally{Number: 3, Id: digest("rescore", first.Id), Panel: first.Panel, Team: first.Team,
				Submission: first.Submission, Rescores: 2, Saved: s.moment(61), Dropped: s.moment(63)})
		}, []Promise{RescoredSoon}},
	} {
		s := newScene()
		s.panel.Spec.PatienceMs = 60_000
		s.score(2, 3, 4, everyone)
		c.play(s)
		if broken, findings := s.finds(); !slices.Equal(broken, c.want) {
			t.Errorf("%s: promises %v should be broken, and the findings are %v", name, c.want, findings)
		}
	}
}

// Among 60 hospitals, h0 is gone and has been dropped. h10 is then away, and a second epoch drops that too.
func TestAnEpochThatOnlyNarrowsAWideBaseDropsOneThatIsGone(t *testing.T) {
	for from, want := range map[uint64][]Promise{60: nil, 110: {HealthyKeepPlace}} {
		s := newScene()
		s.panel.Spec.PatienceMs = 60_000
		for seat := len(everyone); seat < 60; seat++ {
			s.panel.Seats = append(s.panel.Seats, &wire.Seat{Hospital: fmt.Sprint("h", seat), Records: 100})
		}
		all := s.panel.everyone()
		s.panel.Bases[0].Seats = all
		s.fault("h0", workload.Kill, 10, sceneLength)
		s.fault("h10", workload.Kill, from, sceneLength)
		s.epoch(70, all[5:])
		s.epoch(130, slices.Concat(all[5:10], all[15:]))
		for _, base := range s.panel.Bases {
			base.Tolerance = s.panel.records(base.Seats) / 10
		}
		if broken, findings := s.finds(); !slices.Equal(broken, want) {
			t.Errorf("with h10 away from %d s, promises %v should be broken, and the findings are %v", from, want, findings)
		}
	}
}

// Three teams have scores. The last score of one left hospitals out, and is never scored again.
func TestASecondScoreIsDueAsFarAsTheFundGoes(t *testing.T) {
	for name, c := range map[string]struct {
		scoresPerTeam uint32 // a twentieth of all the teams' is the fund
		hasHadOne     bool
		isDue         bool
	}{
		"its team's first":                   {scoresPerTeam: 10, isDue: true},
		"with nothing to spare":              {scoresPerTeam: 6},
		"another, from what is kept back":    {scoresPerTeam: 20, hasHadOne: true},
		"another, with enough for all teams": {scoresPerTeam: 40, hasHadOne: true, isDue: true},
	} {
		s := newScene()
		s.panel.Spec.Noise = &wire.Noise{Budget: 1e9, Teams: 3, ScoresPerTeam: c.scoresPerTeam}
		s.score(1, 2, 3, everyone).Team = "second"
		s.score(1, 2, 3, everyone).Team = "third"
		if c.hasHadOne {
			s.rescore(s.narrow(), everyone)
		}
		s.narrow()
		if broken, _ := s.finds(); slices.Contains(broken, RescoredSoon) != c.isDue {
			t.Errorf("%s: the broken promises are %v", name, broken)
		}
	}
}
