package sandbox

/*
#include <malloc.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

static void wipe_allocations(void) {
	mallopt(M_PERTURB, 0xff);
	// Fresh pages cost five times as much as wiping used ones, so the library keeps all that a call frees.
	mallopt(M_MMAP_MAX, 0);
	mallopt(M_TRIM_THRESHOLD, -1);
	mallopt(M_TOP_PAD, 64 << 20);
}

static void map_large_blocks(void) {
	mallopt(M_MMAP_MAX, 65536);
	mallopt(M_MMAP_THRESHOLD, 16 << 10);
	mallopt(M_TRIM_THRESHOLD, 1 << 20);
	mallopt(M_TOP_PAD, 0);
	malloc_trim(0);
}

static uintptr_t heap_end(void) { return (uintptr_t)sbrk(0); }

// Takes the heap's free blocks, as a list, so that whatever is allocated next makes it grow.
static void *take_free_blocks(void) {
	void *list = NULL, **block;
	mallopt(M_PERTURB, 0);
	mallopt(M_TOP_PAD, 0);
	for (uintptr_t end = heap_end(); end == heap_end() && (block = malloc(64 << 10)); list = block) *block = list;
	mallopt(M_PERTURB, 0xff);
	return list;
}

static void give_back(void *list) {
	mallopt(M_PERTURB, 0);
	for (void *next; list; list = next) {
		next = *(void **)list;
		free(list);
	}
	wipe_allocations();
}
*/
import "C"

// wipeAllocations has the C library fill every block with zeros as it hands it out. The runtime's own arena must then be off.
//
// One record for each call keeps records apart only if nothing lasts from one call to the next. But a kernel that leaves part of its
// result unwritten, as some do for odd options, would show a model what the last patient had left in that memory.
func wipeAllocations() { C.wipe_allocations() }

// heapNeeded returns the most of the C heap that work has in use at once. Call it on the main thread, after [wipeAllocations].
func heapNeeded(work func()) uint64 {
	taken := C.take_free_blocks()
	defer C.give_back(taken)
	before := C.heap_end()
	work()
	return uint64(C.heap_end() - before)
}

// mapLargeBlocks gives each large block pages of its own from now on. That is slower, but in a heap a graph
// can leave gaps that its tensors fit at the greatest sides and miss at others, and so run out of memory on those alone.
func mapLargeBlocks() { C.map_large_blocks() }
