# P171: a whole run that had finished its work gave its memory up sooner

**Status:** fixed in pass 3

**Found by:** an attack as a team.

## How it showed
An attack as a team found it by reading, and timed it with a hospital's own code and real children, on busy cores. A heavy model waited 3 to 22 ms for the memory of a large run that had finished its work,
and in five of six tries 67 to 667 ms for one that had not. The hospital then fetches the waiting model, which a member sees. So a team could ask whether the work was done at a moment of its choice,
and over several runs learn the time that the slot is to hide. It takes `allow_unproved_models`, and a model whose time depends on the records. None was built, and no team's view was measured.

## Cause
[R93](R93-a-finished-run-gives-way-sooner.md) mended only runs in parts. A large run gives way once before that, and one that has overrun always does. Their children exited when they had finished, and the memory passed on as soon as it was free.

## Fix
The child of such a run stays until it is ended. When the run must give way, it keeps the memory for as long as counting could take, and half a second more.

## Tests
`hospital.TestAWholeRunGivesWayNoSoonerThanAWorkingChildCouldEnd` and `hospital.TestTheChildOfARunThatCanGiveWayStaysUntilItsSlotEnds` were each seen to fail without their part of the fix.

## Cost
A heavy model waits that much longer for a run that it ends, and the run keeps any cores that it has for that time.

## What was tried and failed
With the wait alone, working children still took up to 1.1 s on busy cores, and finished ones at most 555 ms.

## Attempts to break the fix
By its author. Six tries each took 510 to 525 ms with the work finished, and 515 to 553 without, but for one of 798. That was at a load of over 100, and no slot hides what other programs slow beyond its end.

An independent review found nothing. On real nodes with noise, two hospitals' large runs each gave way once to four heavy models, and every score had all hospitals and one draw of noise. No time was measured.
By reading, a search for a crashing record ends each child that would stay, a paused child is ended too, and the wait holds up a shutdown for no longer than itself. The new tests passed five times with the race detector, at a load of about 200.
