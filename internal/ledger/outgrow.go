package ledger

import (
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Old shares cannot be taken back, so a key keeps its least threshold. A roster outgrows the key if it allows for that many liars.
// The rules refuse such growth while a challenge takes reports under the key, unless the quorum names that challenge,
// and open no challenge on the key meanwhile.

// outgrows reports whether a change, which may be nil, adds so many members that their f could use the key of an epoch.
func (s *step) outgrows(change *wire.Change, epoch uint32) bool {
	return len(change.GetAdd()) > 0 && len(s.roster.Members)+len(change.Add) > s.mostMembers(epoch)
}

// mostMembers returns the size of the largest roster that does not outgrow the key of an epoch.
func (s *step) mostMembers(epoch uint32) (members int) {
	least, err := s.LeastThreshold(epoch)
	rethrow(err)
	for identity.Faulty(members+1) < least {
		members++
	}
	return members
}

// isRunning reports whether a challenge is open, or has scores, rounds or a final to come.
func (s *step) isRunning(name string) bool {
	if challenge := challenges.must(s.View, name); !challenge.Open || !challenge.Closed || challenge.Ended {
		return challenge.Open && !challenge.Ended
	}
	return slices.ContainsFunc(s.agenda.Timetable, func(next *wire.Appointment) bool { return next.Challenge == name }) ||
		slices.ContainsFunc(s.agenda.Rescoring, func(queue *wire.RescoreQueue) bool { return queue.Panel == TestPanel(name) }) ||
		slices.ContainsFunc(slices.Concat(s.agenda.Collecting, s.agenda.Decrypting), func(number uint64) bool { // a result can begin another tally
			return ChallengeOf(tallies.must(s.View, numberID(number)).Panel) == name
		})
}

// checkGrowth wants a change to name exactly the running challenges whose keys it outgrows.
func (s *step) checkGrowth(change *wire.Change) error {
	var exposed []string
	most := len(s.roster.Members) + len(change.Add)
	for _, name := range slices.Sorted(slices.Values(directories.get(s.View, only).GetChallenges())) {
		if epoch := challenges.must(s.View, name).KeyEpoch; s.outgrows(change, epoch) && s.isRunning(name) {
			exposed, most = append(exposed, name), min(most, s.mostMembers(epoch))
		}
	}
	switch {
	case slices.Equal(exposed, change.Exposed):
		return nil
	case len(exposed) == 0:
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "this change exposes no running challenge; leave out --expose")
	}
	return wire.Refuse(wire.Reason_REASON_NOT_ALLOWED,
		"with over %d members, those who may lie would be enough to decrypt the reports on %s with their old shares; "+
			"grow no further until that has ended, or if its hospitals still trust the earlier members, add --expose %s",
		most, strings.Join(exposed, ", "), strings.Join(exposed, ","))
}

// endOutgrown ends for good the challenges that a change has passed over as not running. A hospital's return, a revocation or
// a team's new key would otherwise have them scored again, under the outgrown key.
func (s *step) endOutgrown(change *wire.Change) {
	for _, name := range directories.get(s.View, only).GetChallenges() {
		if challenge := challenges.must(s.View, name); challenge.Open && s.outgrows(change, challenge.KeyEpoch) && !slices.Contains(change.Exposed, name) {
			challenge.Ended = true
		}
	}
}

// awaitsNewKey reports whether a challenge must not open yet, since the members have changed (the no-dealer rule) or are outgrowing their key.
func (s *step) awaitsNewKey(challenge *wire.Challenge) bool {
	return s.roster.KeyIsInherited || s.outgrows(reconfigurations.get(s.View, only).GetChange(), challenge.KeyEpoch)
}
