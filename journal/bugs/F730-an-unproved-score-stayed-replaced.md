# F730: an unproved score over the first group's hospitals stayed replaced

**Status:** fixed

**Found by:** an independent test of the fix of [F602](F602-a-board-missed-a-revocation.md), on real nodes.

## How it showed
On a board with proved scores, an unproved model was scored over 7 hospitals in an outage, and again over 12. A revocation then left those 7.
Its score over them stayed replaced, a far worse model ranked first there, and its status named the score that had no rank.

## Cause
A board kept an earlier, narrower score only in the first group, which is the proved one. The rules score nothing twice over one cohort.

## Fix
It keeps any score of version 3 over the first group's hospitals.

## Cost
None.

## Tests
`board.TestAnUnprovedScoreOverTheFirstGroupsHospitalsIsNotReplaced`, seen to fail without the fix.
