# X962: a member that missed a recovery told its operator to run another

**Status:** fixed.

**Found by:** reading the logs of [pairs and masks among drawn faults](../2027-01-08-pairs-and-masks-among-faults.md).

A newcomer started after a recovery, and logged that the ledger had stopped, while it ran. It took peers in a newer generation for peers that may not vote.
It then followed them by itself, so nothing was wrong or lost.

## Fix
It says nothing while a quorum is intact in a newer generation.

## Tests
`recovery.TestAMemberThatMissedARecoveryAsksForNoOther` was seen to fail.
