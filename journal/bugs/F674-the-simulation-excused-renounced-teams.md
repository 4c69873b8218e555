# F674: the mixed simulation excused any team that had ever renounced its key

**Status:** fixed

**Found by:** an independent reading of the changed tests.

## How it showed
By reading. Such a team could be missing from a closed board's first group, even if it had had a new key since before the close.

## Cause
The judge noted who had sent a renunciation, and not when the team was without a key.

## Fix
After each block it notes the teams that have no key while a challenge is closed, and excuses only those, in that challenge.

## Cost
None.

## Tests
All the usual worlds of package `mixed` pass with the narrower excuse, so it had hidden no fault in those.
