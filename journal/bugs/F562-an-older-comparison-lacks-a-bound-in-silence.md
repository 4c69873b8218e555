# F562: a comparison of version 2 got no erratum for its missing bound on withdrawals

**Status:** fixed

**Found by:** an independent attempt to break the fix of F482.

## How it showed
Without proofs of inference, a new comparison said that one hospital's withdrawals could move a difference by 0.012. An old one on the same board said nothing.

## Cause
Only the bounds that the old score stated were held against the newest.

## Fix
A comparison gets an erratum for each that it lacks.

## Cost
None.

## Tests
`score.TestAnOlderComparisonSaysWhatOneHospitalsWithdrawalsCouldDo` was seen to fail without the fix.
