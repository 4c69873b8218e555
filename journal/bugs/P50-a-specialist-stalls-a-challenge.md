# P50: one absent specialist hospital stalled a challenge with subgroups

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of P4.

## How it showed
An attack on [P4](P4-one-hospitals-subgroup.md) found it. Three of twenty hospitals held nearly all the children, and hid each other. Once one of them was absent, no score had a cohort until it came back.
With other sizes, one of the three was left out of every score for no need. Of 150 random panels of 40 hospitals, with three groupings and one specialist in ten, three could be stalled so.

## Cause
A split existed, and the search missed it. It takes hospitals in the order of their records, and ran out of steps before it moved the one that a subgroup needed.

## Fix
With subgroups, a second try sets the heaviest of the present beside the absent. If a panel's only cell still has no split, it takes the one for which it was admitted, provided that one part has all the absent.

## Tests
`cohort.ThreeSpecialistsAreAllScoredAndNoneCanStallTheRest` and `TheSplitThatAdmittedACellServesAnyAbsence`, both seen to fail first. The second also fails with only the second try.
None of the 150 panels stalls now. It did not run on real nodes.

## Cost
A cell that has no split is searched up to five times at a seal, where it was twice. The last resort may keep only the smaller part, and so cover few records. With several absent, a split can still be missed.

## What was tried and failed
The second try alone left stalls where there were specialists in two subgroups.

## Attempts to break the fix
On 48 made-up panels of 988 hospitals with up to 16 subgroups, the first cell took at most 0.15 s on a busy machine. On 24 of them, a seal took at most 10 ms, gave the same cells twice, and never stalled with up to 50 absent.
Nor did any of 979 single absences on small panels with specialists, and every cell could stand alone. By reading, the search uses no map, clock or float. None of this ran on real nodes.

In pass 2, 334 made-up ledgers with many specialists and up to two hospitals absent sealed 5,373 scores, and no combination of them exposed one. That run did not look for stalls.
