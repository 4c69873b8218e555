package sandbox

// #cgo CFLAGS: -fno-builtin-malloc -fno-builtin-calloc -fno-builtin-free -fno-strict-aliasing
// #include "arena.h"
import "C"

import "runtime"

// An arena is all the memory that the runtime can take in one thread's call on one record: see arena.c. It lasts until the child exits.
//
// One record for each call keeps records apart only if nothing lasts from one call to the next. So each block is wiped, since some kernels leave
// part of their result unwritten, and each call finds the arena empty, since gaps that one record left could decide whether the next one fits.
type arena struct {
	own *C.struct_arena
	// These are of the last call: how many bytes it needed, with the gaps between its blocks, whether it was refused any, and whether it kept any.
	reach            uint64
	overflowed, kept bool
}

// newArena returns one of so many bytes. A resident one takes all its pages now, so that no record can change what the child holds.
func newArena(bytes uint64, isResident bool) (*arena, error) {
	own := C.new_arena(C.size_t(bytes), C.bool(isResident))
	if own == nil {
		return nil, errOutOfMemory
	}
	return &arena{own: own}, nil
}

// hold makes a call into the runtime.
func (a *arena) hold(call func()) error {
	runtime.LockOSThread() // Go then also starts no thread from this one, which would allocate
	defer runtime.UnlockOSThread()
	C.enter_arena(a.own)
	call()
	outcome := C.leave_arena()
	a.reach, a.overflowed, a.kept = uint64(outcome.reach), bool(outcome.overflowed), bool(outcome.kept)
	if outcome.lost {
		return errOutOfMemory
	}
	return nil
}
