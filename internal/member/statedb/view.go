package statedb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
)

// Snapshot is the database as it was at one moment, whatever is committed later.
// It is safe for concurrent use. Holding one keeps old values on disk.
type Snapshot struct{ view }

// Snapshot returns the database as it is now. The caller must release it.
func (db *DB) Snapshot() (*Snapshot, error) {
	if !db.refs.retain() {
		return nil, ErrClosed
	}
	s := db.pebble.NewSnapshot()
	return &Snapshot{view{s, db.damage, newReferences(func() error { return errors.Join(s.Close(), db.refs.release()) })}}, nil
}

// Retain adds a holder, who must release the snapshot too. It returns false if
// the last holder already has: take a newer snapshot.
func (s *Snapshot) Retain() bool { return s.refs.retain() }

// Release ends one holder's use of the snapshot.
func (s *Snapshot) Release() { s.refs.release() }

// A view has the reading methods that a database and a snapshot share.
type view struct {
	reader pebble.Reader
	damage *damage // the database's
	refs   *references
}

// Get reads the state tree's store. To read the ledger's keys, wrap it in [merkletree.New].
func (v view) Get(key []byte) ([]byte, error) { return v.get(stateKey(key)) }

// Head returns the height and head of the latest commit, or 0 and nil if there is none.
func (v view) Head() (height uint64, head []byte, err error) {
	stored, err := v.get([]byte(headKey))
	if stored == nil {
		return 0, nil, err
	}
	if len(stored) < 8 {
		return 0, nil, v.damage.set(fmt.Errorf("its head is %x", stored))
	}
	return binary.BigEndian.Uint64(stored), stored[8:], nil
}

// Blocks visits the archived blocks with heights from first to last, inclusive and
// in order, until visit returns false. visit may keep what it is given.
func (v view) Blocks(first, last uint64, visit func(height uint64, block []byte) bool) error {
	if first > last {
		return nil
	}
	return v.scan(blockKey(first), append(blockKey(last), 0), func(key, value []byte) bool {
		return visit(binary.BigEndian.Uint64(key[len(blockArea):]), value)
	})
}

// Entries visits the ledger's own keys and values in the order of keys, starting
// with the first that is not below from, until visit returns false. Written to an
// empty tree in any batches, they give the same root. visit may keep them.
func (v view) Entries(from []byte, visit func(key, value []byte) bool) error {
	const prefix = stateArea + merkletree.ValuePrefix
	end := []byte(prefix)
	end[len(end)-1]++
	return v.scan(append([]byte(prefix), from...), end, func(key, value []byte) bool {
		return visit(copyOf(key[len(prefix):]), value)
	})
}

func (v view) get(key []byte) ([]byte, error) {
	if !v.refs.retain() {
		return nil, ErrClosed
	}
	defer v.refs.release()
	value, closer, err := v.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, v.damage.record(err)
	}
	defer closer.Close()
	return copyOf(value), nil
}

// scan lends visit each key from start up to end, and gives it a copy of the value.
func (v view) scan(start, end []byte, visit func(key, value []byte) bool) error {
	if !v.refs.retain() {
		return ErrClosed
	}
	defer v.refs.release()
	it, err := v.reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for more := it.First(); more && visit(it.Key(), copyOf(it.Value())); {
		more = it.Next()
	}
	return v.damage.record(it.Close())
}

// references closes something after its last use. Pebble panics on a use after
// Close, which a request that races with a shutdown must not cause.
type references struct {
	count atomic.Int64
	close func() error
}

func newReferences(close func() error) *references {
	r := &references{close: close}
	r.count.Store(1)
	return r
}

func (r *references) retain() bool {
	for n := r.count.Load(); n > 0; n = r.count.Load() {
		if r.count.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

func (r *references) release() error {
	if r.count.Add(-1) == 0 {
		return r.close()
	}
	return nil
}
