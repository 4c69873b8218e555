# Z1: with noise and many classes, the stated bounds are up to eight times too small

**Status:** fixed

**Found by:** an independent test of the proofs and their bounds.

## How it showed
With 100 classes, a score said that 211 misreported records of 20,000 could move accuracy by 0.0013. They can move it by 0.0106.

## Cause
The bounds divided by the sums of a matrix whose negative counts had been raised to 0, which added 0.4σ records to each empty cell. Other bounds took the noisy counts for the true ones.

## Fix
In version 3, each bound divides by the signed counts less five deviations of their noise, or by the public number of records (`internal/eval/metrics/fewest.go`). The words round a bound up.

## Cost
With noise, a bound on a class of 50 times its noise is a tenth greater.

## Tests
`score.TestNoMisreportOrWithdrawalMovesAFigurePastItsBound` fails with `-figures 2`. With `-sets 250` it found no breach in version 3.
