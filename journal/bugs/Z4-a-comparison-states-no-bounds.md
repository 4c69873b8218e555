# Z4: a comparison does not say how far withdrawals or misreports could move it

**Status:** fixed

**Found by:** an independent test of the proofs and their bounds.

## How it showed
Withdrawals that the terms allow gave two equal models a clear difference of 0.010, and the score stated no bound.

## Cause
Bounds were worked out only for the tables of one model.

## Fix
In version 3, a comparison, its tables and its subgroups have `could_move` for each difference, by the same path as a score's, and it has `one_hospital_could_move`.

## Cost
None.

## Tests
`score.TestNoMisreportOrWithdrawalMovesAFigurePastItsBound` fails with `-figures 2`.
