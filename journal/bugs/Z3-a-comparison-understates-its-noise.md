# Z3: a comparison's counts have 1.41 times the stated noise

**Status:** fixed

**Found by:** an independent test of the proofs and their bounds.

## How it showed
A score and its receipt said 24.5, and 640 agreements had a σ of 35.

## Cause
A table of risk without a loss gives half of its cost to its sums. The score described the tally's width, which none of its counts had.

## Fix
In version 3, `sigma` is the greatest that any count has. The words on lies about noise go by that in every version. The ε that such pairs spend was suspected too, and `privacy.TestTheEpsilonOfPairsHolds` already holds it by convolution.

## Cost
None.

## Tests
`score.TestAComparisonStatesTheNoiseThatItsCountsHave` fails with `-figures 2`.
