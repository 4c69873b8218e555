# P263: a hospital that died between its enrolment and its list of approved teams was in the scores of a team that it never listed

**Status:** fixed in pass 4

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
A node with `require_approval = true` was killed just after it had enrolled. The challenge opened, and an unlisted team joined. The node started again, and reported on that team's models. That breaks D62.

## Cause
The ledger takes a policy only after an enrolment, and holds a team against it only as the team joins. The node also posted it only once all its sets were enrolled.

## Fix
The list is posted straight after the test set's enrolment. Until its first report in a challenge, the hospital reports on neither the test set nor the final's unless the ledger has its list,
and every team that has joined is on that list or is noted by the ledger as unapproved. It says which teams are not. No rule of the ledger has changed.

## Tests
`e2e.TestAHospitalThatDiedBeforeItPostedItsListReportsForNoOtherTeam`, seen to fail without the fix. In one more run of the first case the list was there before the kill, and the team was refused.

## Cost
The ledger keeps no list of the teams that have joined. So in an open challenge, such a hospital reads every tally on the ledger, 16 at a time, once for each start or command before its first report.
That was not measured on a long ledger, where by arithmetic it takes minutes. A hospital that has yet to report also stays out for a team that joined before the requirement was written, or, after a restart,
that has been taken off the list since. The unlisted team is still let in: see [S197](S197-a-team-joins-before-the-list.md).

## What was tried and failed
Nothing was built in vain. The board and the pending tallies are quicker to read, but lack a team whose submissions were all set aside.

## Attempts to break the fix
By its author, by reading.

An independent attempt on real nodes saw the first case hold, and a node on a ledger of 1,017 tallies ready 1.6 s after its start. It found that a requirement which is written before the first report
is not heeded while the node reads a large file for another challenge (3 of 3 runs), nor always as it returns from being cut off (2 of 14): an unlisted team's score then covered the hospital.
That is fixed: see [P271](P271-a-first-report-under-a-new-requirement.md) and [P272](P272-a-list-waits-for-a-large-file.md).
