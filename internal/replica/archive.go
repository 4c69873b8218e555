package replica

import (
	"bytes"
	"errors"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// gapNote holds the checkpoint that this replica was restored at, for as long as it lacks the blocks up to it.
const gapNote = "gap"

const pageBytes = 4 << 20

// ErrGap means that a restored replica does not have its early blocks back yet.
var ErrGap = errors.New("this member is still fetching the ledger's early blocks; ask another")

// Blocks returns some of the archived blocks in a range, from its start.
func (r *Replica) Blocks(from, to uint64) (blocks [][]byte, err error) {
	gap, err := r.gap()
	if err != nil {
		return nil, err
	}
	if gap != nil && from <= gap.Height {
		return nil, ErrGap
	}
	size := 0
	err = r.DB.Blocks(from, to, func(_ uint64, block []byte) bool {
		blocks, size = append(blocks, block), size+len(block)
		return size < pageBytes
	})
	return blocks, err
}

func (r *Replica) gap() (*wire.Checkpoint, error) {
	note, err := r.DB.Note(gapNote)
	if note == nil {
		return nil, err
	}
	return wire.Decode[wire.Checkpoint](note)
}

// Backfill fetches the blocks from before a restored state, if any are missing. Without it the public
// record would be lost once every member had been restored. After an error, try again with another source.
//
// Only the last block shows whether the hash chain is the ledger's, and until then a liar could fill
// the disk. So it reads them twice, and stores nothing the first time.
func (r *Replica) Backfill(fetch func(from, to uint64) ([][]byte, error)) error {
	gap, err := r.gap()
	if gap == nil {
		return err
	}
	histories := map[uint64][]byte{} // after each page, by its first height
	err = eachPage(gap, fetch, func(from uint64, _ [][]byte, history []byte) error {
		histories[from] = history
		return nil
	})
	if err != nil {
		return err
	}
	err = eachPage(gap, fetch, func(from uint64, blocks [][]byte, history []byte) error {
		if !bytes.Equal(history, histories[from]) {
			return errFalseBlocks
		}
		return r.DB.Archive(from, blocks)
	})
	if err != nil {
		return err
	}
	return r.DB.SetNote(gapNote, nil)
}

var errFalseBlocks = errors.New("a member sent blocks that are not the ledger's")

// eachPage visits the blocks up to a checkpoint, and returns nil if they lead to it.
func eachPage(to *wire.Checkpoint, fetch func(from, to uint64) ([][]byte, error), visit func(from uint64, blocks [][]byte, history []byte) error) error {
	var history []byte
	for from := uint64(1); from <= to.Height; {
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
