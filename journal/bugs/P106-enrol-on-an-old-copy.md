# P106: on an old copy of its folder, `hospital enrol` does not say what it retired

**Status:** open. After a restore of the members, a hospital on an old copy of its data folder retires its older challenges, and `hospital enrol` gives no error for that if a later one is in order.

## How it showed
An attempt to break the fix of [P105](P105-no-new-challenge-after-a-fork.md) found it, on real nodes. The command listed only the later challenge. Nothing retired is reported on, and by reading the node's log still says so.

## Cause
That fix passes over a retired set that the folder has served, taking it for one that the operator left behind after a fork. An old copy has served it too.

## Fix
None yet.

## Tests
`e2e.TestEnrolOnAnOldCopySaysWhatItRetired` was seen to fail, and is marked.

## Cost
None.

## What was tried and failed
Nothing was built. The note that retires a challenge could say whether the operator deleted `seen`, and only such a set be passed over. P105's fix stays, since its bug met every hospital after a fork.
