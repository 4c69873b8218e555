package sandbox

// #cgo CFLAGS: -fno-builtin-malloc -fno-builtin-calloc -fno-builtin-free -fno-strict-aliasing
// #include "arena.h"
import "C"

import "runtime"

// An arena is all the memory that the runtime can take in one thread's call on one record: see arena.c. It lasts until the child exits.
//
// One record for each call keeps records apart only if nothing lasts from one call to the next. So each block is wiped, since some kernels leave
// part of their result unwritten, and each call finds the arena empty, since gaps that one record left could decide whether the next one fits.
type arena struct{ own *C.struct_arena }

// newArena returns one of so many bytes. Its pages are taken as they are reached.
func newArena(bytes uint64) (*arena, error) {
	own := C.new_arena(C.size_t(bytes))
	if own == nil {
		return nil, errOutOfMemory
	}
	return &arena{own: own}, nil
}

// hold makes a call into the runtime. Every call has the same shapes, so one that does not fit tells nothing of its record.
func (a *arena) hold(call func()) error {
	runtime.LockOSThread() // Go then also starts no thread from this one, which would allocate
	defer runtime.UnlockOSThread()
	C.enter_arena(a.own)
	call()
	outcome := C.leave_arena()
	if outcome.lost || outcome.overflowed {
		return errOutOfMemory
	}
	return nil
}
