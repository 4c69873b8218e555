package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A final for a shortlist begins when its organiser names the teams. The rules do not pick them: they have no ranking,
// scores may be pending at the close, and only people know who is eligible. Each team's model was fixed at the close all the same.

// ShortlistDueMs returns when a final that has had no shortlist begins for every team, since an organiser may lose its key or its interest.
func ShortlistDueMs(spec *wire.ChallengeSpec) int64 {
	const patienceMs = 30 * 24 * 3_600_000
	return spec.ClosesMs + patienceMs
}

// MostFinalists returns how many teams the final of a challenge with noise is planned for.
func MostFinalists(spec *wire.ChallengeSpec) int {
	if spec.FinalShortlist > 0 {
		return int(min(spec.FinalShortlist, spec.Noise.GetTeams()))
	}
	return int(spec.Noise.GetTeams())
}

// AwaitsShortlist reports whether a challenge has closed, and its final waits for the organiser.
func AwaitsShortlist(challenge *wire.Challenge, final *wire.Final) bool {
	return PhaseOf(challenge) == Closed && challenge.Spec.FinalShortlist > 0 && len(final.Teams) > 0 && len(final.Tallies) == 0
}

func (s *step) shortlist(author []byte, list *wire.Shortlist) error {
	challenge, err := s.organised(author, list.Challenge)
	if err != nil {
		return err
	}
	spec, final := challenge.Spec, state.Finals.Get(s.View, list.Challenge)
	switch {
	case spec.FinalShortlist == 0:
		return wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "the terms of %s have no final_shortlist", spec.Name)
	case challenge.Withdrawn:
		return wire.Refuse(wire.Reason_REASON_CLOSED, "the members have withdrawn %s, so it has no final", spec.Name)
	case !challenge.Closed:
		return wire.Refuse(wire.Reason_REASON_NOT_OPEN, "%s closes at %s; name its shortlist after that", spec.Name, moment(spec.ClosesMs))
	case len(final.GetTallies()) > 0:
		return wire.Refuse(wire.Reason_REASON_CLOSED, "the final of %s has begun, so its shortlist cannot change", spec.Name)
	case len(list.Teams) < 1 || len(list.Teams) > int(spec.FinalShortlist):
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "the shortlist of %s has 1 to %d teams, and not %d", spec.Name, spec.FinalShortlist, len(list.Teams))
	}
	named := map[string]bool{}
	for _, name := range list.Teams {
		if state.EntrantOf(state.Teams.Get(s.View, name), spec.Name) == nil {
			return wire.Refuse(wire.Reason_REASON_NOT_FOUND, "no team named %.60q has submitted to %s", name, spec.Name)
		}
		if named[name] {
			return wire.Refuse(wire.Reason_REASON_MALFORMED, "the shortlist names %s twice", name)
		}
		named[name] = true
	}
	final.Teams = slices.DeleteFunc(final.Teams, func(name string) bool { return !named[name] })
	s.agenda.Timetable = slices.DeleteFunc(s.agenda.Timetable, func(next *wire.Appointment) bool { return next.Challenge == spec.Name })
	s.beginFinal(spec)
	return nil
}
