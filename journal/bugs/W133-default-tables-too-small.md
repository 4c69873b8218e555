# W133: with many subgroups, the default tables were too small to be held to any limit

**Status:** fixed in pass 2

**Found by:** not recorded.

## How it showed
With a time, a number and 23 subgroups, the time got 4 intervals and 12 bins, and the number 8 bins. Such tables count as an organiser's choice of coarse figures, which are given however far off they are.

## Cause
Defaults were halved until the score's counts fitted, with no floor.

## Fix
No default has under 16 bins, or under 8 intervals of time or 16 values of a number. If that does not fit, the file is refused, and says what to give up.

## Tests
`challenge.TestNoDefaultTableIsTooSmallToBeHeldToItsLimits` was seen to fail without the fix.

## Cost
Such a challenge needs fewer subgroups or targets, or must ask for coarse tables itself.

## What was tried and failed
Nothing.

## Attempts to break the fix
The sizes are now a list, whose last entries are these floors. Its test was run again on that.
