package sandbox

// #include "forker.h"
import "C"

import "runtime"

// withDenormals has a child's goroutine compute as any other process does, until the function that it returns is called.
// Admission must, or it would fold a model's constants otherwise than the members did. It sees no record, so its time tells nothing.
// So must the run of an unguarded model, which sees only its own team's records.
func withDenormals() (done func()) {
	runtime.LockOSThread()
	C.flush_denormals(0)
	return func() {
		C.flush_denormals(1)
		runtime.UnlockOSThread()
	}
}
