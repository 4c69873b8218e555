# R93: a run that had finished its work gave its memory up sooner

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R80.

## How it showed
An attempt to break [R80](R80-each-part-shows-its-delay.md)'s fix timed the end of real children on busy cores, five times each. One that had only loaded its model took 3 to 21 ms, and one that had run it, in 180 MiB, took 72 to 260.
The waiting model starts when that child has ended. So its team could tell in which part the work had finished, and learn the run's real time to within 5 s. No team's view of this was measured.

## Cause
A run that has finished loads its model again in each later attempt, but runs no batch, and so has far less memory to free.

## Fix
After it has ended its child, each attempt keeps the heavy memory for another half second of the run's clock. Like any slot, that hides nothing once other programs have slowed the child's end beyond it.

## Tests
`hospital.TestARunThatHasFinishedGivesWayNoSoonerThanAWorkingChildCouldEnd` was seen to fail without the fix.

## Cost
A heavy model waits a tenth longer for a part, and such a run reports half a second later.

## What was tried and failed
Nothing.

## Attempts to break the fix
A reading found none. The wait follows every attempt that has loaded its model, whatever its outcome, and ends with the task. It is no part of the slot, so it cannot keep that from ending.
