package v1

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A change of members, or a fresh sharing among the same ones, takes four steps. The old roster goes on scoring until the third.
//
//  1. A quorum approves it. Until step 3 begins, a quorum can overrule it with another.
//  2. Each key in use is reshared to the next roster, and any newcomer says that it is ready.
//  3. A quorum signs the handover, and that block switches the roster and every sharing at once.
//  4. The new roster generates a key for the challenges that have not opened (the no-dealer rule).

func (s *step) newcomer() *wire.Member {
	return identity.Newcomer(s.roster, reconfigurations.get(s.View, only).GetChange())
}

func memberParty(member *wire.Member) *wire.Party {
	return &wire.Party{Role: wire.Role_ROLE_MEMBER, Name: member.GetCard().GetName()}
}

func (s *step) considerChange(change *wire.Change) (func(), error) {
	if _, err := identity.Succeed(s.roster, change); err != nil {
		return nil, err
	}
	switch {
	case s.roster.KeyEpoch == 0:
		return nil, wire.Refuse(wire.Reason_REASON_NOT_OPEN, "the founders are still generating their key; wait for that, or found the consortium again")
	case reconfigurations.get(s.View, only).GetReady():
		return nil, wire.Refuse(wire.Reason_REASON_CONFLICT, "another change is being handed over; make this one again afterwards")
	}
	// Succeed has refused past and present members, so any other member's key is an overruled newcomer's.
	if change.Admit != nil && parties.get(s.View, bytesID(change.Admit.Key)).GetRole() != wire.Role_ROLE_MEMBER {
		if err := s.checkNewKey(change.Admit); err != nil {
			return nil, err
		}
	}
	return func() {
		if under := reconfigurations.get(s.View, only); under != nil {
			s.overrule(&wire.Motion{To: &wire.Motion_ChangeRoster{ChangeRoster: under.Change}})
		}
		reconfigurations.put(s.View, only, &wire.Reconfiguration{Change: change})
		if newcomer := s.newcomer(); newcomer != nil {
			// For good, even if it is overruled: it may have been dealt shares by then.
			parties.put(s.View, bytesID(newcomer.Card.Key), memberParty(newcomer))
		}
		s.nextCeremony()
	}, nil
}

func (s *step) successor(reconfiguration *wire.Reconfiguration) *wire.Roster {
	next, err := identity.Succeed(s.roster, reconfiguration.Change)
	if err != nil {
		panic(readFailure{err}) // it was checked when it passed
	}
	return next
}

// advanceReconfiguration reshares the next key. No key comes into use meanwhile, since none is generated.
func (s *step) advanceReconfiguration(reconfiguration *wire.Reconfiguration) {
	epochs := s.keysInUse()
	for _, number := range reconfiguration.Reshared {
		remove(&epochs, ceremonies.must(s.View, numberID(number)).KeyEpoch)
	}
	reconfiguration.Ready = len(epochs) == 0 && s.newcomer() == nil
	if len(epochs) > 0 {
		rethrow(s.beginCeremony(s.successor(reconfiguration), epochs[0]))
	}
}

// ReadyEntry returns what the holder of a key should send once it holds every blob, if it is the
// newcomer for whom a handover waits. Otherwise it returns nil.
func (v *View) ReadyEntry(key []byte) (_ *wire.Entry, err error) {
	defer catch(&err)
	agenda, reconfiguration := agendas.edit(v, only), reconfigurations.get(v, only)
	newcomer := identity.Newcomer(rosters.must(v, only), reconfiguration.GetChange())
	if newcomer == nil || !bytes.Equal(newcomer.Card.Key, key) || reconfiguration.Ready || agenda.Ceremony != 0 {
		return nil, nil
	}
	ready := &wire.Dealing{Ceremony: agenda.Ceremonies, Message: &wire.Dealing_Ready{Ready: true}}
	return &wire.Entry{Step: &wire.Entry_Dealing{Dealing: ready}}, nil
}

// newcomerIsReady takes the newcomer's word that it can stand in for the member that leaves. The word names
// the last resharing, so it cannot be kept for another change.
func (s *step) newcomerIsReady(author []byte, ceremony uint32) error {
	due, err := s.ReadyEntry(author)
	if due == nil || due.GetDealing().Ceremony != ceremony {
		rethrow(err)
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "no handover waits for this newcomer")
	}
	reconfigurations.must(s.View, only).Ready = true
	return nil
}

// endorseHandover takes a member's signature on the change. Gathering those here, where a
// certificate's are gathered in passing, puts the handover in the state, so it cannot be missed.
func (s *step) endorseHandover(member uint32, signature []byte) error {
	reconfiguration := reconfigurations.get(s.View, only)
	if !reconfiguration.GetReady() || len(reconfiguration.Endorsements) == s.quorum || HasEndorsed(reconfiguration, member) {
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "no handover waits for this member's signature")
	}
	if !ed25519.Verify(identity.MemberByID(s.roster, member).Card.Key, identity.HandoverDigest(s.at.Consortium, reconfiguration.Change), signature) {
		return wire.Refuse(wire.Reason_REASON_BAD_SIGNATURE, "this is not a signature on the change that is being handed over")
	}
	reconfiguration.Endorsements = append(reconfiguration.Endorsements, &wire.Endorsement{Member: member, Signature: signature})
	slices.SortFunc(reconfiguration.Endorsements, func(a, b *wire.Endorsement) int { return cmp.Compare(a.Member, b.Member) })
	return nil
}

// HasEndorsed reports whether a member's signature on the handover has been counted.
func HasEndorsed(reconfiguration *wire.Reconfiguration, member uint32) bool {
	return slices.ContainsFunc(reconfiguration.Endorsements, func(e *wire.Endorsement) bool { return e.Member == member })
}

// handOver switches rosters once a quorum has signed. It comes after a block's entries, so they are all judged by one.
func (s *step) handOver() {
	reconfiguration := reconfigurations.get(s.View, only)
	if len(reconfiguration.GetEndorsements()) < s.quorum {
		return
	}
	handovers.put(s.View, numberID(s.roster.Epoch), &wire.Handover{Change: reconfiguration.Change, Endorsements: reconfiguration.Endorsements})
	reconfigurations.remove(s.View, only)
	s.roster = s.successor(reconfiguration)
	s.roster.SinceHeight, s.roster.KeyIsInherited = s.at.Height, true
	if reconfiguration.Change.Admit != nil {
		s.roster.RetiredHeights = append(s.roster.RetiredHeights, s.at.Height)
	}
	rosters.put(s.View, only, s.roster)
	if reconfiguration.Change.Admit != nil {
		s.forget(s.roster.Retired[len(s.roster.Retired)-1].Id)
	}
	for _, number := range reconfiguration.Reshared {
		s.adoptSharing(number)
	}
	s.nextCeremony()
}

// forget takes a retired member's word out of every count that is still open. Its disk no longer
// holds anything for us (the durability rule), and with the newcomer it could make f+1 liars.
func (s *step) forget(member uint32) {
	s.agenda.Offers = slices.DeleteFunc(s.agenda.Offers, func(offer *wire.Offer) bool {
		if i := slices.Index(offer.Vouchers, member); i >= 0 {
			offer.Vouchers, offer.ClocksMs = slices.Delete(offer.Vouchers, i, i+1), slices.Delete(offer.ClocksMs, i, i+1)
		}
		return len(offer.Vouchers) == 0
	})
	for _, id := range s.agenda.Jobs {
		job := jobs.must(s.View, bytesID(id))
		remove(&job.Vouchers, member)
		remove(&job.WaitedProposers, member)
	}
	for _, number := range slices.Concat(s.agenda.Collecting, s.agenda.Decrypting) {
		progress := progresses.edit(s.View, numberID(number))
		progress.Candidates = slices.DeleteFunc(progress.Candidates, func(c *wire.Candidate) bool {
			if c.Counted || !slices.Contains(c.Vouchers, member) {
				return false
			}
			remove(&c.Vouchers, member)
			// Nothing shows which of them said that it has no coin, so then all vouch again.
			return len(c.Vouchers) == 0 || c.SaidWithoutCoin > 0
		})
		for _, a := range progress.Accusations {
			if len(a.Accusers) <= s.faulty {
				remove(&a.Accusers, member)
			}
		}
	}
	for _, name := range directories.edit(s.View, only).Hospitals {
		hospital := hospitals.must(s.View, name)
		remove(&hospital.SilentProposers, member)
		for _, duty := range hospital.Duties {
			remove(&duty.IdleProposers, member)
			remove(&duty.OverrunProposers, member)
			remove(&duty.LateVouchers, member)
		}
	}
}
