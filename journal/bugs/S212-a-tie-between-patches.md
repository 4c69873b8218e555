# S212: a later patch of the same size took an earlier one's place

**Status:** fixed in pass 4

**Found by:** the work on the fix of S210.

## How it showed
On the rules alone, one of 20 hospitals was revoked, and got a patch. Another was away for two seals, and got a patch that held both. Once it was back, scores had as many records as before,
but of other hospitals. The earlier ones were ranked apart, and could not be scored again, since a second score must cover more.

## Cause
The search for the cheapest cells and patches to leave out tries the newest first, and kept the first that it found in a tie.

## Fix
With the steps that it has left, it searches again from the oldest, and takes a tie.

## Tests
`ledger.TestALaterPatchOfTheSameSizeChangesNoCohort`, seen to fail without the fix. Of the 600 random panels of [S211](S211-a-later-patch-is-cheaper.md), 21 changed their cohort for no gain before, and none does now.

## Cost
The rules change. The search has the same bound on its steps, and no cohort has fewer records for it.

## What was tried and failed
Nothing.

## Attempts to break the fix
A later patch that is cheaper still takes the earlier one's place, which is S211.
An independent attempt on real nodes found that the scores before and after an outage are now ranked together, but that those sealed on the later patch during it stay apart, since a second score must cover more records.
Five of an outage's six scores were left so, where before the fix only the one score before the outage was. That is [S214](S214-scores-on-a-patch-that-ties.md).
