# F262: on a rare outcome, a comparison is sure of the wrong model

**Status:** fixed

**Found by:** an independent test of version 3's figures.

**Upgrade:** In version 3, the interval of a difference in a risk's Brier score or log loss is wider if a class has under 60 records.

## How it showed
On 300 records with a prevalence of 1%, 88 of 128 intervals of the difference in Brier score covered, and 22 had the wrong sign.

## Cause
A few positive records make the whole difference. A set that lacks them shows neither it nor its variance to a t-test.

## Fix
If a class has up to 30 records, the variance gets two more with the greatest difference that any record's two answers could have had, whatever its truth. That fades to none at 60. Noise hides the answers, so with it they have the greatest loss of any bin.
Numbers, masks and a loss over several classes are not covered: see [F199](F199-rare-records-make-a-difference-in-errors.md).

## Cost
Such comparisons less often tell two models apart.

## Tests
`score.TestADifferenceInLossCoversOnARareOutcome`.
