package packs

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropCachedPages asks the kernel to forget a synced file's content, so that the next read comes from the storage.
func dropCachedPages(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
