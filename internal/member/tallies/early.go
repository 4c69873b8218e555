package tallies

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member has a tally's reports a block or two before its seal, and its plaintext as long before its publication.
// A team that is told of each at once checks its receipt in that time. It takes none of this on trust.

// noteStored keeps the hash of each seat's first report that can be read from the disk.
func (d *tallyState) noteStored(arrivals []*arrival) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.firstStored == nil {
		d.firstStored = map[uint32]blobs.Hash{}
	}
	for _, a := range arrivals {
		if _, has := d.firstStored[a.seat()]; !has {
			d.firstStored[a.seat()] = a.hash
		}
	}
	d.stored.Set(len(d.firstStored))
}

// sealOver returns the stored reports of these seats, or nil if there are no seats or one has none.
func (d *tallyState) sealOver(seats []uint32) *wire.Seal {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(seats) == 0 || len(d.firstStored) < len(seats) {
		return nil
	}
	seal := &wire.Seal{Cohort: seats}
	for _, seat := range seats {
		hash, has := d.firstStored[seat]
		if !has {
			return nil
		}
		seal.Reports = append(seal.Reports, hash[:])
	}
	return seal
}

// Expected returns the cohort and the reports that a tally is likely to be sealed over, or nil if this member lacks some.
func (w *Worker) Expected(t *wire.Tally) *wire.Seal {
	d := w.tallyStates.find(t.Number)
	seats, err := replica.Get(w.Replica, func(v *ledger.View) ([]uint32, error) { return v.Asked(t) })
	if d == nil || err != nil {
		return nil
	}
	return d.sealOver(seats)
}

// AwaitExpected returns [Worker.Expected] once there is that, or else the same of the seal. It returns nil for a tally that is dropped.
func (w *Worker) AwaitExpected(ctx context.Context, number uint64) (seal *wire.Seal, err error) {
	err = w.awaitTally(ctx, number, func(t *wire.Tally, d *tallyState) (done bool, changed <-chan struct{}) {
		if t.Seal != nil {
			seal = &wire.Seal{Cohort: t.Seal.Cohort, Reports: t.Seal.Reports}
		} else if d != nil {
			_, changed = d.stored.Get()
			seal = w.Expected(t)
		}
		return seal != nil, changed
	})
	return seal, err
}

// AwaitPlaintext returns this member's decryption of a tally. It returns nil if the tally is published or dropped first.
func (w *Worker) AwaitPlaintext(ctx context.Context, number uint64) (*wire.Decryption, error) {
	var from *shelf
	err := w.awaitTally(ctx, number, func(t *wire.Tally, d *tallyState) (done bool, changed <-chan struct{}) {
		if d != nil && ledger.IsFixedAtSeal(t) {
			done, changed = d.decrypted.Get()
		}
		if done {
			from = d.shelf
		}
		return done, changed
	})
	if from == nil {
		return nil, err
	}
	encoded, err := from.get(shelfKey{kind: plaintext})
	if err != nil {
		return nil, err
	}
	return wire.Decode[wire.Decryption](encoded)
}

// awaitTally calls look after each block, and when the channel that it gave is closed, until it is done or the tally has ended.
// The state is nil for one that has.
func (w *Worker) awaitTally(ctx context.Context, number uint64, look func(*wire.Tally, *tallyState) (done bool, changed <-chan struct{})) error {
	for {
		advanced := w.Replica.Advanced()
		var t *wire.Tally
		err := w.Replica.ReadCached(func(v *ledger.View) (err error) {
			t, err = v.Tally(number)
			return err
		})
		if err != nil {
			return err
		}
		if t.Result != nil || t.Dropped != nil {
			look(t, nil)
			return nil
		}
		done, changed := look(t, w.unpublished(number))
		if done {
			return nil
		}
		select {
		case <-advanced:
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
