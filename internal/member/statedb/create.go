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
	return durable.MkdirAll(dir, 0o700) // for the syncs of the folders above
}

func makeDraft(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	db, err := OpenOn(hastyFS{vfs.Default}, dir)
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

// hastyFS leaves out every sync.
type hastyFS struct{ vfs.FS }

func (fs hastyFS) Create(name string) (vfs.File, error)  { return hasty(fs.FS.Create(name)) }
func (fs hastyFS) OpenDir(name string) (vfs.File, error) { return hasty(fs.FS.OpenDir(name)) }

func hasty(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return hastyFile{f}, nil
}

type hastyFile struct{ vfs.File }

func (hastyFile) Sync() error     { return nil }
func (hastyFile) SyncData() error { return nil }
