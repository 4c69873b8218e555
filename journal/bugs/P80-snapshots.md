# P80: snapshots of whole machines fork the ledger until someone remembers better

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. If more than f members go back to snapshots together with their witnesses, they fork the ledger until a member or hospital that saw a later block reaches them, so keep the witness on another disk.

**Found by:** the work on the fix of P60, and later an independent test on real disk images.

## How it showed
Members went back to snapshots, which passed for the originals. Two shown scores vanished with no signature, and a new audit passed. That happened even beside a survivor that answered after 200 ms, and beside running hospitals.
If every hospital had lost its folder too, the same records gave a 17th score of 16.

## Cause
A snapshot keeps every bit of a file system. A member listened for a forgotten vote only for 200 ms of its start, passed over a block of a history that it had left, and took no proof from hospitals.

## Fix
[Rollbacks](../2027-01-09-rollbacks.md) has the design. A witness outside the data folder shows a member its own rollback before it votes. A hospital's witness is its last certificate, of up to 5 s before. Failing that, members and hospitals bring their certificates unasked, at any time.
A member signs nothing below one. If it has decided otherwise, it stops, passes the proof on, and goes on only through a signed recovery.

## What no program can do
Take two worlds. In one, a quorum of members loses power at a moment T, and starts again while everyone else is out of reach. In the other, snapshots of their machines, witnesses included, are taken at T,
scores are published, and the snapshots are restored while everyone else is out of reach. Everything that those members can read is the same in both, and they must go on in the first. So they fork in the second,
until one that saw a lost block is back. If none ever is, nothing shows it.

## Cost
Each precommit waits for one more sync. A start at which no f+1 peers are current waits up to 3 s for a peer that neither answers nor refuses. `--nothing-lost` is refused once a later certificate has been shown.

**Upgrade:** each member and hospital writes a folder `witness` beside its key. Install the new systemd unit, or set `witness` to a folder that it can write, best on another disk.

## Tests
`recovery/rollback_test.go`, `e2e.TestWitnessesOrHospitalsStopALedgerThatHasGoneBackToSnapshots`, and `e2e.TestAMemberWithAnotherHistorySaysSoAndIsNotReady`, which now also requires that the others stop, and that the first history can be kept.
`recovery.TestALongerHistoryThatWasLeftIsNotBelieved` required a member to vote on after proof of a fork. `TestALongerHistoryThatWasLeftStopsTheMember` has its place.
`e2e.TestHospitalsThatLoseTheirFoldersSpendNoBudgetAgainAfterSnapshotsAreRestored` stays marked, and now takes the witnesses away too.
