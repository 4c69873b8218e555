// Package statedb is a member's database: the store of the ledger's state tree,
// the archive of blocks, and the member's own values, which include all that consensus keeps.
//
// Every write is atomic, and all go through one log. A restart finds the database as it
// was after some write, no earlier than the last that was synced. [DB.Commit] and [DB.PutAllUnsynced]
// do not sync. The next write that does sync makes them durable too, so many writes share one wait for the disk.
//
// If damage has taken synced writes, [DB.LostWrites] says so.
//
// Queries read from a [Snapshot], so that all their reads see one height.
//
// If the disk fails or fills up, the process says so and exits. Pebble cannot go
// on after a failed write, and a restart recovers as it does from any crash.
package statedb

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble"
	"github.com/cockroachdb/pebble/vfs"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
)

// The first byte of a key names its area.
const (
	blockArea = "b" // then the height, big-endian
	headKey   = "h" // holds the height, big-endian, then the head
	localArea = "n" // then the value's name
	stateArea = "s" // then a key of the tree's store
)

var steps = monitor.NewSteps("member")

// ErrClosed means that the database was closed, or the snapshot released.
var ErrClosed = errors.New("the state database is closed")

// DB is safe for concurrent use, but only one goroutine may commit. Its reading
// methods see the latest commit.
type DB struct {
	view
	pebble *pebble.DB
	files  *notingFS
	closed atomic.Bool
	freed  chan struct{}
}

// Open opens the database in dir, making it if need be.
func Open(dir string) (*DB, error) { return OpenCopy(dir, dir) }

// OpenCopy is [Open] for a copy of the database in another folder, which the cure for any damage then names.
func OpenCopy(dir, of string) (*DB, error) {
	if err := create(dir); err != nil {
		return nil, fmt.Errorf("making the state database in %s: %w", dir, err)
	}
	// Without its marker, which a copy of a running member may lack, Pebble would take the folder for a new database, and panic on the old log.
	files, _ := os.ReadDir(dir) // opening it reports any trouble
	return open(vfs.Default, dir, of, len(files) > 0)
}

// OpenOn is [Open] on another file system, such as one that can lose power.
func OpenOn(fs vfs.FS, dir string) (*DB, error) { return open(fs, dir, dir, false) }

func open(fs vfs.FS, dir, copyOf string, mustExist bool) (*DB, error) {
	damage := &damage{dir: copyOf, found: make(chan struct{})}
	files := &notingFS{FS: fs, dir: dir}
	opts := options(files, damage)
	opts.EventListener.FlushEnd = func(pebble.FlushInfo) { files.flushed.Store(true) }
	defer opts.Cache.Unref()
	opts.ErrorIfNotExists = mustExist
	p, err := openNoted(files, opts)
	if err != nil {
		files.close()
		return nil, fmt.Errorf("opening the state database in %s: %w", dir, damage.recordAtOpen(err))
	}
	freed := make(chan struct{})
	free := func() error {
		defer close(freed)
		needed := p.Metrics().WAL.Files
		if err := p.Close(); err != nil { // which syncs the newest log
			return errors.Join(err, files.close())
		}
		return errors.Join(files.forget(flushedOf(files.logs(), needed)...), files.close())
	}
	return &DB{view: view{p, damage, newReferences(free)}, pebble: p, files: files, freed: freed}, nil
}

// Commit applies the writes from [merkletree.Tree.Update], replaces the head, and
// archives block unless it is nil. The height may stay the same, as it does while
// a state is restored piece by piece, but may not fall.
func (db *DB) Commit(height uint64, head, block []byte, storeWrites []merkle.Write) error {
	if last, _, err := db.Head(); err != nil {
		return err
	} else if height < last {
		return fmt.Errorf("cannot commit height %d after height %d", height, last)
	}
	return db.write(pebble.NoSync, func(batch *pebble.Batch) error {
		for _, w := range storeWrites {
			if err := set(batch, stateKey(w.Key), w.Value); err != nil {
				return err
			}
		}
		if block != nil {
			if err := set(batch, blockKey(height), block); err != nil {
				return err
			}
		}
		return set(batch, []byte(headKey), append(binary.BigEndian.AppendUint64(nil, height), head...))
	})
}

// Archive stores blocks from before a restored state, the first of them at this height, and syncs.
func (db *DB) Archive(first uint64, blocks [][]byte) error {
	return db.write(pebble.Sync, func(batch *pebble.Batch) error {
		for i, block := range blocks {
			if err := set(batch, blockKey(first+uint64(i)), block); err != nil {
				return err
			}
		}
		return nil
	})
}

// Values are the member's own, by name, and no part of the ledger's state. A nil value deletes one.
type Values map[string][]byte

// PutAll stores values, and syncs.
func (db *DB) PutAll(values Values) error { return db.write(pebble.Sync, values.fill) }

// PutAllUnsynced stores values, and does not sync.
func (db *DB) PutAllUnsynced(values Values) error { return db.write(pebble.NoSync, values.fill) }

// Put is [DB.PutAll] for one.
func (db *DB) Put(name string, value []byte) error { return db.PutAll(Values{name: value}) }

// ClearAndPut is [DB.PutAll] after deleting every value whose name has a prefix, which must end in a slash. It is all one write.
func (db *DB) ClearAndPut(prefix string, values Values) error {
	return db.write(pebble.Sync, func(batch *pebble.Batch) error {
		start, end := []byte(localArea+prefix), []byte(localArea+prefix)
		end[len(end)-1]++
		if err := batch.DeleteRange(start, end, nil); err != nil {
			return err
		}
		return values.fill(batch)
	})
}

func (values Values) fill(batch *pebble.Batch) error {
	for name, value := range values {
		if err := set(batch, []byte(localArea+name), value); err != nil {
			return err
		}
	}
	return nil
}

// Value returns a value, or nil if there is none.
func (db *DB) Value(name string) ([]byte, error) { return db.get([]byte(localArea + name)) }

// CopyTo leaves the database, as it is now, in a new folder. On the same disk that is quick, since the two share the files that never change.
func (db *DB) CopyTo(dir string) error {
	if !db.refs.retain() {
		return ErrClosed
	}
	defer db.refs.release()
	// All goes into tables first, since damage to a log would only make the copy end early.
	if err := db.pebble.Flush(); err != nil {
		return err
	}
	uncopied := db.pebble.Checkpoint(dir, pebble.WithFlushedWAL())
	if err := cmp.Or(db.mendLogs(), uncopied); err != nil {
		return err
	}
	copied := &notingFS{FS: db.files.FS, dir: dir, note: note{Files: map[string]extent{}}}
	return errors.Join(copied.begin(false), copied.close())
}

// Close gives the database up. Its files are synced and closed once the last
// snapshot is released and the last call has returned.
func (db *DB) Close() error {
	if db.closed.Swap(true) {
		return ErrClosed
	}
	return db.refs.release()
}

// Wait returns once the files of a closed database are closed, so that its folder can be opened again.
func (db *DB) Wait() { <-db.freed }

func (db *DB) write(opts *pebble.WriteOptions, fill func(*pebble.Batch) error) error {
	if !db.refs.retain() {
		return ErrClosed
	}
	defer db.refs.release()
	batch := db.pebble.NewBatch()
	defer batch.Close()
	if err := fill(batch); err != nil {
		return err
	}
	if opts.Sync {
		defer db.dropFlushedLogs()
		defer steps.Time("sync_ledger")()
	}
	return batch.Commit(opts)
}

func set(batch *pebble.Batch, key, value []byte) error {
	if value == nil {
		return batch.Delete(key, nil)
	}
	return batch.Set(key, value, nil)
}

func stateKey(key []byte) []byte    { return append([]byte(stateArea), key...) }
func blockKey(height uint64) []byte { return binary.BigEndian.AppendUint64([]byte(blockArea), height) }

// copyOf never returns nil, which would mean "absent".
func copyOf(value []byte) []byte { return append([]byte{}, value...) }
