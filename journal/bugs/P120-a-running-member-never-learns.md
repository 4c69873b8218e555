# P120: a member that ran on through a fork denied it until its next start

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of P111.

The fix below is gone. Since pass 3 a restore is on [the ledger](../2027-01-05-restores.md), and that entry says what became of the tests.

## How it showed
An attack on [P111](P111-a-member-judges-once.md) found it, on real nodes. One of four members was cut off while the others gave a score and went back to their backups. It then followed the new history, and knew of no restore.
Later, with all four up, another lost its disk and a third denied the restore. A hospital with no memory was ready to report on the same records. That breaks D13.

## Cause
A member that was sure at its start never asked again. So it stood in for a second liar for as long as it ran.

## Fix
It goes on asking its peers, at first every few seconds and then about once a minute, and keeps what f+1 of them say. Those answers never make it unsure, or note a restore of its own.

## Tests
`e2e.TestAMemberThatRunsOnLearnsOfAFork` and `recovery.TestARunningMemberTakesARestoreFromEnoughPeers`. Both were seen to fail without the fix, the first with a wait of 10 s in place of its wait for the member's file.

## Cost
One or two calls a minute to each peer, whose answer holds its newest block. A liar can make each as large as at a start, and none is kept.
A false restore, as in [P101](P101-a-member-misses-a-restore.md), now reaches the other members without their starting again.

## What was tried and failed
Nothing.

## Attempts to break the fix
**Two succeeded,** in that one honest member could be brought to a false note, which f liars can now spread: [P130](P130-a-founder-notes-a-restore.md) and [P131](P131-quick-liars-beside-a-newcomer.md).
The spread itself was kept. That member and the liars are enough to convince a hospital without it, and a restart spread it before.

Liars alone changed nothing in an hour of five kinds of lie, among 4 and 12: `recovery.TestFLiarsChangeNothingInAnHourOfQuestions`.
On 12 real members, three liars told of a restore in answers of 30 MiB for 75 s. The others went from about 130 MiB to at most 591 MiB, and a hospital with no folder was ready. That was not run under load.
On 4 and on 12 real members, f liars said all along that they were on copies after a restore. Through a replacement and a kill, with those two fixes, nobody noted one, and a hospital with no folder was ready. Those runs are not kept, since a slow peer would make them P101.
