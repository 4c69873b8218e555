package sandbox

/*
#include <limits.h>
#include <malloc.h>

static void wipe_allocations(void) {
	mallopt(M_PERTURB, 0xff);
	// Fresh pages cost five times as much as wiping used ones, so the library keeps all that a call frees.
	mallopt(M_MMAP_MAX, 0);
	mallopt(M_TRIM_THRESHOLD, INT_MAX);
	mallopt(M_TOP_PAD, 64 << 20);
}
*/
import "C"

// wipeAllocations has the C library fill every block with zeros as it hands it out. The runtime's own arena must then be off.
//
// One record for each call keeps records apart only if nothing lasts from one call to the next. But a kernel that leaves part of its
// result unwritten, as some do for odd options, would show a model what the last patient had left in that memory.
func wipeAllocations() { C.wipe_allocations() }
