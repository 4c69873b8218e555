# W280: one wild model took the ranks of useful ones, and could leave a final without a winner

**Status:** fixed in pass 2

## How it showed
In an attack on [W272](W272-a-blind-model-ranked-above-unknown-errors.md), a constant model with one wild prediction took first place from an honest one, by MAE, RMSE and R² alike.
That one had an R² of 0.6 on 100 records, 0.3 on 400, 0.1 on 2,000 or 0.05 on 10,000. Those are ordinary for a stay or a cost, so any losing team could have done it. That was worse than W272.

## Cause
W272 allowed for luck as if a blind model's figure and the baseline came from different records. They come from the same, so guessing mostly gains a share of the order of 1/n, and not 1/√n.

## Fix
The allowance is what random guesses can gain at five standard deviations. For RMSE and R² that is an R² of 25/n, or the share of the variance that one record has, up to the old allowance.
For MAE it is worked out from the truths. It is the same for every score of a group, so it changes no order.

## Tests
`board.TestAWildModelTakesNoRankFromAUsefulOne` was seen to fail without the fix. W272's test passes as it was, and `TestNoTryOfABlindModelIsClearlyBetter` holds its purpose.
`TestALuckyGuessAtOneRecordIsNotClearlyBetter` was seen to fail with 25/n alone.

## Cost
A wild model still takes the rank, though not the place in the list, of one that luck could match. With normal truths that is an R² under about 0.3 on 100 records, 0.14 on 400 and 0.02 on 2,000.
By RMSE or R² with a very long tail, it can be as much as before. So it can by MAE on two groups of equal size.

## What was tried and failed
With 25/n alone, one of 600 blind tries on a very long tail counted as clearly better. Undoing W272 would call a blind model the first.

## Attempts to break the fix
None yet by another reader. Its author made 600 blind tries on each of six kinds of truth, on 100, 400 and 2,000 records, and none counted as clearly better.
