package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Two of a team's submissions are alike if they differ only in their bins for the final. A score does not show those, so a client that is given
// a score's bins looks for such a submission before it spends quota. This index is for that. No rule reads it.

// keptAlike bounds what a reader goes through to find one that was not set aside.
const keptAlike = 8

// Likeness returns what a submission has in common with those that are like it.
func Likeness(submission *wire.Submission) []byte {
	bins := submission.GetBins()
	board := &wire.Bins{Edges: bins.GetEdges(), Risks: bins.GetRisks(), Cuts: bins.GetCuts()}
	return wire.Digest("likeness", []byte(submission.Challenge), submission.Model, wire.Encode(board))
}

func alikeID(team string, likeness []byte) string { return state.PairID(team, state.BytesID(likeness)) }

// LatestAlike returns the latest submission with a likeness that is still to be scored or has been, from any key that a team has had.
func (v *View) LatestAlike(key, likeness []byte) (_ *wire.Tally, err error) {
	defer state.Catch(&err)
	if party := state.Parties.Get(v, state.BytesID(key)); party.GetRole() == wire.Role_ROLE_TEAM && !party.Revoked && len(likeness) == wire.HashSize {
		for _, number := range slices.Backward(state.Alikes.Get(v, alikeID(party.Name, likeness)).GetTallies()) {
			if t := state.Tallies.Must(v, state.NumberID(number)); t.Dropped == nil {
				return t, nil
			}
		}
	}
	return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "this key's team has saved no such submission")
}

func (s *step) noteAlike(t *wire.Tally, submission *wire.Submission) {
	if bins := submission.GetBins(); bins.GetFinal() != nil && !bins.Pair {
		alike := state.Alikes.Edit(s.View, alikeID(t.Team, Likeness(submission)))
		alike.Tallies = append(alike.Tallies[max(len(alike.Tallies)+1-keptAlike, 0):], t.Number)
	}
}

// indexAlike follows the versions that kept no such index. It leaves out challenges that take no more submissions.
func (s *step) indexAlike() {
	var panels []string
	for _, name := range state.Directories.Get(s.View, state.Only).GetChallenges() {
		if c := state.Challenges.Must(s.View, name); form.HasFinalBins(c.Spec) && !c.Closed && !c.Withdrawn {
			panels = append(panels, form.TestPanel(name))
		}
	}
	for number := uint64(1); len(panels) > 0 && number <= s.agenda.Tallies; number++ {
		t := state.Tallies.Must(s.Fresh(), state.NumberID(number)) // or the block would keep every tally in memory
		if t.Rescores == 0 && slices.Contains(panels, t.Panel) {
			submission, _ := form.SubmissionOf(t) // the rules decoded it when they saved it
			s.noteAlike(t, submission)
		}
	}
}
