package state

import (
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// CheckMigrated refuses whatever is asked of the state of earlier rules.
func CheckMigrated(at *wire.Checkpoint) error {
	if at.GetRules() < version.Rules {
		return wire.Refuse(wire.Reason_REASON_NOT_OPEN, "this consortium is being upgraded to version %d of the rules; send this again when its members have finished", version.Rules)
	}
	return nil
}

// EpochsOf returns where the ranking of a challenge's leaderboard stands. It is nil until the challenge has a base.
func (v *View) EpochsOf(challenge string) (_ *wire.Epochs, err error) {
	defer Catch(&err)
	if err := CheckMigrated(v.At()); err != nil {
		return nil, err
	}
	return Epochs.Get(v, form.TestPanel(challenge)), nil
}

// Difference returns how many records are in a base and not in a cohort, and how many the other way round.
// A cohort has any of the latter only if it was sealed in another epoch.
func Difference(panel *wire.Panel, base *wire.Base, cohort []uint32) (lacks, beyond uint64) {
	for seats := base.GetSeats(); len(seats)+len(cohort) > 0; {
		switch {
		case len(cohort) == 0 || (len(seats) > 0 && seats[0] < cohort[0]):
			lacks, seats = lacks+panel.Seats[seats[0]].Records, seats[1:]
		case len(seats) == 0 || cohort[0] < seats[0]:
			beyond, cohort = beyond+panel.Seats[cohort[0]].Records, cohort[1:]
		default:
			seats, cohort = seats[1:], cohort[1:]
		}
	}
	return lacks, beyond
}

// Ranks reports whether a score over a cohort is ranked on a base, whichever epoch it was sealed in. Any other is partial there.
// Of one submission's scores that are, only the one that differs least counts, and in a tie the earliest.
func Ranks(panel *wire.Panel, base *wire.Base, cohort []uint32) bool {
	lacks, beyond := Difference(panel, base, cohort)
	return len(cohort) > 0 && len(base.GetSeats()) > 0 && lacks+beyond <= base.Tolerance
}
