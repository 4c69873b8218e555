# F362: a restart let a member that had left go before the others had its blobs

**Status:** fixed.

**Found by:** an independent reading of changes of members.

## How it showed
A member that had been replaced, and restarted before its release, stopped for good and told its operator to destroy its key. A member that stayed, and restarted 16 blocks after the handover, released it without looking for any blob.
Those who leave may be the only honest holders of the last models and reports.

## Cause
Neither side stored how far the farewell had come, and both guessed from the height.

## Fix
Both store it. One that has left runs until it is released, and serves models even if consensus does not start. One that stays makes those who left its peers again if it lacks a blob that they may hold.

## Cost
Each member looks through its recent blobs once after the upgrade, if anyone has ever left. The wait still ends after ten minutes, since a key that has left must not stay a peer for ever. That takes more than f of the former members to be away for so long.

## Tests
`membership.TestAReplacedMemberStopsAndDoesNotStartAgain` and `TestARestartReleasesNobody`, both seen to fail.
