# R94: tasks that had left their parts kept all their predictions

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R80.

## How it showed
An attempt to break [R80](R80-each-part-shows-its-delay.md)'s fix found that a task still held them when it had its counts, and when it had overrun. That is up to 9 bytes for each record in each table, outside the heavy memory.
Over a thousand reports can wait to be delivered, and any number of tasks for the last tier. No hospital was filled in this way.

## Cause
The predictions went only with the task, or when its turn came in the last tier.

## Fix
A task drops them at both points.

## Tests
`hospital.TestATaskThatHasLeftItsPartsKeepsNoPredictions` was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A reading found none. A task that tries its report again gets the counts that it kept, to which no noise is ever added in place. Its records never change, and one that has overrun begins again from the first.
