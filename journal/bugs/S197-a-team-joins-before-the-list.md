# S197: a team that joins between a hospital's enrolment and its list of teams is not refused

**Status:** fixed in version 2

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
It is what remains of [P263](P263-death-before-the-list.md). The node dies, or is cut off, between the two entries, and an unlisted team joins. The hospital then reports for no team until it approves that one.
It may be in a cell, so scores leave out that cell's hospitals, or wait. Its records are in no score against its will.
With no fault, a team has only the moment that the two entries take.

## Cause
The ledger takes a hospital's policy only after its enrolment, as a second entry.

## Fix
An enrolment carries its policy, and the ledger takes both or neither. See [enrolment by command](../2027-01-08-enrolment-by-command.md).

## Tests
`ledger.TestRecordsAndTheirPolicyAreTakenTogetherOrNotAtAll`; `e2e.TestOnlyTheCommandEnrolsAndItsListOfTeamsHoldsWhenItReturns`.

## Cost
None.

## What was tried and failed
Nothing was built. The ledger refuses a policy that comes before the enrolment.

## Attempts to break the fix
A bad policy beside good records, and the reverse, each leave the ledger unchanged.
