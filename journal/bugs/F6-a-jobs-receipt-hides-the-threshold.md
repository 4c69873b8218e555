# F6: a job's receipt did not say that fewer members can decrypt

**Status:** fixed

**Found by:** an independent test of changes of members, on real nodes.

## How it showed
After growth from four to seven, a score's receipt said that three could decrypt, and a job's under the same key did not.

## Cause
The steps of each round's check were dropped.

## Fix
A job's receipt has the step `key` where that is so.

## Cost
None.

## Tests
`jobreceipt.TestAJobsReceiptSaysIfFewerMembersCanDecrypt`.
