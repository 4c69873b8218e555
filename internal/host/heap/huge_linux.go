package heap

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// UseHugePages asks for the heap's next so many bytes in pages of 2 MiB. Call it before the heap grows.
//
// Garbage passes through hundreds of megabytes between collections, so in small pages most allocations miss the processor's TLB.
// Many systems give huge pages only on request, and Go makes none. But it keeps the addresses that it has once had, and uses
// the lowest first. So the request is made for slices that are never touched, and outlasts them.
func UseHugePages(bytes int64) {
	// A system that never overcommits may refuse so many addresses, which Go would not survive.
	trial, err := unix.Mmap(-1, 0, int(bytes+bytes/4), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	// Go clears all of a slice that begins on pages which it has used before, so one slice could become resident whole.
	const pieceBytes = 16 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // a kernel that declines is only slower
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
