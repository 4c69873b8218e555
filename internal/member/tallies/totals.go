package tallies

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
)

// A pending tally's running total takes from kilobytes to tens of megabytes, and one slow hospital keeps every tally pending.
// So the totals share a pool. One that gives way is made again after the seal, from the reports on the disk, whose row proofs
// are then checked a second time. Those that lack reports at the seal take turns in a room, since a whole queue can be sealed at once.
const totalsBytes, totalsRoomBytes = 192 << 20, 16 << 20

type totals struct {
	pool, shelves *fair.Pool
	room          *fair.Room
	// again is for tallies whose state is gone. A liar can ask for any number of those, so only one at a time is in line for the room.
	again *semaphore.Weighted
	// These are for work on a sum's decoded points: see inTurn.
	narrow, wide *fair.Turns
	// rereading is held while a tally reads its own share to send it again, which a whole queue does each second.
	rereading *sync.Mutex
}

func newTotals(cores int) totals {
	return totals{
		pool: fair.Memory.Pool(totalsBytes), room: fair.Memory.Room(totalsRoomBytes), again: semaphore.NewWeighted(1),
		narrow: fair.NewTurns(cores), wide: fair.NewTurns(1), shelves: fair.Memory.Pool(shelvesBytes), rereading: new(sync.Mutex),
	}
}

// narrowPoints is the most points in the t shares of a narrow tally. Checking them takes a few megabytes.
const narrowPoints = 8192

// inTurn runs work that makes or checks shares. That takes many times the memory of a tally at rest, and a whole queue can be sealed at once.
// The work must wait for no peer. Then a tally that cannot be decrypted keeps no turn, and members may take their tallies in any order.
func (ts totals) inTurn(ctx context.Context, d *tallyState, work func() error) error {
	turns := ts.narrow
	if d.counts*d.key.Threshold() > narrowPoints {
		turns = ts.wide
	}
	return turns.Do(ctx, d.owner, work)
}

// totalMemory is what pays for one tally's running total. It is under the tally state's lock.
type totalMemory struct {
	pool  *fair.Pool  // nil for a state that lasts only as long as one sum
	claim *fair.Claim // or nil
	bytes int         // of that

	gaveWay bool // and has not been made again
	inRoom  bool // which pays for it, so that it does not give way
}

// complete runs work that adds the rest of a cohort to a total. The pool then takes the total over, if it can.
func (ts totals) complete(ctx context.Context, d *tallyState, cohort int, work func() error) error {
	return ts.room.Do(ctx, d.totalBytes(cohort, true), func() error {
		defer fair.Memory.Hold(max(d.totalBytes(cohort, true)-totalsRoomBytes, 0))()
		d.mu.Lock()
		d.memory.inRoom = true
		d.memory.release()
		d.mu.Unlock()

		err := work()

		d.mu.Lock()
		defer d.mu.Unlock()
		d.memory.inRoom, d.memory.gaveWay = false, false
		d.chargeTotal()
		return err
	})
}

func (m *totalMemory) release() {
	if m.claim != nil {
		m.claim.Release()
	}
	m.claim, m.bytes = nil, 0
}

// totalBytes is for so many reports. Their sum has a copy of the total, and shares the noise.
func (d *tallyState) totalBytes(reports int, summed bool) int {
	bytes := tally.AccumulatorBytes(d.counts, reports, d.width != 0) + reports*noteBytes
	if summed {
		bytes += tally.AccumulatorBytes(d.counts, 0, d.width != 0)
	}
	return bytes
}

// chargeTotal brings the claim up to the total's size, or else drops the total. The caller holds the lock.
func (d *tallyState) chargeTotal() {
	m := &d.memory
	if m.pool == nil || m.inRoom {
		return
	}
	if m.claim == nil && d.life.Err() == nil { // nothing would release a later one
		m.claim = m.pool.Claim(d.owner, 0, func() { go d.giveUpTotal() })
	}
	bytes := d.totalBytes(len(d.accumulated), d.sum != nil)
	if m.claim == nil || !m.claim.Grow(bytes-m.bytes) {
		d.dropTotal()
		return
	}
	m.bytes = bytes
}

// giveUpTotal drops the total, unless the room is paying for it.
func (d *tallyState) giveUpTotal() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.memory.inRoom {
		d.dropTotal()
	}
}

// disown drops the total if that holds a report which has proved to be of no use, and may be on no disk.
// The room pays only for totals that hold nothing outside their seal.
func (d *tallyState) disown(seat uint32, hash blobs.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.accumulated[seat] == hash && !d.memory.inRoom {
		d.dropTotal()
	}
}

// dropTotal needs the lock.
func (d *tallyState) dropTotal() {
	d.memory.release()
	d.memory.gaveWay, d.accumulator, d.sum = true, d.key.NewAccumulator(), nil
	d.accumulated = map[uint32]blobs.Hash{}
}
