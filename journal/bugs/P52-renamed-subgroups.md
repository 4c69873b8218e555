# P52: subgroups that two challenges name differently can show an exact count

**Status:** open. If two challenges on the same patients name the same subgroups differently, a hospital rounds their sizes twice, and the two statements can, rarely, show an exact size.

## How it showed
An attack on [P4](P4-one-hospitals-subgroup.md) found it. A hospital with 17 children and 25 adults stated 24 and 24 for the column `age`, and 16 and 32 for `age group`. With 42 records, that leaves only the true sizes.
It takes sizes that are all just above a step, or all just below one, and then happens to about one hospital in forty. Short of that, each further name narrows the ranges.

## Cause
The secret draw goes by the subgroup's column and value.

## Fix
None.

## Tests
`hospital.ARenamedSubgroupGivesNoExactCount`, which is marked as expected to fail. `ASubgroupIsRoundedAlikeInEveryChallenge` shows that the same grouping under the same names gets one statement.

## Cost
None.

## What was tried and failed
These were worked through, and not built.
- A draw that goes by the size makes two subgroups of equal size agree. One patient then changes the chance of a statement by up to a half.
- A draw that goes by the step, or by a subgroup's place, ties subgroups to each other. Near the minimum, one statement can then give an exact count.
- A draw that goes by the subgroup's patients needs ids, which records need not have.
