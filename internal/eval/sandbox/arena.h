#include <stdbool.h>
#include <stddef.h>

// An arena is all the memory that the runtime can take in one call. One thread uses it at a time.
struct arena;

// new_arena returns NULL if the machine has no room.
struct arena *new_arena(size_t bytes);

struct arena_outcome {
	bool overflowed; // it was refused a block
	bool kept; // it has not freed every block
	bool lost; // the machine has no room for the next call
};

// Between these two, whatever this thread allocates comes from the arena, filled with zeros.
void enter_arena(struct arena *);
struct arena_outcome leave_arena(void);
