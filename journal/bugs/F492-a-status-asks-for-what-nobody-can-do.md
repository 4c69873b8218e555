# F492: a status asked for hospitals that could not come

**Status:** fixed

**Found by:** the mixed simulation, once it did what each status asks ([F493](F493-the-simulation-excused-waits.md)).

## How it showed
A later challenge on the same records said "this waits for more of that challenge's hospitals". In 2 of 60 worlds every such hospital that could then enrolled, and a score or a finalist still waited with the same words.

## Cause
The message named only one of two ways out. K new hospitals always make a cell, and did end both waits.

## Fix
It names both. No state changes.

## Cost
None.

## Tests
Seed 458977141326 of `mixed.TestEveryFeatureOnSharedRecordsWithSubgroups` and seed 985136998976 of `mixed.TestEveryTallyEndsThoughAShortlistComesAfterALaterClose` failed without the fix.
