# S197: a team that joins between a hospital's enrolment and its list of teams is not refused

**Status:** open. If a hospital's node dies between its enrolment and its list of approved teams, an unlisted team can join, and the hospital then reports for nobody until it approves that team.

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
It is what remains of [P263](P263-death-before-the-list.md). The node dies, or is cut off, between the two entries, and an unlisted team joins. The hospital then reports for no team until it approves that one.
It may be in a cell, so scores leave out that cell's hospitals, or wait. Its records are in no score against its will.
With no fault, a team has only the moment that the two entries take.

## Cause
The ledger takes a hospital's policy only after its enrolment, as a second entry.

## Fix
None. The enrolment would have to carry the policy, which changes a format and a rule of the ledger. The list now follows the enrolment at once.

## Tests
`e2e.TestATeamIsRefusedThoughAHospitalDiedBeforeItPostedItsList`, marked as expected to fail.

## Cost
None.

## What was tried and failed
Nothing was built. The ledger refuses a policy that comes before the enrolment.

## Attempts to break the fix
There is no fix to break.
