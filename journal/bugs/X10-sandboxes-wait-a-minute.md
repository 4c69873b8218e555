# X10: after a signal to its sandboxes, a hospital can run no model for a minute

**Status:** fixed in pass 1

**Found by:** the outside check.

## How it showed
The outside check's *sick-hospitals*, with seed 727297 on overloaded cores, broke D8: a score took 118 s, where 100 are allowed. One hospital, whose sandboxes were getting
SIGINT and SIGHUP, did nothing for 60.2 s, though the signals ended after 8. It was found stalled, and 49 scores were sealed over five of ten hospitals. Their second scores then
kept resetting the timer of another hospital, which was cut off, so the score that waited for that one waited a second minute.

## Cause
The hospital's log shows three trials of the sandbox, by `Pool.Check`, which ended together after that minute. `Pool.start` holds the pool's lock while it waits for the forker's answer, and for
the trial of a new forker's first child. Each wait is allowed `forkTimeout`, a minute, which is the whole stall time. Every run needs that lock.

Which of the two waits it was, and why the signals did not end it, is not known. Two trials with 17,000 signalled processes did not bring it back.

## Fix
Both waits end after 10 s, as that for a child does, and the forker is then replaced. Only a pool's first forker still has a minute, since no run waits for it.

## Tests
`sandbox.TestASilentForkerDoesNotStallTheHospital` stops the forker. It was seen to fail without the fix, and has lost its mark.

## Cost
On a machine so busy that a forker cannot start in 10 s, runs fail until it can.

## What was tried and failed
Why the forker or its first child fell silent is still not known. The fix bounds the harm of that.

## Attempts to break the fix
By reading only. The forker answers before its child lowers its priority, and replacing it ends no run that is under way. The test differs only in its mark, and in how it reports a failed set-up.
