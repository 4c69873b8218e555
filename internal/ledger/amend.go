package ledger

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Before a challenge closes, f+1 members can amend it. An amendment can touch only what no report, score or
// privacy budget depends on: the text, a later close, and higher limits on a model. Or it withdraws the challenge.

// maxAmendments bounds a challenge's record, which every receipt holds.
const maxAmendments = 32

func (s *step) considerAmendment(a *wire.Amendment) (func(), error) {
	challenge, err := s.Challenge(a.GetChallenge())
	if err != nil {
		return nil, state.Rethrow(err)
	}
	if challenge.Closed {
		return nil, mustBeOpen(challenge)
	}
	if next := uint32(len(challenge.Amended)) + 1; a.Revision != next {
		return nil, wire.Refuse(wire.Reason_REASON_CONFLICT, "the next amendment of %s is number %d; see what has changed with \"tallyboard challenge show\"", a.Challenge, next)
	}
	if len(challenge.Amended) >= maxAmendments && !a.Withdraw {
		return nil, wire.Refuse(wire.Reason_REASON_QUOTA, "%s has been amended %d times, and can now only be withdrawn", a.Challenge, maxAmendments)
	}
	spec, err := Amended(challenge.Spec, a)
	if err != nil {
		return nil, err
	}
	if a.ClosesMs != 0 {
		if err := s.checkLaterFinals(spec); err != nil {
			return nil, err
		}
	}
	return func() {
		s.reschedule(challenge, spec, a.Withdraw)
		challenge.Spec, challenge.Amended = spec, append(challenge.Amended, s.now())
		challenge.Closed, challenge.Withdrawn = a.Withdraw, a.Withdraw
		if a.Withdraw {
			s.noteClose(spec.Name)
		}
	}, nil
}

// Amended returns the terms that an amendment would make of these, or refuses it.
func Amended(old *wire.ChallengeSpec, a *wire.Amendment) (*wire.ChallengeSpec, error) {
	refuse := func(why string) (*wire.ChallengeSpec, error) {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "%s cannot be amended so: %s", old.Name, why)
	}
	spec := proto.CloneOf(old)
	spec.Title, spec.Description, spec.Contact = *cmp.Or(a.Title, &old.Title), *cmp.Or(a.Description, &old.Description), *cmp.Or(a.Contact, &old.Contact)
	if a.ClosesMs != 0 {
		if old.ClosesMs == 0 || a.ClosesMs <= old.ClosesMs {
			return refuse("a close can only be put off, since teams have planned by it")
		}
		spec.ClosesMs, spec.EarlierClosesMs = a.ClosesMs, append(spec.EarlierClosesMs, old.ClosesMs)
	}
	if (a.MaxModelBytes != 0 && a.MaxModelBytes < old.MaxModelBytes) || (a.MaxModelCost != 0 && a.MaxModelCost < old.MaxModelCost) {
		return refuse("a limit can only be raised, since models that are saved must still be scored")
	}
	if a.MaxModelBytes > max(old.MaxModelBytes, form.UsualModelBytes) {
		return refuse("its hospitals have not agreed to models of over 128 MiB, or over its present limit")
	}
	spec.MaxModelBytes, spec.MaxModelCost = max(old.MaxModelBytes, a.MaxModelBytes), max(old.MaxModelCost, a.MaxModelCost)
	if proto.Equal(spec, old) && !a.Withdraw {
		return refuse("nothing would change")
	}
	return spec, form.CheckSpec(spec)
}

// reschedule moves a challenge's appointment to its new close, or drops it if the challenge is withdrawn.
func (s *step) reschedule(challenge *wire.Challenge, spec *wire.ChallengeSpec, withdraw bool) {
	s.agenda.Timetable = slices.DeleteFunc(s.agenda.Timetable, func(next *wire.Appointment) bool {
		if next.Challenge == spec.Name && next.DueMs == challenge.Spec.ClosesMs {
			next.DueMs = spec.ClosesMs
		}
		return next.Challenge == spec.Name && withdraw
	})
}
