# P1201: after a migration, a new sum showed more of an exposed hospital

**Status:** fixed

**Found by:** an independent test of epochs.

## How it showed
In 37 of 3,116 drawn histories that broke the limit, later sums raised an exposed hospital's share of what another could work out. One went from 87% to 97%.

## Cause
The migration kept later sums from exposing anybody new, and from adding to any one old sum. But a new sum could cancel part of a second old one, which then cancelled the first one's cover.

## Fix
Whoever the old sums tie to an exposed hospital is excluded with it. The old sums then fall into two independent parts, and later ones add only to the other.

## Tests
`cohort.TestNoLaterSumSharpensWhatTwoOldOnesShow`.
