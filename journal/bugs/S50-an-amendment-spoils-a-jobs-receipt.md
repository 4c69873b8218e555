# S50: an amendment made a job's receipt fail while it was being fetched

**Status:** fixed in pass 1

**Found by:** a hostile reading.

## How it showed
A hostile reading found it. If the challenge was amended after a client had the head of a job's receipt, each later round was refused with
"the round ran on other terms than the job's", from every honest member. `train` then saved no model, and `audit` would have reported a finding.

## Cause
Each round comes with the challenge as it stands when that round is fetched, and was held to the whole of the spec in the head.

## Fix
The two may differ in what an amendment can change, on none of which training depends.

## Tests
`jobreceipt.TestAnAmendmentBetweenItsPartsDoesNotSpoilAJobsReceipt`, seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. The fields that may differ are those that an amendment changes, and no plan of a job reads one.
