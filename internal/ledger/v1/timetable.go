package v1

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A challenge opens and closes in the first block whose time has reached the appointed one, before that
// block's entries. A quiet ledger makes no blocks, so a member whose clock has passed an appointment sends a tick.

const (
	lastMs = 253402300799_000 // the end of the year 9999
)

func checkTimes(spec *wire.ChallengeSpec) error {
	switch {
	case min(spec.OpensMs, spec.ClosesMs) < 0 || max(spec.OpensMs, spec.ClosesMs) > lastMs:
		return errors.New("opens and closes must lie between the years 1970 and 9999")
	case spec.ClosesMs != 0 && spec.ClosesMs <= spec.OpensMs:
		return errors.New("it must close after it opens")
	case !HasFinal(spec):
	case spec.ClosesMs == 0:
		return errors.New("a final starts at the close, so set closes")
	case spec.FinalPatienceMs < spec.StallMs || spec.FinalPatienceMs > maxTimerMs:
		return errors.New("final_patience must be from the stall time to an hour")
	}
	return nil
}
