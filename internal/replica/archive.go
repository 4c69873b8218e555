package replica

import (
	"bytes"
	"context"
	"errors"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/statedb"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// gapNote holds the checkpoint that this replica was restored at, for as long as it lacks the blocks up to it.
const gapNote = "gap"

// inheritedNote holds the checkpoint up to which it has them all the same, from before it was restored.
const inheritedNote = "inherited"

const pageBytes = 4 << 20

// ErrGap means that a restored replica does not have its early blocks back yet.
var ErrGap = errors.New("this member is still fetching the ledger's early blocks; ask another")

// Blocks returns some of the archived blocks in a range, from its start.
func (r *Replica) Blocks(from, to uint64) ([][]byte, error) {
	before, gap, err := gapIn(r.DB)
	if err != nil {
		return nil, err
	}
	if gap != nil && from <= gap.Height {
		if from > before.Height {
			return nil, ErrGap
		}
		to = min(to, before.Height)
	}
	return page(r.DB, from, to)
}

func page(db *statedb.DB, from, to uint64) (blocks [][]byte, err error) {
	size := 0
	err = db.Blocks(from, to, func(_ uint64, block []byte) bool {
		blocks, size = append(blocks, block), size+len(block)
		return size < pageBytes
	})
	return blocks, err
}

// gapIn returns the checkpoints between which a database lacks blocks. last is nil if it lacks none.
func gapIn(db *statedb.DB) (before, last *wire.Checkpoint, err error) {
	note, err := db.Note(gapNote)
	if note == nil {
		return nil, nil, err
	}
	if last, err = wire.Decode[wire.Checkpoint](note); err != nil {
		return nil, nil, err
	}
	if note, err = db.Note(inheritedNote); note == nil {
		return new(wire.Checkpoint), last, err
	}
	before, err = wire.Decode[wire.Checkpoint](note)
	return before, last, err
}

// Inherit copies the early blocks from the database that a restored one has replaced.
// This member may have been the last to hold them.
func (r *Replica) Inherit(ctx context.Context, earlier *statedb.DB) error {
	until, gap, err := gapIn(earlier)
	if err == nil && gap == nil {
		var head []byte
		if _, head, err = earlier.Head(); err == nil {
			until, err = wire.Decode[wire.Checkpoint](head)
		}
	}
	if err != nil || until.Height == 0 {
		return err
	}
	read := func(from, to uint64) ([][]byte, error) {
		blocks, err := page(earlier, from, to)
		return blocks, errors.Join(err, ctx.Err())
	}
	if err := r.archive(new(wire.Checkpoint), until, read); err != nil {
		return err
	}
	return r.DB.SetNote(inheritedNote, wire.Encode(until))
}

// Backfill fetches the blocks from before a restored state, if any are missing. Without it the public
// record would be lost once every member had been restored. After an error, try again with another source.
func (r *Replica) Backfill(fetch func(from, to uint64) ([][]byte, error)) error {
	before, gap, err := gapIn(r.DB)
	if gap == nil || err != nil {
		return err
	}
	if err := r.archive(before, gap, fetch); err != nil {
		return err
	}
	return r.DB.SetNote(gapNote, nil)
}

// archive stores the blocks between two checkpoints. Only the last block shows whether the hash chain is the
// ledger's, and until then a liar could fill the disk. So it reads them twice, and stores nothing the first time.
func (r *Replica) archive(before, last *wire.Checkpoint, fetch func(from, to uint64) ([][]byte, error)) error {
	histories := map[uint64][]byte{} // after each page, by its first height
	err := eachPage(before, last, fetch, func(from uint64, _ [][]byte, history []byte) error {
		histories[from] = history
		return nil
	})
	if err != nil {
		return err
	}
	return eachPage(before, last, fetch, func(from uint64, blocks [][]byte, history []byte) error {
		if !bytes.Equal(history, histories[from]) {
			return errFalseBlocks
		}
		return r.DB.Archive(from, blocks)
	})
}

var errFalseBlocks = errors.New("a member sent blocks that are not the ledger's")

// eachPage visits the blocks between two checkpoints, and returns nil if they lead from one to the other.
func eachPage(before, to *wire.Checkpoint, fetch func(from, to uint64) ([][]byte, error), visit func(from uint64, blocks [][]byte, history []byte) error) error {
	history := before.History
	for from := before.Height + 1; from <= to.Height; {
		blocks, err := fetch(from, to.Height)
		if err != nil {
			return err
		}
		if len(blocks) == 0 || uint64(len(blocks)) > to.Height-from+1 {
			return errors.New("a member sent the wrong number of blocks")
		}
		for _, block := range blocks {
			history = ledger.NextHistory(history, block)
		}
		if err := visit(from, blocks, history); err != nil {
			return err
		}
		from += uint64(len(blocks))
	}
	if !bytes.Equal(history, to.History) {
		return errFalseBlocks
	}
	return nil
}
