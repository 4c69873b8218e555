//go:build !js

package durable

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const lockFile = "lock"

// Lock claims the data folder dir, making it if need be, until the result is
// closed or the process ends, however it ends. It waits a few seconds for another holder,
// since a process that was killed keeps its locks until its last write returns.
// Keep the result reachable: the garbage collector would close it.
func Lock(dir string) (io.Closer, error) {
	if err := MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// The file is never removed: two processes could then lock different files of one name.
	lock := flock.New(filepath.Join(dir, lockFile))
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	_, err := lock.TryLockContext(ctx, 20*time.Millisecond)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("another process is using %s: stop it, or choose another data folder", dir)
	}
	if err != nil {
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	return lock, nil
}

// IsLocked reports whether a process holds the [Lock] of a folder, or may.
func IsLocked(dir string) bool {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return !free && !errors.Is(err, os.ErrNotExist)
}

// Probe writes and syncs one byte in a folder that this process has locked. On a disk that hangs, so does the call.
func Probe(dir string) error {
	return Overwrite(filepath.Join(dir, lockFile), []byte{'\n'}) // whose content nothing reads
}

// TakeTurn waits until nobody else has the turn in a folder, and keeps it until done is called or the process ends. It is for
// a few files that must be written together, and leaves none of its own. Where a folder cannot be locked, nobody waits.
func TakeTurn(dir string) (done func()) {
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	_ = lock.Lock()
	return func() { lock.Close() }
}
