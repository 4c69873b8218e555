# F262: on a rare outcome, a comparison is sure of the wrong model

**Status:** fixed

**Found by:** an independent test of version 3's figures.

**Upgrade:** In version 3, the interval of a difference in a risk's Brier score or log loss is wider on few records.

## How it showed
On 300 records with a prevalence of 1%, 88 of 128 intervals of the difference in Brier score covered, and 22 had the wrong sign.

## Cause
A few positive records make the whole difference. A set that lacks them shows neither it nor its variance to a t-test.

## Fix
The variance allows for two more records with the greatest loss of any bin. Since [F199](F199-rare-records-make-a-difference-in-errors.md), that holds for every difference, whether or not a class is rare.

## Cost
Such comparisons less often tell two models apart.

## Tests
`score.TestADifferenceInLossCoversOnARareOutcome`.
