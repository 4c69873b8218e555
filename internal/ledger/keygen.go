package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// roundLimitMs is how long a round of key generation waits for the last members (the no-dealer rule).
const roundLimitMs = 10_000

// Ceremony returns the record of a key generation, checked again from its start.
func (v *View) Ceremony(number uint32) (*dkg.Ceremony, error) {
	stored, err := ceremonies.find(v, numberID(number), "there is no key generation %d", number)
	if err != nil {
		return nil, err
	}
	return dkg.Parse(stored.Record)
}

// beginCeremony starts to share the key of an epoch among a roster: a resharing if that key exists.
// Ceremonies run one at a time, so any that was under way is given up.
func (v *View) beginCeremony(roster *wire.Roster, keyEpoch uint32) (err error) {
	agenda := agendas.edit(v, only)
	agenda.Ceremonies++
	config := dkg.Config{
		Context:   v.at.Consortium,
		Epoch:     uint64(agenda.Ceremonies),
		Threshold: int(roster.Threshold),
		Quorum:    identity.Quorum(len(roster.Members)),
	}
	for _, member := range roster.Members {
		config.Members = append(config.Members, dkg.Member{ID: member.Id, DealKey: dkg.DealKey(member.Card.DealKey)})
	}
	if keyEpoch <= roster.KeyEpoch {
		config.Previous, err = v.Key(keyEpoch)
		if err != nil {
			return err
		}
	}
	ceremony, err := dkg.New(config)
	if err != nil {
		return err
	}
	record, _ := ceremony.MarshalBinary() // never fails
	ceremonies.put(v, numberID(agenda.Ceremonies), &wire.Ceremony{Record: record, KeyEpoch: keyEpoch, Roster: roster.Epoch})
	agenda.Ceremony, agenda.RoundMs, agenda.RoundProposers = agenda.Ceremonies, 0, nil
	return nil
}

// nextCeremony starts the most urgent one that is needed, if any is.
func (s *step) nextCeremony() {
	s.agenda.Ceremony, s.agenda.RoundMs, s.agenda.RoundProposers = 0, 0, nil
	switch reconfiguration := reconfigurations.get(s.View, only); {
	case reconfiguration != nil:
		s.advanceReconfiguration(reconfiguration)
	case s.roster.KeyEpoch == 0 || s.roster.KeyIsInherited:
		rethrow(s.beginCeremony(s.roster, s.roster.KeyEpoch+1))
	case len(s.agenda.Stranding) > 0:
		rethrow(s.beginCeremony(s.roster, s.agenda.Stranding[0]))
	}
}

// deal takes a message from a member, or from a newcomer, who must review what it is dealt.
func (s *step) deal(author []byte, dealing *wire.Dealing) error {
	member := identity.MemberByKey(s.roster, author)
	if newcomer := s.newcomer(); bytes.Equal(newcomer.GetCard().GetKey(), author) {
		member = newcomer
	}
	if member == nil {
		return errNotAMember()
	}
	return s.advanceCeremony(dealing.Ceremony, func(ceremony *dkg.Ceremony) (err error) {
		switch deal := dealing.GetDeal(); {
		case dealing.Ceremony != s.agenda.Ceremony && ceremony.Round() != dkg.Finished:
			err = fmt.Errorf("key generation %d was given up: %w", dealing.Ceremony, dkg.ErrStale)
		case deal != nil:
			err = ceremony.AddDeal(member.Id, deal)
		default:
			err = ceremony.AddReview(member.Id, dealing.GetReview())
		}
		switch {
		case err == nil:
			return nil
		case errors.Is(err, dkg.ErrStale):
			return wire.Refuse(wire.Reason_REASON_REPLAYED, "%v", err)
		default:
			return wire.Refuse(wire.Reason_REASON_BAD_PROOF, "%v", err)
		}
	})
}

func (s *step) timeCeremony() {
	if s.agenda.Ceremony == 0 {
		return
	}
	expired := func() bool { return len(s.agenda.RoundProposers) > s.faulty }
	if !expired() {
		s.runTimer(&s.agenda.RoundMs, &s.agenda.RoundProposers, roundLimitMs)
	}
	if expired() {
		rethrow(s.advanceCeremony(s.agenda.Ceremony, func(ceremony *dkg.Ceremony) error {
			// No deadline passes a newcomer by. Its review shows that it is following the ledger, and has a share.
			if newcomer := s.newcomer(); newcomer == nil || ceremony.Round() != dkg.Reviewing || ceremony.Reviewed(newcomer.Id) {
				ceremony.Deadline()
			}
			return nil
		}))
	}
}

func (s *step) ceremony(number uint32) (ceremony *dkg.Ceremony, err error) {
	ceremony = s.parsedCeremonies[number]
	if ceremony == nil {
		ceremony, err = s.Ceremony(number)
		if err == nil {
			s.parsedCeremonies[number] = ceremony
		}
	}
	return ceremony, rethrow(err)
}

// advanceCeremony changes a ceremony, and then the ledger by whatever that led to.
func (s *step) advanceCeremony(number uint32, change func(*dkg.Ceremony) error) error {
	ceremony, err := s.ceremony(number)
	if err != nil {
		return err
	}
	round, faults := ceremony.Round(), ceremony.Faults()
	if err := change(ceremony); err != nil {
		return err
	}
	stored := ceremonies.must(s.View, numberID(number))
	stored.Record, _ = ceremony.MarshalBinary() // never fails
	for _, fault := range ceremony.Faults() {
		if fault.Reason.Lie() && !slices.Contains(faults, fault) {
			liar := identity.ByID(Known(s.roster, reconfigurations.get(s.View, only)), fault.Member)
			s.recordLie(&wire.Lie{Liar: memberParty(liar), Kind: dealingLies[fault.Reason], Ceremony: number})
		}
	}
	switch now := ceremony.Round(); {
	case round == dkg.Finished:
		s.noteStranded(stored.KeyEpoch)
		if s.agenda.Ceremony == 0 {
			s.nextCeremony()
		}
	case now == dkg.Finished:
		s.finishCeremony(number)
		s.nextCeremony()
	case now == dkg.Failed:
		s.nextCeremony()
	case now != round:
		s.agenda.RoundMs, s.agenda.RoundProposers = 0, nil
	}
	return nil
}

func (s *step) finishCeremony(number uint32) {
	if reconfiguration := reconfigurations.get(s.View, only); reconfiguration != nil {
		reconfiguration.Reshared = append(reconfiguration.Reshared, number)
		return
	}
	epoch := s.adoptSharing(number)
	if epoch <= s.roster.KeyEpoch {
		return
	}
	s.roster.KeyEpoch, s.roster.KeyIsInherited = epoch, false
	// Nothing has been reported under the old key on these. Their hospitals enrol again (enrol.go).
	for _, name := range directories.edit(s.View, only).Challenges {
		if challenge := challenges.must(s.View, name); !challenge.Open {
			challenge.KeyEpoch = epoch
		}
	}
}

// adoptSharing makes a finished ceremony's shares those that decrypt sums, and returns the epoch of its key.
func (s *step) adoptSharing(number uint32) (epoch uint32) {
	ceremony, _ := s.ceremony(number) // it has finished, so it exists
	epoch = ceremonies.must(s.View, numberID(number)).KeyEpoch
	key := keys.edit(s.View, numberID(epoch))
	if len(key.Sharings) > 0 {
		key.Earlier = append(key.Earlier, key.Key)
	}
	key.Key, key.Sharings = ceremony.Key().Bytes(), append(key.Sharings, number)
	remove(&s.agenda.Stranding, epoch)
	// Shares of two sharings do not mix, so whatever is half decrypted starts again.
	for _, number := range s.agenda.Decrypting {
		if s.keyEpochOf(tallies.must(s.View, numberID(number))) == epoch {
			progress := progresses.edit(s.View, numberID(number))
			progress.Shared, progress.Claims = nil, nil
		}
	}
	return epoch
}

// noteStranded asks for a resharing if a member has proved that it has no share of a key. A liar can
// strand itself at will, and each resharing lengthens every receipt, so a member gets one for each key and roster.
func (s *step) noteStranded(epoch uint32) {
	key := keys.must(s.View, numberID(epoch))
	ceremony, _ := s.ceremony(key.Sharings[len(key.Sharings)-1])
	for _, member := range ceremony.Stranded() {
		if slices.Contains(s.keysInUse(), epoch) && add(&key.Rescued, member) {
			add(&s.agenda.Stranding, epoch)
		}
	}
}

// keysInUse returns the epochs of the keys that challenges have, or will be given.
func (s *step) keysInUse() (epochs []uint32) {
	for _, name := range directories.edit(s.View, only).Challenges {
		add(&epochs, challenges.must(s.View, name).KeyEpoch)
	}
	add(&epochs, s.roster.KeyEpoch)
	return epochs
}

// dealingLies gives the kind under which each proven lie in a key generation goes on record.
var dealingLies = map[dkg.Reason]wire.Misconduct{
	dkg.BadDeal:          wire.Misconduct_MISCONDUCT_BAD_DEAL,
	dkg.BadDealFoundLate: wire.Misconduct_MISCONDUCT_BAD_DEAL_FOUND_LATE,
	dkg.FalseComplaint:   wire.Misconduct_MISCONDUCT_FALSE_COMPLAINT,
}
