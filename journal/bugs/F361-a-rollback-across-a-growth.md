# F361: after a rollback across a large growth, the ledger stopped and could not be recovered

**Status:** fixed.

**Found by:** an independent reading of the fix of [P80](P80-snapshots.md).

## How it showed
Four members grew to thirteen, and went back to snapshots from before that. A certificate of the nine newcomers silenced the four. They named no problem, and `member recover` found nothing to recover.

## Cause
A member counted as a voter unless it found its own signature on a block that it lacked. Quorums of two rosters need not share a member.

## Fix
One that knows of a block which nobody in reach holds counts as no voter. The members say so, a plan is offered, and that does not tell hospitals that nothing is lost.

## Cost
None is known. A liar can only discount itself, as before.

## Tests
`recovery.TestFoundersThatWentBackToBeforeALargeGrowthCanRecover`, seen to fail, and `TestMembersThatOnlyLagBehindACertificateNeedNoRecovery`.
