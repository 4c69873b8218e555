# W71: a hospital fetched the finalists, and then changed its test set's class counts

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of W24.

## How it showed
After a change of key it moved only its final's records. After the close it fetched a finalist, and moved its test set with 100 positive records where it had 50.
That model could still be pending on the test sets, or be scored again.

## Cause
The fix of [W24](W24-class-counts-under-a-new-key.md) looked only at the seat on the tally's own panel.

## Fix
Members give no finalist to a hospital whose test seat is under an earlier key.

## Tests
`ledger.NoFinalistIsGivenToAHospitalWhoseTestSetCanStillChange`, seen to fail first. It did not run on real nodes.

## Cost
A hospital that has taken its test set out of its settings during a change of key must list it again to take part in the final.

## What was tried and failed
To refuse the late move instead would shut an honest hospital that was down until the close out of the scores that wait for it. That was not built.

## Attempts to break the fix
A test of a hospital with no test seat at all found [S40](S40-a-test-set-after-the-finalists.md). The other orders of moving the two seats were only read.
