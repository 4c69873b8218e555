package ledger

import (
	"github.com/tallyboard/tallyboard/internal/ledger/v1"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Package v1 runs the blocks of version 1. The rules here take over its state as it is, at the switch.

func fromVersion1(o *v1.Outcome, err error) (*Outcome, error) {
	if err != nil {
		return nil, err
	}
	return &Outcome{Checkpoint: o.Checkpoint, Block: o.Block, Roster: o.Roster, Writes: o.Writes, Verdicts: o.Verdicts}, nil
}

// takeOver runs in the first block after version 1, which kept no count of second scores, and gave each submission at most one.
// It timed all of a hospital's claims together, so each tally's lease goes on from there.
func (s *step) takeOver() {
	for _, name := range s.agenda.Owing {
		for _, duty := range hospitals.must(s.View, name).Duties {
			for _, number := range duty.Overruns {
				s.leaseClaim(duty, tallies.must(s.View, numberID(number)))
			}
		}
	}
	for _, name := range directories.get(s.View, only).GetChallenges() {
		if account := accounts.get(s.View, TestPanel(name)); account != nil {
			account.Rescores = account.Submissions
		}
	}
}

// checkSwitched refuses new work on a ledger whose rules this program keeps only to replay them.
func (v *View) checkSwitched() error {
	if v.at.Rules == 1 {
		return wire.Refuse(wire.Reason_REASON_NOT_OPEN,
			"this consortium is being upgraded, and takes no new work until a quorum of its members has run \"tallyboard member rules %d\"", version.Rules)
	}
	return nil
}

// CheckAdmittedSpec is [CheckSpec] for terms that are on the ledger already, which earlier rules may have admitted.
// Stricter rules for new challenges must not void an old one, or its receipts.
func CheckAdmittedSpec(spec *wire.ChallengeSpec) error {
	if spec != nil && rulesNeeded(spec.ProtoReflect()) <= 1 && v1.CheckSpec(spec) == nil {
		return nil
	}
	return CheckSpec(spec)
}
