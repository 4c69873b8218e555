// Threads take, move and free blocks at random, in calls of which some overflow and some keep a block.

#include <assert.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>

#include "../arena.h"

enum { THREADS = 4, CALLS = 100, STEPS = 500, BLOCKS = 64 };

struct held {
	unsigned char *content;
	size_t bytes;
};

static void want(const unsigned char *content, size_t from, size_t to, int value) {
	for (size_t i = from; i < to; i++) assert(content[i] == value);
}

static void step(struct held *block, int mark, size_t bytes, int choice) {
	want(block->content, 0, block->bytes, mark);
	if (block->content && (choice || bytes < block->bytes)) {
		free(block->content);
		*block = (struct held){0};
		return;
	}
	unsigned char *content = choice == 1 ? aligned_alloc(64, bytes) : realloc(block->content, bytes);
	if (!content) return;
	assert((size_t)content % 64 == 0);
	want(content, 0, block->bytes, mark);
	want(content, block->bytes, bytes, 0);
	*block = (struct held){memset(content, mark, bytes), bytes};
}

static void *play(void *first_seed) {
	unsigned seed = (size_t)first_seed;
	struct arena *arena = new_arena(1 << 20);
	struct held kept[CALLS] = {0};
	int overflows = 0;
	for (int call = 0; call < CALLS; call++) {
		struct held blocks[BLOCKS] = {0};
		enter_arena(arena);
		for (int i = 0; i < STEPS; i++) {
			int b = rand_r(&seed) % BLOCKS, bits = rand_r(&seed) % (call % 5 ? 16 : 20), choice = rand_r(&seed) % 4;
			step(&blocks[b], b + 1, rand_r(&seed) % (1 << bits), choice);
		}
		if (call % 7 == 0) kept[call] = blocks[0];
		for (int b = call % 7 == 0; b < BLOCKS; b++) free(blocks[b].content);
		struct arena_outcome outcome = leave_arena();
		assert(!outcome.lost && outcome.kept == (kept[call].content != NULL));
		overflows += outcome.overflowed;
	}
	for (int call = 0; call < CALLS; call++) want(kept[call].content, 0, kept[call].bytes, 1);
	assert(overflows > 0 && overflows < CALLS);
	return NULL;
}

int main(void) {
	pthread_t threads[THREADS];
	for (size_t i = 0; i < THREADS; i++) assert(pthread_create(&threads[i], NULL, play, (void *)i) == 0);
	for (size_t i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
}
