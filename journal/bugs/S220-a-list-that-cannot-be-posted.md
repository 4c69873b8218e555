# S220: a team is not refused while a hospital's new list cannot reach the ledger

**Status:** open. A new or shorter list of approved teams holds only once the hospital's node has reached the members, and a team that joins before then stays.

**Found by:** an independent attempt to break the fix of P263, on real nodes.

## How it showed
It is what remains of [P271](P271-a-first-report-under-a-new-requirement.md). An operator requires approval while the node is cut off, and an unlisted team joins. If the hospital has not reported, it stays out until it approves that team.
If it has, or the operator only took the team off a list that the node had checked already, the team's scores cover it.

## Cause
The members refuse a team by the list that the ledger has.

## Fix
None is possible while teams can join in a hospital's absence: the members cannot know of a line in a file that they have not been sent. Nor can a hospital that has reported stay out of one team's scores,
since the difference between two teams' would expose it. `tallyboard hospital enrol` returns only once the ledger has the list.

## Tests
`e2e.TestATeamIsRefusedThoughAHospitalCannotPostItsNewList`, marked as expected to fail.

## Cost
None.

## What was tried and failed
Nothing was built in vain. A node that has yet to report could stay out for any team that is taken off its list, but that would also shut out one that had joined with its approval.
The delay of a node that is only busy was removed: see [P272](P272-a-list-waits-for-a-large-file.md).

## Attempts to break the fix
There is no fix to break.
