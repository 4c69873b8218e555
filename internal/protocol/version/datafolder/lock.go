package datafolder

import (
	"errors"
	"io"
	"io/fs"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// Lock is [durable.Lock] and then [Mark], so that a second process changes nothing in a running node's folder.
func Lock(dir string, known uint32) (io.Closer, error) {
	if err := Check(dir, known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		return nil, err
	}
	if err := Mark(dir, known); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}
