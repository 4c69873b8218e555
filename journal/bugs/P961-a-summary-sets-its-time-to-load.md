# P961: the child that admits a model could still set its time to load

**Status:** fixed.

**Found by:** an independent reading of [P801](P801-a-summary-sets-its-own-limits.md)'s fix.

That held a summary's cost and memory to the task, but not its time to load. A forged one could keep the long tier for days without overrunning.
As there, a file would first have to take the child over.

## Fix
The time is at most what so many nodes as the file has room for could take.

## Tests
`sandbox.TestASummaryCannotRaiseItsTasksLimits` has the case, which was seen to fail.
