# X170: the outside check asked for a rank that noise could account for

**Status:** fixed in pass 4

**Found by:** a run of the outside check, whose own judge was wrong.

## How it showed
*aimed-noise* with seed 616381 was judged to break D15, since two scores had no rank. [The record of that run](../2027-01-05-outside-check.md#after-the-last-fixes-of-pass-4) has the figures.

## Cause
The judge was wrong. It worked out the noise from counts that it had not first made to add up to the number of records, as the documents say.

## Fix
It does that for a balanced accuracy. Its limits are as they were.

## Tests
That run's history, judged again, breaks no promise. The doctored history `good_noisy_score_has_no_rank` is still caught in it.

## Cost
None.

## What was tried and failed
Nothing. The judge's estimate for an AUROC is unchanged.

## Attempts to break the fix
The cause and the remedy were found by one who wrote none of the product, and held against the documents by another. No scenario was run again with it.
