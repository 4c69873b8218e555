# F660: an older score's bound on all hospitals' withdrawals got no erratum

**Status:** fixed

**Found by:** an independent test of the errata, as a lead.

## How it showed
A score of version 2 said that one hospital's withdrawals could move its C-index by 0.0104, "and all together by 0.0520". Its erratum raised the first to 0.0373, and left the second, which would now be 0.1864.

## Cause
Without proofs of inference, that bound is only in the words of the score's proof. Errata were worked out from its fields.

## Fix
A score keeps the bound that its words state, and gets an erratum if the newest is a tenth greater. An older comparison, which states none, gets one too.

## Cost
None.

## Tests
`score.TestAnOlderScoreSaysWhatAllHospitalsWithdrawalsCouldDo` was seen to fail without the fix.
