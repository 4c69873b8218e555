package tallies

import (
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Reports cost less together, so each waits a little for those of its tally that are expected soon.
// It waits for no hospital that the ledger has stopped waiting for, since that alone would delay the score.

// absentSeats returns, for each seat, whether the ledger has stopped waiting for it, or never asked it, like a latecomer that is in no cell.
func absentSeats(v *ledger.View, t *wire.Tally, spec *wire.ChallengeSpec, seats []*wire.Seat) ([]bool, error) {
	progress, err := v.Progress(t.Number)
	if err != nil {
		return nil, err
	}
	roster, err := v.Roster()
	if err != nil {
		return nil, err
	}
	absent := make([]bool, len(seats))
	for i, seat := range seats {
		hospital, err := v.Hospital(seat.Hospital)
		if err != nil {
			return nil, err
		}
		duty := ledger.DutyOn(hospital, t.Panel)
		_, owes := slices.BinarySearch(duty.GetOwed(), t.Number)
		isUnasked := t.Seal == nil && !owes && ledger.Counted(progress, uint32(i)) == nil
		absent[i] = duty == nil || isUnasked || duty.Missed || hospital.Disconnected || ledger.Absent(hospital, duty, spec, identity.Faulty(len(roster.Members)))
	}
	return absent, nil
}

// isAtWork reports whether the ledger waits for a seat's hospital, and that has asked for its coin or is sending other reports. The caller holds the lock.
func (w *Worker) isAtWork(d *tallyState, seat uint32) bool {
	return !d.absent[seat] && !d.accused[seat] && (w.senders.active(d, seat) || w.commitments.has(seatInTally{d.number, seat}))
}

func (c *commitments) has(from seatInTally) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.firsts[from] != nil
}

// expectsMore reports whether some hospital that is at work has no checked report here yet. The caller holds the lock.
func (w *Worker) expectsMore(d *tallyState) bool {
	for seat := range uint32(len(d.panel)) {
		if !d.grouped[seat] && !d.isForgotten(seat) && w.isAtWork(d, seat) {
			return true
		}
	}
	return false
}

// lingerOn returns how long the check of a report that has just come can wait for more of its tally.
// None waits for the last, so that little is left to do when that comes.
func (w *Worker) lingerOn(t *wire.Tally) time.Duration {
	d := w.tallyStates.find(t.Number)
	if d == nil {
		return batchLinger
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	lacking, linger := 0, inferenceLinger
	for seat := uint32(0); int(seat) < len(d.panel) && (lacking < 2 || linger != rushLinger); seat++ {
		if d.lacks(seat) && !d.absent[seat] && !d.accused[seat] {
			lacking++
			if w.isAtWork(d, seat) {
				linger = rushLinger
			}
		}
	}
	switch {
	case lacking < 2:
		return 0
	case t.Seal != nil:
		return batchLinger
	case linger == rushLinger:
		return w.load.linger(linger, d.stall)
	}
	return linger
}
