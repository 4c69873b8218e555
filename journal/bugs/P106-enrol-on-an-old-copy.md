# P106: on an old copy of its folder, `hospital enrol` does not say what it retired

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P105.

## How it showed
After a restore of the members, a hospital on an old copy of its data folder retired its older challenges, and `hospital enrol` gave no error for that if a later one was in order.
An attempt to break the fix of [P105](P105-no-new-challenge-after-a-fork.md) found it, on real nodes. The command listed only the later challenge. Nothing retired is reported on, and by reading the node's log still says so.

## Cause
That fix passes over a retired set that the folder has served, taking it for one that the operator left behind after a fork. An old copy has served it too.

## Fix
When the operator chooses a new history by deleting `seen`, the note that retires each challenge says so. The command passes over only those, and none for which the settings say `report = true`.

## Tests
`e2e.TestEnrolOnAnOldCopySaysWhatItRetired` was seen to fail, and is no longer marked. P105's test is unchanged.

## Cost
A challenge that was retired by `report = false` alone fails the command once that line is taken out, as it did before P105.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: the note's words change only what the command says. A restore writes none of them, `report = true` reaches every set of a challenge, and a crash before `seen` is written has them written again. Nothing was found.
