package consensus

import (
	"path/filepath"
	"sync"
	"sync/atomic"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"

	"github.com/tallyboard/tallyboard/internal/durable"
)

// stores owns CometBFT's databases, so that this package can read them too, and close them last.
type stores struct {
	dir string
	mu  sync.Mutex
	dbs map[string]*lingering
}

func newStores(dir string) *stores {
	return &stores{dir: filepath.Join(dir, "data"), dbs: map[string]*lingering{}}
}

// StoredHeight returns the height of the last block in a node's folder. The node must not be running.
func StoredHeight(dir string) (uint64, error) {
	stores := newStores(dir)
	defer stores.close()
	blocks, err := stores.blocks()
	if err != nil {
		return 0, err
	}
	return uint64(blocks.Height()), nil
}

func (s *stores) open(name string) (dbm.DB, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dbs[name] == nil {
		// LevelDB syncs what is in its folder, and not the folder's own entry.
		if err := durable.MkdirAll(filepath.Join(s.dir, name+".db"), 0o700); err != nil {
			return nil, err
		}
		db, err := dbm.NewGoLevelDB(name, s.dir)
		if err != nil {
			return nil, err
		}
		s.dbs[name] = &lingering{DB: db}
	}
	return s.dbs[name], nil
}

func (s *stores) states() (state.Store, error) {
	db, err := s.open("state")
	return state.NewStore(db, state.StoreOptions{DiscardABCIResponses: true}), err
}

func (s *stores) blocks() (*store.BlockStore, error) {
	db, err := s.open("blockstore")
	if err != nil {
		return nil, err
	}
	return store.NewBlockStore(db), nil
}

func (s *stores) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, db := range s.dbs {
		db.closed.Store(true)
		_ = db.DB.Close() // whatever matters was synced when it was written
	}
}

// lingering is a database that reads as empty once it is closed. CometBFT's gossip goroutines
// outlive its Stop by seconds, and panic on an error.
type lingering struct {
	dbm.DB
	closed atomic.Bool
}

func (db *lingering) Get(key []byte) ([]byte, error) {
	value, err := db.DB.Get(key)
	if db.closed.Load() {
		return nil, nil
	}
	return value, err
}

func (db *lingering) SetSync(key, value []byte) error { return stopIfFull(db.DB.SetSync(key, value)) }

func (db *lingering) NewBatch() dbm.Batch { return batch{db.DB.NewBatch()} }

type batch struct{ dbm.Batch }

func (b batch) WriteSync() error { return stopIfFull(b.Batch.WriteSync()) }

func (db *lingering) Close() error { return nil }
