# P271: a busy or cut-off hospital made its first report for an unlisted team, after its operator had required approval

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of P261 and P263, on real nodes.

## How it showed
An operator wrote `require_approval = true` before the hospital's first report, and an unlisted team then joined. Its score covered the hospital in 3 of 3 runs in which the node
was reading a large file for another challenge, and in 2 of 14 in which it was cut off. That breaks D62.

## Cause
Only a survey of the ledger looked for unlisted teams. Until the next one, the seat that was found under the old settings stayed ready.

## Fix
A new requirement drops the challenge's test set and its final's from the seats, until a survey under that requirement. A hospital that has reported in the challenge keeps them, as it must.

## Tests
`hospital.TestAFirstReportWaitsForASurveyUnderANewRequirement`, seen to fail without the fix. The case of being cut off was run seven more times on real nodes, and no score covered the hospital.
In the other case the team is now refused: see [P272](P272-a-list-waits-for-a-large-file.md).

## Cost
A busy node that is given a new requirement makes its first report in that challenge only once it has done with the large file.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, by reading. That found [P275](P275-approval-is-lifted-and-required-again.md). The node takes up to 2 s to see the new line. After a first report, see [S220](S220-a-list-that-cannot-be-posted.md).

An independent attempt on real nodes repeated the cut-off and the busy case once each, and in neither did the team's score cover the hospital. The new test passed 100 times on two busy cores.
