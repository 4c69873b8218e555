package statedb

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble"
	"github.com/cockroachdb/pebble/bloom"
	"github.com/cockroachdb/pebble/vfs"
)

const (
	// Memtables are counted against the cache, so this bounds the two together.
	cacheBytes    = 64 << 20
	memtableBytes = 16 << 20
)

func options(fs vfs.FS, damage *damage) *pebble.Options {
	return &pebble.Options{
		FS:                 vfs.OnDiskFull(unreservedFS{fs}, func() { stop("the disk is full") }),
		FormatMajorVersion: pebble.FormatVirtualSSTables,
		Cache:              pebble.NewCache(cacheBytes),
		MemTableSize:       memtableBytes,
		MaxOpenFiles:       256,
		// Most reads are of single keys, and the checks for duplicates are of absent ones.
		Levels: []pebble.LevelOptions{{FilterPolicy: bloom.FilterPolicy(10)}},
		Logger: logger{},
		// Otherwise Pebble retries a failed flush for ever, and commits stall in silence.
		EventListener: &pebble.EventListener{BackgroundError: func(err error) { stop(damage.record(err).Error()) }},
	}
}

func stop(cause string) {
	slog.Error("the state database has failed; check that the disk is sound and has room, then restart", "cause", cause)
	os.Exit(1)
}

// logger drops Pebble's routine messages.
type logger struct{}

func (logger) Infof(string, ...any)              {}
func (logger) Fatalf(format string, args ...any) { stop(fmt.Sprintf(format, args...)) }

// unreservedFS stops Pebble from reserving a memtable's worth of disk for each
// write-ahead log. That would speed up syncs a little, and a small disk has no room for it.
type unreservedFS struct{ vfs.FS }

func (fs unreservedFS) Create(name string) (vfs.File, error) { return unreserved(fs.FS.Create(name)) }

func (fs unreservedFS) ReuseForWrite(oldName, name string) (vfs.File, error) {
	return unreserved(fs.FS.ReuseForWrite(oldName, name))
}

func unreserved(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unreservedFile{f}, nil
}

type unreservedFile struct{ vfs.File }

func (unreservedFile) Preallocate(offset, length int64) error { return nil }
