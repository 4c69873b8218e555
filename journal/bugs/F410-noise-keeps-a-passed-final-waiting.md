# F410: with noise, a final that a later one had passed still needed every one of its hospitals

**Status:** fixed

**Found by:** an independent attempt to break the fix of F302, on real nodes.

## How it showed
Three of a first final's seven hospitals were down, and a later final on the same records was published over five others, with widened noise. Two of the three returned, and the first final was never published.

## Cause
The later final stores the seven as a cell, to keep them free, and its seal takes that cell out again. If it had to widen its noise first, the cell stayed, and the seal took it for an older one.

## Fix
A final that widens its noise leaves the cells as it found them.

## Cost
None.

## Tests
`ledger.TestAFinalThatWasPassedWithWiderNoiseNeedsNoMoreHospitalsThanBefore`, seen to fail without the fix.
