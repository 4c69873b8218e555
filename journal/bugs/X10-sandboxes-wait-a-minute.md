# X10: after a signal to its sandboxes, a hospital can run no model for a minute

**Status:** open. If the process that a hospital's sandboxes are copied from falls silent, the hospital runs no unproved model for a minute, and scores are sealed without it; nothing is lost or miscounted.

## How it showed
The outside check's *sick-hospitals*, with seed 727297 on overloaded cores, broke D8: a score took 118 s, where 100 are allowed. One hospital, whose sandboxes were getting
SIGINT and SIGHUP, did nothing for 60.2 s, though the signals ended after 8. It was found stalled, and 49 scores were sealed over five of ten hospitals. Their second scores then
kept resetting the timer of another hospital, which was cut off, so the score that waited for that one waited a second minute.

## Cause
The hospital's log shows three trials of the sandbox, by `Pool.Check`, which ended together after that minute. `Pool.start` holds the pool's lock while it waits for the forker's answer, and for
the trial of a new forker's first child. Each wait is allowed `forkTimeout`, a minute, which is the whole stall time. Every run needs that lock.

Which of the two waits it was, and why the signals did not end it, is not known. Two trials with 17,000 signalled processes did not bring it back.

## Fix
None yet.

## Tests
`sandbox.TestASilentForkerDoesNotStallTheHospital` stops the forker, and is expected to fail. It was seen to.

## Cost
None.

## What was tried and failed
No fix was tried. An ordinary child counts as hung after 10 s without progress on a core. Those two waits could be held to the same.
