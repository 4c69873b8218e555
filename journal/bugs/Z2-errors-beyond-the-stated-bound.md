# Z2: misreports move RMSE beyond the stated bound

**Status:** fixed

**Found by:** an independent test of the proofs and their bounds.

## How it showed
With 115 records misreported, RMSE moved by 23.5, where the score allowed 16.6.

## Cause
The bound took a liar to choose a false prediction, whose error its truth limits. But a hospital commits to each record's error apart from that, and could choose any on the scale.

## Fix
In version 3 the bound takes each error across the whole scale. Since [Z5](Z5-impossible-totals-in-a-subgroup.md), a hospital's errors must also suit its truths, so the liars of the case cannot make a report.

## Cost
The bounds on RMSE and the mean error are up to twice as great, and that on R² up to four times.

## Tests
`score.TestNoMisreportOrWithdrawalMovesAFigurePastItsBound` fails with `-figures 2`, for RMSE, R² and the mean error.
