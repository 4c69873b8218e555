package statedb

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// create makes an empty database in dir, unless there is one. Pebble takes a new one through each of
// its earlier formats, and syncs at every step. So it is made aside with no sync, and then moved into place.
func create(dir string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		draft := dir + ".new"
		if err := os.RemoveAll(draft); err != nil {
			return err
		}
		if err := makeDraft(draft); err != nil {
			return err
		}
		if err := os.Rename(draft, dir); err != nil {
			return err
		}
	}
	return durable.MkdirAll(dir, 0o700) // it exists now, but this syncs the folders above it
}

func makeDraft(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	db, err := OpenOn(unsyncedFS{vfs.Default}, dir)
	if err != nil {
		return err
	}
	if err := db.Close(); err != nil {
		return err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	var syncs errgroup.Group
	for _, file := range files {
		syncs.Go(func() error { return durable.SyncDir(filepath.Join(dir, file.Name())) }) // which serves for a file too
	}
	return errors.Join(durable.SyncDir(dir), syncs.Wait())
}

// unsyncedFS leaves out every sync.
type unsyncedFS struct{ vfs.FS }

func (fs unsyncedFS) Create(name string) (vfs.File, error)  { return unsynced(fs.FS.Create(name)) }
func (fs unsyncedFS) OpenDir(name string) (vfs.File, error) { return unsynced(fs.FS.OpenDir(name)) }

func unsynced(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{f}, nil
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }
