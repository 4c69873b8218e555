package statedb

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble"

	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// scrubBytes is how much a scrub reads before it rests.
const scrubBytes = 4 << 20

// damage remembers the first sign that a database's files are not what was written.
type damage struct {
	dir   string
	once  sync.Once
	err   error // set before found is closed
	found chan struct{}
}

// record returns err. If that is a failed checksum or the like, it is remembered, and comes back with the cure.
func (d *damage) record(err error) error {
	if err == nil || !pebble.IsCorruptionError(err) {
		return err
	}
	return d.set(err)
}

// recordAtOpen is record for an error from opening the database, where a file that is missing or cannot be
// parsed is damage too. An error from the system, such as a lack of permission or of room, has another cure.
func (d *damage) recordAtOpen(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return err
	}
	return d.set(err)
}

// StopIfDamaged ends the process with the cure if err is from a damaged database. It is for a caller that would otherwise panic.
func (db *DB) StopIfDamaged(err error) {
	if err != nil && wait.Closed(db.damage.found) {
		stop(db.damage.err.Error())
	}
}

func (d *damage) set(cause error) error {
	d.once.Do(func() {
		d.err = fmt.Errorf("the ledger's database is damaged (%v); check the disk, stop this member, delete the folder %s and start it again, and it will fetch the ledger from the others; "+
			"if no other member has it, keep that folder, and go back to a backup", cause, filepath.Dir(d.dir))
		close(d.found)
	})
	return d.err
}

// MarkDamaged records damage that the caller has found in what it read, and returns that with the cure.
func (db *DB) MarkDamaged(cause error) error { return db.damage.set(cause) }

// Damaged returns a channel that is closed once any read has found the database damaged.
func (db *DB) Damaged() <-chan struct{} { return db.damage.found }

// Scrub reads the whole database, which checks every checksum, and rests for as long as it works.
// It returns the damage that it or any earlier read has found, with the cure.
func (db *DB) Scrub(ctx context.Context) error {
	if err := db.mendLogs(); err != nil {
		return err
	}
	for from := []byte{}; from != nil && !wait.Closed(db.damage.found); {
		began, size, start := time.Now(), 0, from
		from = nil
		err := db.scan(start, nil, func(key, value []byte) bool {
			if size >= scrubBytes {
				from = copyOf(key)
			}
			size += len(key) + len(value)
			return from == nil
		})
		if err != nil {
			return err
		}
		if from != nil && !wait.For(ctx, time.Since(began)) {
			return ctx.Err()
		}
	}
	if wait.Closed(db.damage.found) {
		return db.damage.err
	}
	return nil
}
