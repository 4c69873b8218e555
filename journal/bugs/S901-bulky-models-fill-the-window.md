# S901: large models on their way filled a starved member's window

**Status:** fixed

**Found by:** reading, after small scores were still late under heavy load with [S900](S900-small-models-wait-for-memory.md) fixed.

## Cause
A member that is short of cores keeps hospitals to the oldest six or so tallies, and puts blocks off by an eighth of the queue's wait. Tallies that only waited for the hospitals' lines counted in both.

## Fix
Those of models over 1 MiB count in neither.

## Tests
`tallies.TestAStarvedMemberHoldsNoSmallModelBehindBulkyOnes` fails without the fix.
