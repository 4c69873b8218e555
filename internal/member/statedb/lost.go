package statedb

import (
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble"
)

// openNoted opens Pebble, and finds out whether synced writes are lost. Opening replaces the files that show it, so the finding is stored first.
func openNoted(files *notingFS, opts *pebble.Options) (*pebble.DB, error) {
	hasNote, err := files.readNote()
	if err != nil {
		return nil, err
	}
	files.inherited = hasNote
	harmed, err := files.harmedLogs()
	if err == nil && hasNote {
		err = files.begin(len(harmed) > 0)
	}
	if err != nil {
		return nil, err
	}
	replaced := slices.Collect(maps.Keys(files.noted().Files))
	p, err := pebble.Open(files.dir, opts)
	if err != nil {
		return nil, err
	}
	if err := finishOpening(p, files, hasNote, replaced); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// finishOpening gives a database its note, and then the key that says so. That goes into a table, where no loss of a log can take it.
func finishOpening(p *pebble.DB, files *notingFS, hasNote bool, replaced []string) error {
	_, value, err := p.Get([]byte(notedKey))
	hadNote := err == nil
	if hadNote {
		defer value.Close()
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	if hasNote {
		err = files.forget(replaced...)
	} else {
		err = files.begin(hadNote)
	}
	if err != nil || hadNote {
		return err
	}
	return errors.Join(p.Set([]byte(notedKey), nil, pebble.NoSync), p.Flush())
}

// LostWrites reports whether the database may be as it was before some write that was synced.
// It does so at every opening, until [DB.AcceptLoss].
func (db *DB) LostWrites() bool { return db.files.noted().Lost }

// AcceptLoss is for a caller that has recorded elsewhere what [DB.LostWrites] means to it.
func (db *DB) AcceptLoss() error { return db.files.change(func(kept *note) { kept.Lost = false }) }

// mendLogs checks the files that no read of an open database touches. All that a log holds is in memory too, so a flush mends one.
func (db *DB) mendLogs() error {
	if !db.refs.retain() {
		return ErrClosed
	}
	defer db.refs.release()
	harmed, err := db.files.harmedLogs()
	if err != nil {
		return db.damage.recordAtOpen(err)
	}
	if len(harmed) == 0 {
		return nil
	}
	slog.Warn("the database's log is damaged, so what it held is written again from memory; check the disk", "files", harmed)
	if err := db.pebble.Flush(); err != nil {
		return err
	}
	return db.files.forget(harmed...)
}

// CanShowLoss reports whether [DB.LostWrites] says anything of the time before this opening. It does not if an earlier version had the database then.
func (db *DB) CanShowLoss() bool { return db.files.inherited }
