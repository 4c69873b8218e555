package consensus

import (
	"bytes"
	"errors"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"

	"github.com/tallyboard/tallyboard/internal/member/statedb"
)

// CometBFT's blocks and state are kept in the member's one database, and none of their writes is synced.
// CometBFT syncs each so that it reaches the disk before the next, in another file. Here all go through
// one log, of which a crash keeps the beginning. So a restart finds what it would if CometBFT had synced
// each write and stopped a little earlier. What must not be forgotten is synced before anyone is told
// of it: a signature by [voteLog], and a block by the [Machine].

// openStore is how CometBFT asks for a database.
func (n *Node) openStore(c *config.DBContext) (dbm.DB, error) {
	if c.ID == "evidence" { // of double votes, which the member puts on the ledger itself
		return dbm.NewMemDB(), nil
	}
	return shelf{n.db, c.ID}, nil
}

func statesIn(db *statedb.DB) state.Store {
	return state.NewStore(shelf{db, "state"}, state.StoreOptions{DiscardABCIResponses: true})
}

func blocksIn(db *statedb.DB) *store.BlockStore { return store.NewBlockStore(shelf{db, "blockstore"}) }

// StoredBlocks returns the heights of the first and last block that consensus has in a database.
func StoredBlocks(db *statedb.DB) (first, last uint64) {
	blocks := blocksIn(db)
	return uint64(blocks.Base()), uint64(blocks.Height())
}

// shelf presents one part of the member's database to CometBFT as a database of its own.
type shelf struct {
	db   *statedb.DB
	name string
}

func (s shelf) note(key []byte) string { return "consensus/" + s.name + "/" + string(key) }

// Get finds nothing in a closed database. CometBFT's gossip outlives its Stop by seconds, and panics on an error.
func (s shelf) Get(key []byte) ([]byte, error) {
	value, err := s.db.Note(s.note(key))
	if errors.Is(err, statedb.ErrClosed) {
		return nil, nil
	}
	return value, err
}

func (s shelf) Has(key []byte) (bool, error) {
	value, err := s.Get(key)
	return value != nil, err
}

func (s shelf) Set(key, value []byte) error     { return s.db.Jot(statedb.Notes{s.note(key): value}) }
func (s shelf) SetSync(key, value []byte) error { return s.Set(key, value) }
func (s shelf) Delete(key []byte) error         { return s.Set(key, nil) }
func (s shelf) DeleteSync(key []byte) error     { return s.Delete(key) }
func (s shelf) NewBatch() dbm.Batch             { return batch{s, statedb.Notes{}} }

// The database is the member's to close and compact, and neither store needs the rest.
func (shelf) Close() error                                      { return nil }
func (shelf) Compact(_, _ []byte) error                         { return nil }
func (shelf) Stats() map[string]string                          { return nil }
func (shelf) Print() error                                      { return errors.ErrUnsupported }
func (shelf) Iterator(_, _ []byte) (dbm.Iterator, error)        { return nil, errors.ErrUnsupported }
func (shelf) ReverseIterator(_, _ []byte) (dbm.Iterator, error) { return nil, errors.ErrUnsupported }

type batch struct {
	shelf shelf
	notes statedb.Notes
}

func (b batch) Set(key, value []byte) error {
	b.notes[b.shelf.note(key)] = bytes.Clone(value)
	return nil
}

func (b batch) Delete(key []byte) error { return b.Set(key, nil) }
func (b batch) Write() error            { return b.shelf.db.Jot(b.notes) }
func (b batch) WriteSync() error        { return b.Write() }
func (batch) Close() error              { return nil }
