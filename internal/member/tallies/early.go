package tallies

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member has a tally's reports a block or two before its seal, and its plaintext as long before its publication.
// A team that is told of each at once checks its receipt in that time. It takes none of this on trust.

// noteStored keeps the seat and the hash of each seat's first report that can be read from the disk, in the order of their vouches.
func (d *tallyState) noteStored(arrivals []*arrival) {
	d.mu.Lock()
	defer d.mu.Unlock()
	before, _ := d.stored.Get()
	stored := &wire.Seal{Cohort: before.GetCohort(), Reports: before.GetReports()} // readers look only at what was there
	for _, a := range arrivals {
		if !slices.Contains(stored.Cohort, a.seat()) {
			stored.Cohort, stored.Reports = append(stored.Cohort, a.seat()), append(stored.Reports, slices.Clone(a.hash[:]))
		}
	}
	d.stored.Set(stored)
}

// AwaitVouched returns a tally's id, and the reports that this member has stored after the first so many. It returns none once
// the tally is sealed. They come in the groups in which it vouches, so this shows no more of who reported when than the ledger does.
func (w *Worker) AwaitVouched(ctx context.Context, number uint64, held uint32) (id []byte, more *wire.Seal, err error) {
	more = new(wire.Seal)
	err = w.awaitTally(ctx, number, func(t *wire.Tally, d *tallyState) (done bool, changed <-chan struct{}) {
		if t.Seal != nil || d == nil {
			return t.Seal != nil, nil
		}
		stored, changed := d.stored.Get()
		if uint64(len(stored.GetCohort())) > uint64(held) {
			id, more.Cohort, more.Reports = t.Id, stored.Cohort[held:], stored.Reports[held:]
		}
		return id != nil, changed
	})
	return id, more, err
}

// AwaitPlaintext returns this member's decryption of a tally. It returns nil if the tally is published or dropped first.
func (w *Worker) AwaitPlaintext(ctx context.Context, number uint64) (*wire.Decryption, error) {
	var from *shelf
	err := w.awaitTally(ctx, number, func(t *wire.Tally, d *tallyState) (done bool, changed <-chan struct{}) {
		if d != nil && state.IsFixedAtSeal(t) {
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

// SharesOf returns the set from which this member made a decryption of the tally with an id. It may not be on the disk yet.
func (w *Worker) SharesOf(id []byte, decryption *wire.Decryption) ([]byte, error) {
	if d := w.tallyStates.find(decryption.Tally); d != nil {
		if set, err := d.shelf.get(shelfKey{kind: shareSet}); err == nil && bytes.Equal(wire.Hash(set), decryption.ShareSet) {
			return set, nil
		}
	}
	return w.Blobs.Held(blobs.Evidence(id, decryption.ShareSet))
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
		if t.Result != nil || t.Dropped != nil || t.ForFinal {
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
