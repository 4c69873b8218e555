package tallies

import (
	"bytes"
	"maps"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member keeps notes on each report that it holds, and a final or a long queue can have millions of those. So they are charged
// with their tally's running total. Once that has given way, a report that the ledger has counted needs none: the sum will read it from the disk.

// noteBytes is about what the notes on one report take, with its entries in the total.
const noteBytes = 512

// stateBytes is about what a tally takes beside its total and its shelf: its state, its decrypter and its seal. The pools give way to that.
func stateBytes(seats int) int { return 12<<10 + 64*seats }

// HeldBytes returns about the most that the ledger's hospitals, pending tallies and widest sum take of a member's capacity without giving way.
func HeldBytes(v *ledger.View) (_ int, err error) {
	const hospitalBytes = 384 << 10 // what each is spared for its link and its stream
	defer state.Catch(&err)
	directory, agenda := state.Directories.Edit(v, state.Only), state.Agendas.Edit(v, state.Only)
	var mostSeats, sum int
	for _, name := range directory.Challenges {
		if challenge := state.Challenges.Must(v, name); !challenge.Closed || len(agenda.Collecting)+len(agenda.Decrypting) > 0 {
			seats := len(state.Panels.Must(v, form.TestPanel(name)).Seats)
			mostSeats, sum = max(mostSeats, seats), max(sum, tally.AccumulatorBytes(form.Layout(challenge.Spec).Published(), seats, challenge.Spec.Noise != nil))
		}
	}
	return len(directory.Hospitals)*hospitalBytes + (len(agenda.Collecting)+len(agenda.Decrypting))*stateBytes(mostSeats) + sum, nil
}

// forgetCounted drops the notes that a tally without a total can do without, and returns their seats. The caller holds the lock.
func (d *tallyState) forgetCounted(progress *wire.Progress) (seats []uint32) {
	if !d.memory.gaveWay || d.seal != nil {
		return nil
	}
	for hash, held := range d.reports {
		if int(held.seat) < len(d.panel) && d.seats[held.seat] == 1 && wait.Closed(held.done) && bytes.Equal(ledger.Counted(progress, held.seat).GetHash(), hash[:]) {
			delete(d.reports, hash)
			delete(d.seats, held.seat)
			delete(d.grouped, held.seat)
			d.forgotten[held.seat], seats = true, append(seats, held.seat)
		}
	}
	if len(seats) > 0 {
		d.reports, d.seats, d.grouped = shrunk(d.reports), shrunk(d.seats), shrunk(d.grouped)
		d.stored.Set(nil) // a team that waits gets the rest after the seal
	}
	return seats
}

// shrunk returns a copy, since a map never gives memory back.
func shrunk[K comparable, V any](m map[K]V) map[K]V { return maps.Collect(maps.All(m)) }

// isForgotten reports whether a seat's counted report is on the disk, with no notes. The caller holds the lock.
func (d *tallyState) isForgotten(seat uint32) bool {
	return int(seat) < len(d.forgotten) && d.forgotten[seat]
}

// lacks reports whether a seat has no report here, stored or being checked. The caller holds the lock.
func (d *tallyState) lacks(seat uint32) bool {
	return d.seats[seat] == 0 && !d.grouped[seat] && !d.isForgotten(seat)
}

// forget drops the commitments of some seats whose reports have counted.
func (c *commitments) forget(number uint64, seats []uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, seat := range seats {
		delete(c.firsts, seatInTally{number, seat})
	}
}
