# F496: the outside check took an old file for a new submission's model

**Status:** fixed

**Found by:** the scenario *one-backup*, with seed 30034.

## How it showed
Promise 17 was found broken: "nobody sent" four tallies that were saved after a recovery. The teams had sent them.

## Cause
The check's own. A recovery that gives blocks up uses their tallies' numbers again. Since A4's fix the client replaces no file, so it keeps the new integer model under another name. The check still read the file that is named for the number, and so gave the old model's hash to the new one.

## Fix
It reads the file that the client names. Promise 17 is judged as before.

## Cost
None.

## Tests
That scenario and seed failed before, and held after.
