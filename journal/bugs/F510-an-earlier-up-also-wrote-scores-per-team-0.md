# F510: a folder of an earlier `up --challenge-file` did not open

**Status:** fixed

**Found by:** an independent attempt to break the fixes of F341 and F424.

## How it showed
Both releases had written `scores_per_team = 0` for the default, which F341's fix refuses.

## Cause
The migration took out only `delta = 0`.

## Fix
It takes out both.

## Cost
A folder whose file has a time's `max` that its sample passes still does not open until its user takes that line out, as the error says.

## Tests
`local.TestZerosThatEarlierVersionsWroteAreTakenOut` was seen to fail without the fix.
