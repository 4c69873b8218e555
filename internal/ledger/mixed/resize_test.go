package mixed

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAConsortiumThatGrowsAndShrinks(t *testing.T) {
	playAll(t, kind{resizing: true, deadlines: true}, 6, nil, "additions", "removals", "blocks of a removal in which only those who stay vouched")
}

// resize brings the next change as soon as it can, and now and then overrules one.
func (w *world) resize(underWay *wire.Reconfiguration) {
	if w.turn < 10 || underWay.GetReady() || !w.chance(6) || (underWay != nil && w.chance(80)) {
		return
	}
	members := w.Everyone()
	w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	more := pick(w, 4, 4, 5, 7, 7, 10) - len(members)
	w.trace("from %d members to %d, overruling another: %t", len(members), len(members)+more, underWay != nil)
	switch {
	case more > 0:
		w.events["additions"]++
		w.move(lt.ChangeMotion(w.Exposing(w.Addition(more))))
	case more < 0:
		w.events["removals"]++
		w.move(lt.ChangeMotion(w.Exposing(w.Removal(members[:-more]...))))
	default:
		w.move(lt.ChangeMotion(w.Replacement(members[0], uint32(len(identity.PastAndPresent(w.Roster()))))))
	}
}

// unhurried has those who are about to leave stop vouching, so that the handover finds counts which only the next roster's quorum has met.
func (w *world) unhurried(voters []uint32) []uint32 {
	change := lt.Must(w.view.Reconfiguration())
	if !change.GetReady() || len(change.Change.Remove) == 0 {
		return voters
	}
	w.events["blocks of a removal in which only those who stay vouched"]++
	return slices.DeleteFunc(voters, func(id uint32) bool {
		return slices.Contains(change.Change.Remove, identity.MemberByID(w.Roster(), id).Card.Name)
	})
}

// checkKeys wants no addition to make f members enough for the key of a challenge that takes reports, then or later, unless it names that.
func (w *world) checkKeys() {
	for _, number := range w.agenda.Collecting {
		if slices.Contains(w.outgrown, form.ChallengeOf(w.tally(number).Panel)) {
			w.fail("f members could decrypt a tally of a challenge that had ended", "%d", number)
		}
	}
	handovers := lt.Must(w.view.Handovers())
	if len(handovers) == 0 || w.Roster().SinceHeight != w.At.Height {
		return
	}
	change := handovers[len(handovers)-1].Change
	for _, spec := range w.specs {
		challenge := w.challenge(spec.Name)
		isExposed := challenge.Open && lt.Must(w.view.LeastThreshold(challenge.KeyEpoch)) <= w.Faulty()
		if len(change.Add) == 0 || !isExposed || slices.Contains(change.Exposed, spec.Name) {
			continue
		}
		w.outgrown = append(w.outgrown, spec.Name)
		if ledger.PhaseOf(challenge) == ledger.Open {
			w.fail("f members could decrypt an open challenge", "%s", spec.Name)
		}
	}
}
