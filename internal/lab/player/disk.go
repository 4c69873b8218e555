package player

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

func (n *node) backup() string { return n.Data() + "-at-start" }

// backUp freezes the node while it copies its data, so the copy is of one moment.
func (n *node) backUp() error {
	n.Pause()
	defer n.Resume()
	return errors.Join(os.RemoveAll(n.backup()), CopyTree(n.Data(), n.backup()))
}

// CopyTree copies a folder to a new path, with its files' modes. After a loss of power the copy is whole or absent.
func CopyTree(from, to string) error {
	partial := to + ".partial"
	if err := os.RemoveAll(partial); err != nil {
		return err
	}
	err := filepath.Walk(from, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		relative, _ := filepath.Rel(from, path) // it is below from
		if info.IsDir() {
			return os.MkdirAll(filepath.Join(partial, relative), info.Mode().Perm())
		}
		return copyFile(path, filepath.Join(partial, relative), info.Mode().Perm())
	})
	if err == nil {
		err = syncTree(partial)
	}
	if err == nil {
		err = os.Rename(partial, to)
	}
	return errors.Join(err, durable.SyncDir(filepath.Dir(to)))
}

func copyFile(from, to string, mode fs.FileMode) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}

func syncTree(dir string) error {
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return durable.SyncDir(path) // which serves for a file too
	})
}

// diskBytes adds up the files of this machine's members, which may remove one at any moment.
func (p *player) diskBytes() (total int64) {
	for _, i := range p.machine.Members {
		data := p.members[i].Data()
		filepath.WalkDir(data, func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil
			}
			if path == filepath.Join(data, "models") {
				return fs.SkipDir
			}
			if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
				total += info.Size()
			}
			return nil
		})
	}
	return total
}
