# G5: a submission that was set aside won the final

**Status:** fixed

**Found by:** an independent test of the ledger's rules, on real nodes.

## How it showed
The members set a pending submission aside as hostile, three seconds after the close. Its finalist was scored, and had rank 1.

## Cause
A set-aside reached a finalist only as that was made.

## Fix
Under rules 3, a motion that names the submission, or calls any of its tallies hostile, reaches all that are unsealed or yet to come. The refusal for a sealed submission names those that can still be set aside.

## Cost
None.

## Tests
`ledger.TestASetAsideReachesWhatCameOfItsSubmission`, which also audits each case.
