package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// scrubSlice is how long a scrub works before it rests for as long.
const scrubSlice = 20 * time.Millisecond

// Scrub reads the whole database, and returns an error that names the cure if it is damaged.
// Call it only once [Replica.Backfill] has succeeded.
//
// Checksums are not enough. If the first piece of a table fails its checksum during a compaction, Pebble 1.1
// leaves that piece out and reports nothing. So the blocks and the state are also hashed, and must match the checkpoint.
func (r *Replica) Scrub(ctx context.Context) error {
	if err := r.DB.Scrub(ctx); err != nil {
		return err
	}
	began := time.Now()
	rest := func() error {
		if worked := time.Since(began); worked >= scrubSlice {
			wait.For(ctx, worked)
			began = time.Now()
		}
		return ctx.Err()
	}
	err := r.checkBlocks(rest)
	if err == nil {
		err = r.checkState(rest)
	}
	switch {
	case errors.Is(err, errFalseBlocks):
		return r.DB.MarkDamaged(errors.New("its blocks do not lead to its checkpoint"))
	case errors.Is(err, merkletree.ErrDamaged):
		return r.DB.MarkDamaged(err)
	}
	return err
}

// Check is [Replica.Scrub] for a copy that nobody else is using, so it does not rest. If blocks are yet to be fetched, it checks only the state.
func (r *Replica) Check(ctx context.Context) (allBlocks bool, _ error) {
	gaps, err := gapsIn(r.DB)
	if err == nil && len(gaps) == 0 {
		err = r.checkBlocks(ctx.Err)
	}
	if errors.Is(err, errFalseBlocks) {
		err = errors.New("its blocks do not lead to its checkpoint")
	}
	return len(gaps) == 0, errors.Join(err, r.checkState(ctx.Err))
}

func (r *Replica) checkBlocks(rest func() error) error {
	read := func(from, to uint64) ([][]byte, error) {
		blocks, err := page(r.DB, from, to)
		if err == nil && len(blocks) == 0 {
			err = errFalseBlocks
		}
		return blocks, err
	}
	return eachPage(span{Last: markOf(r.Head())}, read, func(uint64, [][]byte, []byte) error { return rest() })
}

func (r *Replica) checkState(rest func() error) error {
	snapshot, err := r.DB.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.Release()
	_, head, err := snapshot.Head()
	if err != nil {
		return err
	}
	at, err := wire.Decode[wire.Checkpoint](head)
	if err != nil {
		return err
	}
	var readErr error
	values := func(yield func(key, value []byte) bool) { readErr = snapshot.Entries(nil, yield) }
	err = snapshot.InOrder(func(store merkle.Reader) error {
		return merkletree.New(store).Check(merkle.Hash(at.Root), values, rest)
	})
	return cmp.Or(readErr, err) // a read that failed part of the way is no sign of damage
}
