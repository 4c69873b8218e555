package ledger

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/dkg"
	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// roundLimitMs is how long a round of key generation waits for the last members (rule 2).
const roundLimitMs = 10_000

// Ceremony returns the record of a key generation, checked again from its start.
func (v *View) Ceremony(number uint32) (*dkg.Ceremony, error) {
	stored, err := ceremonies.find(v, numberID(number), "there is no key generation %d", number)
	if err != nil {
		return nil, err
	}
	return dkg.Parse(stored.Record)
}

func (v *View) beginKeyGeneration(roster *wire.Roster, number uint32) error {
	config := dkg.Config{
		Context:   v.at.Consortium,
		Epoch:     uint64(number),
		Threshold: int(roster.Threshold),
		Quorum:    identity.Quorum(len(roster.Members)),
	}
	for _, member := range roster.Members {
		config.Members = append(config.Members, dkg.Member{ID: member.Id, DealKey: dkg.DealKey(member.Card.DealKey)})
	}
	ceremony, err := dkg.New(config)
	if err != nil {
		return err
	}
	v.storeCeremony(number, ceremony)
	agenda := agendas.edit(v, only)
	agenda.Ceremony, agenda.RoundMs, agenda.RoundProposers = number, 0, nil
	return nil
}

func (v *View) storeCeremony(number uint32, ceremony *dkg.Ceremony) {
	record, _ := ceremony.MarshalBinary() // never fails
	ceremonies.put(v, numberID(number), &wire.Ceremony{Record: record})
}

func (s *step) deal(member uint32, dealing *wire.Dealing) error {
	return s.advanceCeremony(dealing.Ceremony, func(ceremony *dkg.Ceremony) (err error) {
		if deal := dealing.GetDeal(); deal != nil {
			err = ceremony.AddDeal(member, deal)
		} else {
			err = ceremony.AddReview(member, dealing.GetReview())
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

func (s *step) timeKeyGeneration() {
	if s.agenda.Ceremony == 0 {
		return
	}
	expired := func() bool { return len(s.agenda.RoundProposers) > s.faulty }
	if !expired() {
		s.runTimer(&s.agenda.RoundMs, &s.agenda.RoundProposers, roundLimitMs)
	}
	if expired() {
		rethrow(s.advanceCeremony(s.agenda.Ceremony, func(ceremony *dkg.Ceremony) error {
			ceremony.Deadline()
			return nil
		}))
	}
}

// advanceCeremony changes a ceremony, and then the ledger by whatever that led to.
func (s *step) advanceCeremony(number uint32, change func(*dkg.Ceremony) error) (err error) {
	ceremony := s.parsedCeremonies[number]
	if ceremony == nil {
		if ceremony, err = s.Ceremony(number); err != nil {
			return rethrow(err)
		}
		s.parsedCeremonies[number] = ceremony
	}
	round, faults := ceremony.Round(), ceremony.Faults()
	if err := change(ceremony); err != nil {
		return err
	}
	s.storeCeremony(number, ceremony)
	for _, fault := range ceremony.Faults() {
		if fault.Reason.Lie() && !slices.Contains(faults, fault) {
			liar := &wire.Party{Role: wire.Role_ROLE_MEMBER, Name: identity.MemberByID(s.roster, fault.Member).GetCard().GetName()}
			s.recordLie(&wire.Lie{Liar: liar, What: string(fault.Reason) + " in key generation " + numberID(number)})
		}
	}
	if ceremony.Round() == round {
		return nil
	}
	s.agenda.RoundMs, s.agenda.RoundProposers = 0, nil
	switch ceremony.Round() {
	case dkg.Finished:
		s.agenda.Ceremony = 0
		s.roster.KeyEpoch++
		keys.put(s.View, numberID(s.roster.KeyEpoch), &wire.CollectiveKey{Key: ceremony.Key().Bytes(), Ceremony: number})
	case dkg.Failed:
		return rethrow(s.beginKeyGeneration(s.roster, number+1))
	}
	return nil
}
