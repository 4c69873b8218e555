# R90: a league of hospitals could evict what an honest one is spared

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R73.

## How it showed
An attempt to break [R73](R73-thousands-of-hospitals-beside-a-large-admission.md)'s fix had 1,000 parties fill a pool like that of the hospitals' calls, in equal shares.
One more claim of that size then evicted an honest party that held only what it was spared. At a member, that is a hospital's stream of duties. This was not run against a member's process.

## Cause
If nobody holds more than a newcomer would, the oldest claim gives way. What is spared lasts, and so is the oldest. That was checked when the budget was full, and not when the pool itself was.
By reading, it was so before R73's fix too.

## Fix
The oldest claim that is not spared gives way.

## Tests
`fair.TestALeagueThatFillsItsPoolEvictsNothingThatIsSpared` and `fair.TestNoComingsAndGoingsOfACrowdBreakTheCapacity` were both seen to fail without the fix.

## Cost
In a full budget, a newcomer that is not spared can now evict the oldest of its like, where it was refused.

## What was tried and failed
Nothing.

## Attempts to break the fix
In a trial that was not kept, 2,000 parties with two names each claimed, grew, shrank and left at random beside another pool, in six budgets. None of 49,000 evictions took a claim from a party that held only what it was spared.
By reading, that could still happen in a pool smaller than all that it spares, and a member has none. A hospital that holds more for a moment is not spared, and can then lose its stream, as before.
