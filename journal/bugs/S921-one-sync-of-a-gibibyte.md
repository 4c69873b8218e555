# S921: one sync of a gibibyte holds up light scores

**Status:** fixed.

**Found by:** `make test-large`.

## How it showed
Beside a model of 1,008 MiB, the slowest light score took 1.9 s, where the slowest alone took 0.5. The test allows a second more. Another run passed.

## Cause
We infer it from a trial without nodes. A member wrote the whole model into its pack, and then synced it. Beside four such writers, a sync of 4 KiB took up to 1.5 and 1.6 s. With a sync every 16 MiB, it took 0.3 and 0.6.

## Fix
A long blob is synced every 8 MiB. The slowest of 60 light scores then took 0.61 s. In one other run the disk fell under the members' reserve of 8 GiB, so they took no submissions, and one waited 20 s. The other 40 took at most 0.61.

## Tests
`packs.TestALongBlobIsSyncedAsItIsWritten` fails without the fix.
