# J7: a hospital's new policy ended a job that it allowed

**Status:** fixed

**Found by:** an independent test of training, on real nodes.

## How it showed
In one edit a hospital dropped a team whose job cost 6, and lowered its budget to 4. It was taken out of another team's job too, which cost 1, and that was stopped.

## Cause
The newer job was held against a total that still had the cost of the older one.

## Fix
Under rules 3 the hospital keeps each job, oldest first, that its policy allows beside those that it has kept. To leave unlisted jobs first would not have been enough: an older job that is too costly by itself did the same.

## Cost
None.

## Tests
`ledger.TestANewPolicyEndsOnlyTheJobsThatItCannotAllow`.
