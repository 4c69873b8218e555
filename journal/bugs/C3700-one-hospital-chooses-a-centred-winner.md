# C3700: one hospital could choose the winner of a centred round

**Status:** fixed

**Found by:** an independent test of the centred round, before it became a default.

## How it showed
With the template's 10 withdrawals, a hospital could take 8 to 10 whole records' losses off one finalist, which is 6 to 8 deviations of the sums' noise. No coin picked the direction.
Simulated on the real fields, the true second then won every time, and the true sixth 88% to 100% of the time. `tied` allowed for it, but the order did not.

## Cause
Withdrawals were adjustments, as in a score: one for each finalist, bounded and otherwise free. We had narrowed the bound to the top class's length, and expected that to be a quarter of a record. On real fields it is 0.6 to 1.

## Fix
Terms with a centred round allow at most two withdrawals, which are about 1.4 deviations, as ten are in a plain final. The true sixth then wins 0% to 75% of the time, where in a plain final it wins 34% to 47%.

The first fix proved whom a step leaves out. That [showed withdrawals](P3900-a-withdrawal-made-a-step-late.md), and was [taken back](../2027-01-10-a-withdrawal-during-a-step.md).

## Tests
`ledger.TestTermsThatCannotHaveACentredRound`, `ledger.TestWithdrawalsMoveACentredSumByUnderTwoDeviations`, `challenge.TestTheTemplateCentresAFinalWhoseOrderNoiseWouldLimit`.
