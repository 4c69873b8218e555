# P1200: a lost score's reports could be summed again after a recovery

**Status:** fixed.

**Found by:** the independent reading of a fix for [S1000](S1000-noise-for-five-over-ten.md).

## How it showed
On real nodes, a score was published over ten hospitals, and the members then recovered from backups that were older than its submission. The team sent its model again, and one hospital brought nine reports from the old receipt.
A second score was published over five of them, though no hospital was running. So the budget was spent twice, against promise 347. With exact counts, the two sums could be subtracted.
It takes a recovery that gives blocks up, and one hospital or member that cheats.

## Cause
[P300](P300-a-second-seal-after-a-recovery.md) relied on `asked_again`, which tells attempts apart only within one history. A tally that is saved again begins at 0, and two recoveries from the same backups both give 1.
Hospitals retire their records after a fork, but reports are public, and members take them from any hospital, or fetch them on one member's vouch.

## Fix
A report names the generation that asked for it, and members take none of another for a tally that is collecting. No two recoveries have the same id. The rules did not change, nor did any report of a ledger that was never recovered.

| option | why not |
| --- | --- |
| Take a report only from its own hospital | One member's vouch still has the others fetch it |
| Draw `asked_again` from the plan's id | It has 32 bits, and a liar chooses its ticket in the plan. It also misses a tally that is saved again |

## What is left
Snapshots that pass for the originals fork the ledger with no new generation ([P80](P80-snapshots.md)), so this does not cover them. Receipts and the audit do not check a report's generation.

## An independent reading
It found a way round the fix, by the lost blocks' vouches, which is [P1280](P1280-vouches-from-lost-blocks.md). Otherwise every report passes the check before a member vouches for it, however it came.
A hospital that is behind is acknowledged and reports again, a member that is behind says so, and neither is blamed. A sealed tally's reports still rebuild. Those cases were only read.

## Tests
`e2e.TestALostScoresReportsDoNotCountWhenItsModelIsSentAgain` and `TestALostScoresReportsDoNotCountAfterASecondRecoveryFromTheSameBackups` were seen to fail.
