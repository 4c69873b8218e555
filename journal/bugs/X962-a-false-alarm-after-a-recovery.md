# X962: a member that missed a recovery told its operator to run another

**Status:** fixed.

**Found by:** reading the logs of [pairs and masks among drawn faults](../2027-01-08-pairs-and-masks-among-faults.md).

A newcomer started after a recovery, and logged that the ledger had stopped, while it ran. It took peers in a newer generation for peers that may not vote.
It then followed them by itself, so nothing was wrong or lost.

## Fix
It says nothing while a quorum is intact in a newer generation.

That left the seconds in which members go over one by one, when neither generation has a quorum. The first in the new one, and those still in the old, all said that the ledger had stopped.
Now a member counts as voters those that are at its plan's base with a ticket in that plan, and says nothing while it has a signed generation to enter. An independent reading of this second part found no fault: it changes only what is said, and only for a generation that a quorum has signed. Its tests passed.

A member that has no vote may still be named while others are down for their restart, which is then true.

## Tests
`recovery.TestAMemberThatMissedARecoveryAsksForNoOther` and `TestMembersAskForNoOtherRecoveryWhileTheyGoOver` were seen to fail.
