# W280: one wild model took the ranks of useful ones, and could leave a final without a winner

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of W272.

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
A second reading found no new bug, and saw the first test fail without the fix. It made 12,000 blind tries on eight kinds of truth, on 5 to 2,000 records: normal, two long tails, mostly 0, rare,
whole days, two groups and constant. They guessed for one record, a few or all. None panicked, and none counted as clearly better.

It also set a wild model beside honest ones, by each of the three errors, in 159 cases where the honest one alone has a rank. That rank was taken in 88 without the fix, and in 31 with it. The wild model was never listed first.
**The cost above is met on ordinary costs.** With log-normal truths whose logarithm has a deviation of 1, an R² of 0.06 on 10,000 records lost its rank by RMSE and R², though not by MAE.
No model with an R² over 0.1 lost one. Only one target was tried, with no clipping.

Its author made 600 blind tries on each of six kinds of truth, on 100, 400 and 2,000 records, and none counted as clearly better.

In the third pass, 37,800 more blind tries found nothing. Each guessed the truths themselves, shuffled and drawn towards the mean or the median, on 30, 100 and 400 records, with seven kinds of truth:
normal, two long tails, two and four equal outliers, three groups, and mostly 0. They had one target or two in 32 bins, or one that was clipped in 16. None counted as clearly better by any error.
Noise was not tried. `make test-outcomes` passed on this fix.
