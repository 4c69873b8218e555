# P801: the child that admits a model could set the limits of its run

**Status:** fixed.

**Found by:** a second reading of admission in a sandbox.

A hospital took any cost and sizes up to 2^48 from that child. A forged summary got a limit of 180 GB, half of it taken at the start, or 1,000 s for each record.
A file would first have to take the child over, and no way to do so is known.

## Fix
The hospital holds the cost, the memory and the masks' shapes to its task's limits. It still takes the child's word for the runnable file, and for whether records can be stacked.

## Tests
`sandbox.TestASummaryCannotRaiseItsTasksLimits`, which was seen to fail.
