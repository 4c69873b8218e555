// What the forker and the Go code must agree on.

// CHILD_NAME takes the place of the program's name in a child's arguments.
#define CHILD_NAME "tallyboard-sandbox"

enum { CHILD_ARGUMENTS = 4, PARENT_FD = 3, MAX_TRIAL_BYTES = 4096 };

void flush_denormals(int on);
