# S30: a final that had to postpone a finalist could still wait for the budget

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of S1.

## How it showed
A hostile reading of [S1](S1-scores-that-the-budget-held.md) found it. Of 40 hospitals, 14 had reported on 19 of 20 finalists, and one more was at work and delivered nothing.
No finalist was ever sealed. Without noise, 19 would have been.

## Cause
A cohort that postponed a finalist was passed over if it needed wider noise. If no other was found, only the hospitals that had finished every finalist were tried, and there were none.

## Fix
The first cohort that failed only for its cost is then taken, and the noise is widened for it.

## Tests
`AFinalThatMustPostponeAFinalistIsWidenedToo`, seen to fail first.

## Cost
None beyond that of a widening.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading went through the choice of the fallback and the widening after it, and found nothing. It ran no new case.
