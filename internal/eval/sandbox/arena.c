// This file replaces malloc, in the way that the C library's manual provides for. Outside an arena it only passes each call on.
// The runtime's own hook for allocators would not do: it covers tensors, and not the tables that kernels build beside them.
//
// An arena is a segregated-fit heap with boundary tags, as in TLSF (Masmano and others, 2004), so no order of requests is slow.
// Each call finds it empty. Where a block lies, and whether it fits, thus depend on that call alone.

#define _GNU_SOURCE
#include <errno.h>
#include <link.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "arena.h"

extern void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t), *__libc_memalign(size_t, size_t);
extern void __libc_free(void *), *__tls_get_addr(size_t module_and_offset[2]);

enum {
	GRAIN = 64, // every block's size is a multiple of this, and so is the address of its content
	HEADER = 2 * sizeof(size_t),
	BINS = 128, // four for each doubling of the size
	// Small blocks have a region of their own while that lasts, so that they do not split the gaps between tensors.
	SMALL_BYTES = 4 << 10, SMALL_REGION_BYTES = 256 << 10,
};

// The C library too keeps a size just before a block's content, and never one with this bit.
#define OURS ((size_t)1 << 63)
#define USED ((size_t)1)

struct block {
	size_t before; // the size of the block before it, or 0
	size_t tagged; // its own size, with OURS and USED
	struct block *next, *previous; // in its bin, if it is free
};

struct region {
	char *base;
	size_t bytes, reach;
	unsigned __int128 filled; // a bit for each bin that has a block
	struct block *bins[BINS];
};

struct arena {
	struct region small, large, spare; // see allocate
	bool overflowed, refused;
};

static __thread struct arena *current;

static size_t size_of(const struct block *b) { return b->tagged & ~(OURS | USED); }
static struct block *at(void *from, ptrdiff_t offset) { return (struct block *)((char *)from + offset); }
static struct block *first_in(const struct region *r) { return at(r->base, GRAIN - HEADER); }
static bool holds(const struct region *r, const void *p) { return (uintptr_t)p - (uintptr_t)r->base < r->bytes; }

static int bin_of(size_t size) {
	int doublings = 63 - __builtin_clzl(size);
	return 4 * (doublings - 6) + (size >> (doublings - 2) & 3);
}

static void add_free(struct region *r, struct block *b, size_t size) {
	int bin = bin_of(size);
	b->tagged = size | OURS, at(b, size)->before = size;
	b->previous = NULL, b->next = r->bins[bin];
	if (b->next) b->next->previous = b;
	r->bins[bin] = b, r->filled |= (unsigned __int128)1 << bin;
}

static size_t remove_free(struct region *r, struct block *b) {
	int bin = bin_of(size_of(b));
	*(b->previous ? &b->previous->next : &r->bins[bin]) = b->next;
	if (b->next) b->next->previous = b->previous;
	if (!r->bins[bin]) r->filled &= ~((unsigned __int128)1 << bin);
	return size_of(b);
}

static void *take(struct region *r, size_t bytes) {
	if (bytes > r->bytes) return NULL;
	size_t size = (bytes + HEADER + GRAIN - 1) & -GRAIN;
	int bin = bin_of(size);
	struct block *b = r->bins[bin];
	if (!b || size_of(b) < size) {
		unsigned __int128 larger = r->filled >> (bin + 1);
		if (!larger) return NULL;
		b = r->bins[bin + 1 + ((uint64_t)larger ? __builtin_ctzl(larger) : 64 + __builtin_ctzl(larger >> 64))];
	}
	size_t whole = remove_free(r, b);
	b->tagged = size | OURS | USED, at(b, size)->before = size;
	if (whole > size) add_free(r, at(b, size), whole - size);
	size_t end = (uintptr_t)b + size - (uintptr_t)r->base;
	if (end > r->reach) r->reach = end;
	return memset(at(b, HEADER), 0, size - HEADER); // all of it, since realloc copies all
}

static void give_back(struct region *r, struct block *b) {
	size_t size = size_of(b);
	if (!(at(b, size)->tagged & USED)) size += remove_free(r, at(b, size));
	if (b->before && !(at(b, -b->before)->tagged & USED)) {
		b = at(b, -b->before);
		size += remove_free(r, b);
	}
	add_free(r, b, size);
}

// Once a block does not fit, the call's result is void. The runtime recovers if it is refused
// a tensor or a table, but needs some small blocks to get that far, and then to say so. Each has half of the spare region.
static void *allocate(size_t bytes, size_t alignment) {
	struct arena *a = current;
	void *p = NULL;
	if (!a->overflowed && alignment <= GRAIN) {
		if (bytes <= SMALL_BYTES) p = take(&a->small, bytes);
		if (!p) p = take(&a->large, bytes);
	}
	if (p) return p;
	a->overflowed = true, errno = ENOMEM;
	bool is_tensor = alignment > HEADER;
	if (!is_tensor && (a->refused || a->spare.reach + bytes < a->spare.bytes / 2)) return take(&a->spare, bytes);
	a->refused = true;
	return NULL;
}

void *malloc(size_t bytes) { return current ? allocate(bytes, 0) : __libc_malloc(bytes); }
void *memalign(size_t alignment, size_t bytes) { return current ? allocate(bytes, alignment) : __libc_memalign(alignment, bytes); }
void *aligned_alloc(size_t alignment, size_t bytes) { return memalign(alignment, bytes); }

int posix_memalign(void **into, size_t alignment, size_t bytes) {
	void *p = memalign(alignment, bytes);
	if (p) *into = p;
	return p ? 0 : ENOMEM;
}

void *calloc(size_t count, size_t each) {
	size_t bytes;
	return current && !__builtin_mul_overflow(count, each, &bytes) ? allocate(bytes, 0) : __libc_calloc(count, each);
}

// A block that has outlived its call is never used again: see leave_arena.
void free(void *p) {
	if (!p || !(at(p, -HEADER)->tagged & OURS)) __libc_free(p);
	else if (current && holds(&current->small, p)) give_back(&current->small, at(p, -HEADER));
	else if (current && holds(&current->large, p)) give_back(&current->large, at(p, -HEADER));
	else if (current && holds(&current->spare, p)) give_back(&current->spare, at(p, -HEADER));
}

void *realloc(void *p, size_t bytes) {
	if (!p) return malloc(bytes);
	if (!(at(p, -HEADER)->tagged & OURS)) return __libc_realloc(p, bytes);
	size_t had = size_of(at(p, -HEADER)) - HEADER;
	void *moved = malloc(bytes);
	if (!moved) return NULL;
	memcpy(moved, p, had < bytes ? had : bytes);
	free(p);
	return moved;
}

static bool map_region(struct region *r) {
	r->base = mmap(NULL, r->bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
	return r->base != MAP_FAILED;
}

struct arena *new_arena(size_t bytes) {
	struct arena *a = __libc_malloc(sizeof *a);
	if (!a) return NULL;
	*a = (struct arena){.small.bytes = SMALL_REGION_BYTES, .spare.bytes = SMALL_REGION_BYTES};
	a->large.bytes = (bytes + SMALL_REGION_BYTES) & -SMALL_REGION_BYTES;
	return bin_of(a->large.bytes) < BINS - 2 && map_region(&a->small) && map_region(&a->large) && map_region(&a->spare) ? a : NULL;
}

static void make_empty(struct region *r) {
	*r = (struct region){.base = r->base, .bytes = r->bytes};
	size_t size = r->bytes - GRAIN;
	first_in(r)->before = 0, at(first_in(r), size)->tagged = OURS | USED;
	add_free(r, first_in(r), size);
}

// A thread gets a library's variables when it first uses one, which must not be in an arena.
static int make_variables(struct dl_phdr_info *library, size_t size, void *unused) {
	if (library->dlpi_tls_modid) __tls_get_addr((size_t[]){library->dlpi_tls_modid, 0});
	return 0;
}

void enter_arena(struct arena *a) {
	static __thread bool has_variables;
	if (!has_variables) dl_iterate_phdr(make_variables, NULL);
	has_variables = true;
	make_empty(&a->small);
	make_empty(&a->large);
	make_empty(&a->spare);
	a->overflowed = a->refused = false, current = a;
}

// The runtime keeps a few blocks for good, when it first needs them. They would be in the way of later
// calls, so a region that has one is given up, but for the pages that those lie on, and a new one takes its place.
static void replace_if_used(struct region *r, struct arena_outcome *outcome) {
	if (first_in(r)->tagged == ((r->bytes - GRAIN) | OURS)) return;
	uintptr_t page = getpagesize();
	for (struct block *b = first_in(r); size_of(b); b = at(b, size_of(b))) {
		uintptr_t from = ((uintptr_t)(b + 1) + page - 1) & -page, to = ((uintptr_t)b + size_of(b)) & -page;
		if (!(b->tagged & USED) && from < to) munmap((void *)from, to - from);
	}
	outcome->kept = true;
	outcome->lost |= !map_region(r);
}

struct arena_outcome leave_arena(void) {
	struct arena *a = current;
	struct arena_outcome outcome = {.overflowed = a->overflowed};
	current = NULL;
	replace_if_used(&a->small, &outcome);
	replace_if_used(&a->large, &outcome);
	replace_if_used(&a->spare, &outcome);
	return outcome;
}
