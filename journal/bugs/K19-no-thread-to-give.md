# K19: a node crashes when the machine gives it no thread

**Status:** fixed

**Found by:** fault tests on a machine that had run out of process ids.

## How it showed
A member ended with "pthread_create failed". Any Go program does under a low `RLIMIT_NPROC`.

## Cause
Go's runtime asks for a thread for 0.2 s, and then aborts.

## Fix
Members, hospitals and workers ask for a minute. Then they say what is wrong and exit with status 1, since Go gives no thread back, and only a restart helps a node at a limit of its own.

By reading, a process that is refused needed no change. A running hospital tries its task again, and one that can start no sandbox as it starts stops with that error.

## Cost
A node may stand still while it waits, as if paused. The exit leaves its folder as a kill would. The fix is C, which the linker puts in front of `pthread_create`, and is for Linux only.

## Tests
`trouble.TestAShortageOfThreadsIsWaitedOutOrStopsTheProcessInPlainWords`.
