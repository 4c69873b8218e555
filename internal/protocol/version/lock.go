//go:build !js

package version

import (
	"errors"
	"io"
	"io/fs"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// LockFolder is [durable.Lock] and then [MarkFolder], so that a second process changes nothing in a running node's folder.
func LockFolder(dir string, known uint32) (io.Closer, error) {
	if err := CheckFolder(dir, known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		return nil, err
	}
	if err := MarkFolder(dir, known); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}
