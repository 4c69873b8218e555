//go:build unix

package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Lock claims the data folder dir, making it if need be, until the result is
// closed or the process ends, however it ends. It waits a few seconds for another holder,
// since a process that was killed keeps its locks until its last write returns.
// Keep the result reachable: the garbage collector would close it.
func Lock(dir string) (io.Closer, error) {
	if err := MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// The file is never removed: two processes could then lock different files of one name.
	f, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for giveUp := time.Now().Add(5 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if err = unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(giveUp) {
			break
		}
	}
	if err != nil {
		f.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("another process is using %s: stop it, or choose another data folder", dir)
		}
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	return f, nil
}
