package durable

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// spareBytes is what a scratch file must leave free. A node stops when it cannot write its own records.
const spareBytes = 16 << 20

// CheckRoom returns an error unless a scratch file's disk can take so many more bytes, and have some to spare.
func CheckRoom(scratch *os.File, bytes int64) error {
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(scratch.Fd()), &disk); err != nil || disk.Blocks == 0 {
		return nil // a file system that gives no size is not held to one
	}
	if disk.Bavail*uint64(disk.Bsize) < uint64(bytes)+spareBytes {
		return fmt.Errorf("it would leave less than %d MiB free", spareBytes>>20)
	}
	return nil
}
