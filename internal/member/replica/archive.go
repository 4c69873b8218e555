package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const pageBytes = 4 << 20

// ErrGap means that a restored replica does not have its early blocks back yet.
var ErrGap = errors.New("this member is still fetching the ledger's early blocks; ask another")

// Blocks returns some of the archived blocks in a range, from its start.
func (r *Replica) Blocks(from, to uint64) ([][]byte, error) {
	gaps, err := gapsIn(r.DB)
	if err != nil {
		return nil, err
	}
	for _, gap := range gaps {
		switch {
		case from > gap.Last.Height:
		case from > gap.Before.Height:
			return nil, ErrGap
		default:
			to = min(to, gap.Before.Height)
		}
	}
	return page(r.DB, from, to)
}

// LastBlocks returns a page of blocks from the end of a range. Unless that is all of it, it also returns the hash chain before them.
func (r *Replica) LastBlocks(from, to uint64) (blocks [][]byte, before []byte, err error) {
	from = max(from, 1)
	to = min(to, r.Head().Height)
	for size := 0; to >= from && size < wire.FullBlocksBytes; to-- {
		var block []byte
		err := r.DB.Blocks(to, to, func(_ uint64, found []byte) bool {
			block = found
			return false
		})
		if block == nil || err != nil {
			return nil, nil, cmp.Or(err, ErrGap)
		}
		blocks, size = append(blocks, block), size+len(block)
	}
	slices.Reverse(blocks)
	if to >= from {
		before, err = r.historyAt(to)
	}
	return blocks, before, err
}

// page returns blocks from the start of a range that a database should hold.
func page(db *statedb.DB, from, to uint64) (blocks [][]byte, err error) {
	size, next, missing := 0, max(from, 1), false
	err = db.Blocks(from, to, func(height uint64, block []byte) bool {
		missing = height != next
		blocks, size, next = append(blocks, block), size+len(block), height+1
		return !missing && size < pageBytes
	})
	if missing {
		return nil, db.MarkDamaged(fmt.Errorf("it has lost blocks before height %d", next-1))
	}
	return blocks, err
}

// Inherit copies every block that it lacks from a database that a restored one has replaced.
// This member may have been the last to hold them.
func (r *Replica) Inherit(ctx context.Context, earlier *statedb.DB) error {
	held, noHead := heldIn(earlier)
	its, noGeneration := GenerationIn(earlier)
	err := errors.Join(noHead, noGeneration)
	for _, s := range held {
		if len(its) < len(r.generation) { // any later blocks of its own were given up
			s = s.within(span{Last: markOf(r.generation[len(its)].Plan.Base)})
		}
		err = errors.Join(err, r.fill(s, func(from, to uint64) ([][]byte, error) {
			blocks, err := page(earlier, from, to)
			return blocks, errors.Join(err, ctx.Err())
		}))
	}
	return err
}

// Backfill fetches the blocks from before a restored state, if any are missing. Without it the public
// record would be lost once every member had been restored. After an error, try again with another source.
func (r *Replica) Backfill(fetch func(from, to uint64) ([][]byte, error)) error {
	return r.fill(span{Last: mark{Height: math.MaxUint64}}, fetch)
}

// fill closes the gaps within a span. One that fails holds up no other. It is for one goroutine.
func (r *Replica) fill(offered span, fetch func(from, to uint64) ([][]byte, error)) error {
	gaps, failure := gapsIn(r.DB)
	left := gaps
	for _, gap := range gaps {
		part := gap.within(offered)
		if part.empty() {
			continue
		}
		err := r.archive(part, fetch)
		if err == nil {
			left = without(left, part)
			err = setGaps(r.DB, left...)
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

// archive fetches the blocks of a span twice. The first pass only hashes them, since false blocks show
// only when the chain ends on the wrong hash, and a liar could have filled the disk by then. The second
// pass stores each page whose hash matches the first pass.
func (r *Replica) archive(s span, fetch func(from, to uint64) ([][]byte, error)) error {
	histories := map[uint64][]byte{} // after each page, by its first height
	err := eachPage(s, fetch, func(from uint64, _ [][]byte, history []byte) error {
		histories[from] = history
		return nil
	})
	if err != nil {
		return err
	}
	before := s.Before.History
	return eachPage(s, fetch, func(from uint64, blocks [][]byte, history []byte) error {
		if !bytes.Equal(history, histories[from]) {
			return errFalseBlocks
		}
		if err := r.DB.PutAllUnsynced(historiesOf(from, before, blocks)); err != nil {
			return err
		}
		before = history
		return r.DB.Archive(from, blocks)
	})
}

var errFalseBlocks = errors.New("a member sent blocks that are not the ledger's")

// eachPage visits the blocks of a span, and returns nil if they lead from its one mark to the other.
func eachPage(s span, fetch func(from, to uint64) ([][]byte, error), visit func(from uint64, blocks [][]byte, history []byte) error) error {
	history := s.Before.History
	for from := s.Before.Height + 1; from <= s.Last.Height; {
		blocks, err := fetch(from, s.Last.Height)
		if err != nil {
			return err
		}
		if len(blocks) == 0 || uint64(len(blocks)) > s.Last.Height-from+1 {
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
	if !bytes.Equal(history, s.Last.History) {
		return errFalseBlocks
	}
	return nil
}
