# F670: a status asked for five new hospitals after four had joined

**Status:** fixed

**Found by:** an independent test, as a lead.

## How it showed
On the rules alone, a revocation left five hospitals no cohort. After each of four latecomers, the status and the refusal of new submissions still asked for five new hospitals.
They did so too after a fifth that held too many of their records to make a cell.

## Cause
The words gave K, whoever was waiting for a cell.

## Fix
They add how many have enrolled, and how many more it takes or that one is too large. So does the status of a panel on shared records that has no cell.
Under rules 2 the words are unchanged, since a client passes a refusal on only if f+1 members word it alike.

## Cost
None.

## Tests
`ledger.TestAStatusAsksOnlyForTheHospitalsThatAreStillLacking`, seen to fail without the fix.
