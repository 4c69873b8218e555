# P1400: one hospital can read another's result

**Status:** fixed

**Found by:** an independent review of the known issues.

## How it showed
With hospitals of 50,000, 50,000, 300, 300 and 300 records, the first subtracted its own results from one score, and had the second's accuracy within 0.01.

## Cause
The limit of 75% counted the observer's own records as cover.

## Fix
It holds with any one other hospital's taken out. [The decision](../2027-01-10-one-hospital-is-no-cover.md) has the cost, and what becomes of a running challenge.

## Tests
`ledger.TestNoSumLetsOneOfTwoLargeHospitalsReadTheOther`, `cohort.TestNoHospitalCanSubtractItsWayPastTheLimit` and `e2e.TestAHospitalThatEarlierSumsExposeIsToldAndSummedNoMore`.
Tests whose panels stood at the old limit now stand at the new one.
