package recovery

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Members that may not vote still fetch every decided block that any one of them has. So they come to hold the same ledger
// by themselves, and a plan only names that ledger and who holds it. Each works it out alone, and trusts no other operator.

// Recover returns the plan that this member's operator may sign, and signs it if the request names it.
func (r *Recovery) Recover(ctx context.Context, request *wire.RecoverRequest) (*wire.RecoveryStatus, error) {
	s := r.survey(ctx, r.Replica.Roster())
	if err := s.leaveOut(request.Without, r.Replica.Key.Public()); err != nil {
		return nil, err
	}
	needed := s.bottleneck()
	if voters := needed.names(s.canVote); len(voters) >= needed.quorum() {
		return nil, wire.Refuse(wire.Reason_REASON_REPLAYED, "there is nothing to recover: %s can vote, and are a quorum", list(voters))
	}
	plan, err := r.plan(s)
	if err != nil {
		return nil, wire.Refuse(wire.Reason_REASON_CONFLICT, "%v", err)
	}
	if request.NothingLost && r.isForked() {
		return nil, wire.Refuse(wire.Reason_REASON_CONFLICT, "blocks are lost: the ledger has forked, and only one of its histories can be kept")
	}
	decided := s.decided(plan)
	if err := s.takeTerms(plan, decided, request); err != nil {
		return nil, err
	}
	if request.Sign != "" {
		if err := s.sign(plan, request, r.Replica.Key); err != nil {
			return nil, err
		}
		r.Log.Warn("the operator has signed a plan to recover the ledger", "plan", request.Sign, "height", plan.Base.Height, "without", request.Without)
		r.Ticket.keep(plan, s.own.Signature)
	}
	return s.status(plan, s.own.Recoveries, decided), nil
}

// leaveOut forgets the members with these names, of which the one with the key must be none.
func (s *survey) leaveOut(names []string, key []byte) error {
	for _, name := range names {
		i := slices.IndexFunc(s.roster.Members, func(m *wire.Member) bool { return m.Card.Name == name })
		if i < 0 {
			return wire.Refuse(wire.Reason_REASON_NOT_FOUND, "no member is named %.60q", name)
		}
		delete(s.standings, s.roster.Members[i].Id)
	}
	if self := identity.MemberByKey(s.roster, key); self == nil || s.standings[self.Id] == nil {
		return wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "this member has no part in that plan; run this at one that is in office, and is not left out")
	}
	return nil
}

// takeTerms gives a plan the operator's word that nothing is lost, unless the ledger is known to have come further.
func (s *survey) takeTerms(plan *wire.RecoveryPlan, decided uint64, request *wire.RecoverRequest) error {
	if request.NothingLost && decided > plan.Base.Height {
		knowing := s.names(func(other *wire.Standing) bool { return other.GetDecided() == decided })
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "blocks are lost: the ledger had come to height %d by the word of %s, and these folders end at %d; "+
			"start a member on a newer folder, or leave out --nothing-lost", decided, list(knowing), plan.Base.Height)
	}
	plan.NothingLost = request.NothingLost
	return nil
}

// status returns what an operator is shown of a plan that would end a generation.
func (s *survey) status(plan *wire.RecoveryPlan, ending checkpoint.Generation, decided uint64) *wire.RecoveryStatus {
	status := &wire.RecoveryStatus{Plan: plan, Roster: s.roster, Generation: uint32(len(ending)) + 1, Decided: decided}
	status.MayHaveLost = append(slices.Clone(ending), &wire.Recovery{Plan: plan}).MayHaveLost(identity.Faulty(len(s.roster.Members)))
	for _, e := range s.endorsements(plan) {
		status.Signers = append(status.Signers, e.Member)
	}
	return status
}

func (s *survey) checkHeard() error {
	if heard := s.names(func(other *wire.Standing) bool { return other != nil }); len(heard) < s.quorum() {
		return fmt.Errorf("only %s can take part, and it takes a quorum of %d; start the others, on empty folders if they have no other", list(heard), s.quorum())
	}
	return nil
}

func (r *Recovery) plan(s *survey) (*wire.RecoveryPlan, error) {
	if err := s.checkHeard(); err != nil {
		return nil, err
	}
	if known := r.Membership.Trust().Epoch(); known > s.roster.Epoch {
		return nil, fmt.Errorf("this member does not hold the same ledger yet as its trust file: it has come to roster %d, and knows of roster %d. "+
			"Run this again in a while. If no member has that change, every party must first forget it; %s", s.roster.Epoch, known, seeTheGuide)
	}
	generation := checkpoint.Generation(s.own.Recoveries)
	plan := &wire.RecoveryPlan{Previous: generation.ID()}
	err := r.Replica.Read(func(v *ledger.View) error {
		directory, err := v.Directory()
		plan.Base, plan.Challenges = v.At(), uint32(len(directory.GetChallenges()))
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, member := range s.roster.Members {
		other := s.standings[member.Id]
		if other == nil {
			continue
		}
		if !proto.Equal(other.Head, plan.Base) || !generation.Is(other.Recoveries) {
			return nil, fmt.Errorf("%s does not hold the same ledger yet: it is at height %d in generation %d, and this member at %d in %d. "+
				"Run this again in a while. If that stays so, --without %[1]s gives up whatever only it holds",
				member.Card.Name, other.Head.Height, len(other.Recoveries), plan.Base.Height, len(generation))
		}
		plan.Attendees = append(plan.Attendees, &wire.Attendee{Member: member.Id, Ticket: other.Ticket, Intact: other.Intact})
	}
	// So many intact folders would tell hospitals that nothing is lost.
	if checkpoint.IntactFolders(plan) > 2*r.Replica.Faulty() {
		for _, attendee := range plan.Attendees {
			attendee.Intact = s.canVote(s.standings[attendee.Member]) && s.decided(plan) == plan.Base.Height
		}
	}
	return plan, nil
}

// decided returns the height to which the ledger had come. One attendee's word is enough, since it may have the only witness that is left. A liar can be left out.
func (s *survey) decided(plan *wire.RecoveryPlan) uint64 {
	decided := plan.Base.Height
	for _, attendee := range plan.Attendees {
		decided = max(decided, s.standings[attendee.Member].Decided)
	}
	return decided
}

// sign puts the key's signature in this member's own standing, if the request names exactly this plan.
func (s *survey) sign(plan *wire.RecoveryPlan, request *wire.RecoverRequest, key *identity.Key) error {
	id, absent := checkpoint.PlanID(plan), s.names(func(other *wire.Standing) bool { return other == nil })
	if slices.ContainsFunc(absent, func(name string) bool { return !slices.Contains(request.Without, name) }) {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "not every member was heard; start the rest, or give up whatever only they hold with --without %s", strings.Join(absent, ","))
	}
	if !strings.EqualFold(request.Sign, identity.Fingerprint(id)) {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "that is not the plan as this member sees it now; run this without --sign, and compare what it shows with the other operators")
	}
	s.own.Plan, s.own.Signature = plan, ed25519.Sign(key.Signer(), id)
	return nil
}

// endorsements returns the signatures on a plan, by rising id.
func (s *survey) endorsements(plan *wire.RecoveryPlan) (signed []*wire.Endorsement) {
	id := checkpoint.PlanID(plan)
	for _, member := range s.roster.Members {
		if other := s.standings[member.Id]; proto.Equal(other.GetPlan(), plan) && ed25519.Verify(member.Card.Key, id, other.Signature) {
			signed = append(signed, &wire.Endorsement{Member: member.Id, Signature: other.Signature})
		}
	}
	return signed
}

// signedRecovery returns the plan that this member's operator has signed, once a quorum has. The rest learn of it from those.
func (r *Recovery) signedRecovery(s *survey) *wire.Recovery {
	plan := s.own.Plan
	if plan == nil || !bytes.Equal(plan.Previous, r.Replica.Generation().ID()) || plan.Base.Roster != s.roster.Epoch {
		return nil
	}
	if signed := s.endorsements(plan); len(signed) >= s.quorum() {
		return &wire.Recovery{Plan: plan, Endorsements: signed[:s.quorum()]}
	}
	return nil
}
