package recovery

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Nothing is confirmed, shown or decrypted until a quorum has run its block. So a base loses nothing if a quorum of members on intact folders
// have run no block after it, and never will: any other quorum shares an honest member with those. Each signs only for itself, so no lie can harm that.
//
// Nobody can run the base's block again, so more than f members must hold the base. A block is decided only once a quorum has run the one before,
// so one of the two newest heads always serves, once every member is heard. A block that was decided after it is given up, and its entries are sent again.

// newestHeld returns the standing of a member with the newest head that more than f hold, of the newest roster, or nil.
func (s *survey) newestHeld() (newest *wire.Standing) {
	for _, member := range s.roster.Members {
		holder := s.standings[member.Id]
		if holder.GetHead() == nil || holder.Head.Roster != s.roster.Epoch {
			continue
		}
		holders := s.names(func(other *wire.Standing) bool {
			return proto.Equal(other.GetHead(), holder.Head) && other.Challenges == holder.Challenges && checkpoint.Generation(other.Recoveries).Is(holder.Recoveries)
		})
		if len(holders) > identity.Faulty(len(s.roster.Members)) && (newest == nil || isNewer(holder, newest)) {
			newest = holder
		}
	}
	return newest
}

func isNewer(a, b *wire.Standing) bool {
	return cmp.Or(cmp.Compare(len(a.Recoveries), len(b.Recoveries)), cmp.Compare(a.Head.Height, b.Head.Height)) > 0
}

// reach returns the greatest height at which a member may have signed a checkpoint, or knows that a quorum has.
func reach(other *wire.Standing) uint64 { return max(other.GetHead().GetHeight(), other.GetDecided()) }

// isBehindOrAt reports whether a member's ledger leads to a holder's, as far as heads can show.
func isBehindOrAt(other, holder *wire.Standing) bool {
	return other.GetHead() != nil && checkpoint.Generation(holder.Recoveries).Follows(other.Recoveries) &&
		(other.Head.Height < holder.Head.Height || proto.Equal(other.Head, holder.Head))
}

// isWithin reports whether a member can answer for it that it has run no block beyond a holder's head.
func isWithin(other, holder *wire.Standing) bool {
	return other.GetIntact() && isBehindOrAt(other, holder) && reach(other) <= holder.Head.Height
}

// safeBase returns the standing of a member that holds the base, or says why there is none yet. Whichever members it has heard, it gives no other:
// if more than f hold a head, no quorum is behind it.
// While a change of members is about to be made, the next block could be confirmed by newcomers, so then every member must answer for it.
func (s *survey) safeBase(changing bool) (*wire.Standing, error) {
	away := s.names(func(other *wire.Standing) bool { return other.GetHead() == nil })
	if heard := len(s.roster.Members) - len(away); heard < s.quorum() {
		return nil, fmt.Errorf("it takes %d members on this program, and %d have it; install it and start %s", s.quorum(), heard, list(away))
	}
	needed := s.quorum()
	if changing {
		needed = len(s.roster.Members)
	}
	if holder := s.newestHeld(); holder != nil {
		within := s.names(func(other *wire.Standing) bool { return isWithin(other, holder) })
		// A later block still would show that a quorum has run the next, and that their disks have gone back.
		beyond := s.names(func(other *wire.Standing) bool { return reach(other) > holder.Head.Height+1 })
		if len(within) >= needed && len(beyond) == 0 {
			return holder, nil
		}
	}
	if copies := s.names(func(other *wire.Standing) bool { return other.GetHead() != nil && !other.Intact }); len(s.roster.Members)-len(copies) < s.quorum() {
		return nil, fmt.Errorf(`%s started on empty or copied data folders, which leaves fewer than the %d that it takes. Start every member, and run "tallyboard member recover"`, list(copies), s.quorum())
	}
	if len(away) > 0 {
		return nil, fmt.Errorf("the members stopped at different blocks (%s), or during a change of members, and cannot tell which was confirmed last. Start %s on this program", s.heights(), list(away))
	}
	return nil, fmt.Errorf("the members' folders do not show which block was confirmed last (%s). %s", s.heights(), levelFirst)
}

const levelFirst = "Run the earlier program on these folders again until they are at one height"

func (s *survey) heights() string {
	var each []string
	for _, member := range s.roster.Members {
		if head := s.standings[member.Id].GetHead(); head != nil {
			each = append(each, fmt.Sprintf("%s at %d", member.Card.Name, head.Height))
		}
	}
	return list(each)
}

// upgradePlan returns the plan from a holder's head. With no attendees it is the same on every member, whoever was heard and however often they restart.
func upgradePlan(holder *wire.Standing, attendees ...*wire.Attendee) *wire.RecoveryPlan {
	return &wire.RecoveryPlan{
		Previous: checkpoint.Generation(holder.Recoveries).ID(), Base: holder.Head, Challenges: holder.Challenges,
		Attendees: append(attendees, checkpoint.UpgradeMark()),
	}
}

// hasOtherSignatures reports whether members have signed more than one plan, as a liar that shows two heads can make them do.
func (s *survey) hasOtherSignatures() bool {
	var first *wire.RecoveryPlan
	for _, other := range s.standings {
		if first == nil {
			first = other.Plan
		}
		if other.Plan != nil && !proto.Equal(other.Plan, first) {
			return true
		}
	}
	return false
}

// operatorsPlan goes on from the newest head that more than f hold. It also returns the height to which the ledger may have been confirmed.
func (s *survey) operatorsPlan() (_ *wire.RecoveryPlan, decided uint64, _ error) {
	if err := s.checkHeard(); err != nil {
		return nil, 0, err
	}
	holder := s.newestHeld()
	if holder == nil {
		return nil, 0, fmt.Errorf("too few members hold the same ledger (%s). %s", s.heights(), levelFirst)
	}
	height := holder.Head.Height
	unconfirmed := len(s.names(func(other *wire.Standing) bool { return isBehindOrAt(other, holder) && reach(other) <= height })) >= s.quorum()
	decided = height
	var attendees []*wire.Attendee
	for _, member := range s.roster.Members {
		other := s.standings[member.Id]
		if other == nil {
			continue
		}
		if other.Head == nil || len(other.Ticket) != ticketBytes {
			return nil, 0, errors.New(member.Card.Name + " does not say how it stands; leave it out with --without")
		}
		isOneAhead := unconfirmed && reach(other) == height+1 && checkpoint.Generation(other.Recoveries).Is(holder.Recoveries)
		if !isBehindOrAt(other, holder) && !isOneAhead {
			return nil, 0, fmt.Errorf("%s holds blocks that too few others do (%s). %s, or give those up with --without %[1]s", member.Card.Name, s.heights(), levelFirst)
		}
		if !isOneAhead {
			decided = max(decided, reach(other))
		}
		attendees = append(attendees, &wire.Attendee{Member: member.Id, Ticket: other.Ticket, Intact: isWithin(other, holder)})
	}
	for _, attendee := range attendees {
		attendee.Intact = attendee.Intact && decided == height // or so many would tell hospitals that nothing is lost
	}
	return upgradePlan(holder, attendees...), decided, nil
}
