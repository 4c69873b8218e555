# L200: a newer backup that started late put the honest others on record, though they took its history

**Status:** fixed in pass 3

**Found by:** a reading of restores on the ledger.

## How it showed
In [P150](P150-a-newer-backup-that-starts-late.md)'s order, three of four members start on older backups, and a newer one comes while the ledger is quiet. All three went on record as having "voted twice", in two runs of two
on real nodes, with no liar. That breaks D18. In the guide's order, with the newest first by a second or by a moment, nobody did.

## Cause
The newer member's consensus gives the others the precommits for each block that they lack, and then the block. In between, CometBFT asks for a precommit for no block in that round. So each member signed that,
where its forgotten precommit was for the block. A running member went by a late peer's newest block only once it had heard that peer claim to be over two blocks ahead, which was too late.

## Fix
A member that starts among too few original folders gives no precommit for no block in a round in which a quorum has precommitted one. No start within f faults is of that kind.
The fix of [L202](L202-a-fork-while-catching-up.md) also has it sign nothing up to the late folder's newest block, a moment after that folder starts. The ledger's rule on double signing is unchanged.

## Tests
`consensus.TestARestoredMemberDoesNotPrecommitAgainstADecidedBlock`, seen to fail without the fix. It also requires the precommit after any other start, and where the quorum has precommitted no block.
That a start tells its signer is shown only by the runs on real nodes.

## Cost
None was seen.

## What was tried and failed
To withhold that precommit after every start was worked through, and not built. It would change each slow member's votes, for the sake of a case that only a restore has.

## Attempts to break the fix
With this fix alone, P150's order ran eight times on real nodes. Six had nobody on record. One forked at once, which is [L201](L201-on-record-after-a-fork.md)'s case, and one showed L202. With both fixes, 18 runs of 18 had no fork and nobody on record.
`e2e.TestTwinsAreExposedAndChangeNoScore` and `e2e.TestARestoreGoesOnThoughTheSurvivorHeardVotesForABlockThatIsLost` passed.

A hostile reading found no halt. The withheld precommit matters where a liar shows a quorum's precommits only to the restored member, as in [L151](L151-a-block-withheld-from-one-member.md), since the others then lack a third.
`consensus.TestARestoredMembersSilenceAfterADecisionStopsNobody` tries that, and the ledger went on in ten cases of ten. The vote to skip a round does not pass through this rule.
By reading, a start within f faults switches it on only if honest peers take over 3 s to answer, and then nothing depends on that precommit either. The test of twins passed again.
With the rule forced on in every member, 46 of the package's tests of locks, lost blocks, liars and restarts passed, three of them as the open bugs that they mark. Two that wait for this very precommit were left out.
