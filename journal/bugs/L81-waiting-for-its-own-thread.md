# L81: under another namespace's /proc, every command of a node began ten seconds late

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of C4.

## How it showed
In an attack on the second fix of [C4](C4-signals-at-a-start.md). Under `unshare --pid --fork`, `tallyboard member --help` took 10.05 s, and not 0.05.

## Cause
Before it replaces itself, the program waits until its other threads sleep. It knew its own thread by the number in its own namespace, which /proc did not use, so it waited for itself until it gave up.

## Fix
It asks /proc for that number.

## Tests
`TestAProgramWithProcessIDsOfItsOwnDoesNotWaitForItself` was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its test was run again, and passed. By reading, the caller keeps its thread, so the number stays its own.
