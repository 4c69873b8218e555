# S196: narrowing consent to one running job, while the node was stopped, ended that job

**Status:** fixed in pass 4

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
The ledger's policy listed a team whose job was running. The operator stopped the node, replaced the team with that job's id, and started it. The node posted a policy that allowed nothing, and the job ended after 5 to 8 of 500 rounds.

## Cause
The settings at a start may only narrow the ledger's policy ([P35](P35-a-restore-widens-training.md)). Teams were compared with teams, and ids with ids.

## Fix
A job also stays if one policy names its id and the other lists its team, as the ledger proves it.

## Tests
`e2e.TestAJobThatBothPoliciesAllowOutlastsAStart`, seen to fail without the fix. It tries both directions, and an id of no job. The first case was run again on real nodes, and the job went on.

## Cost
One reading of the ledger for each such id, whenever the node compares the two policies.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, by reading.

An independent attempt on real nodes killed a node three times under running jobs, and started it on teams swapped for ids, on ids swapped for teams, and on any team.
The two jobs that both policies allowed ran all 500 rounds, a third ended when it was left out, and its team's next job was refused though the settings at a start listed that team again.
