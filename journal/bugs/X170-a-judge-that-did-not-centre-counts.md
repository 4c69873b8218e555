# X170: the outside check asked for a rank that noise could account for

**Status:** fixed in pass 4

**Found by:** a run of the outside check, whose own judge was wrong.

## How it showed
*aimed-noise* with seed 616381 was judged to break D15, since two scores had no rank. [The record of that run](../2027-01-05-outside-check.md#after-the-last-fixes-of-pass-4) has the figures.

## Cause
The judge was wrong. It worked out the noise from counts that it had not first made to add up to the number of records, as the documents say.

## Fix
It does that for a balanced accuracy and for an AUROC, and allows for the noise that this takes off. Its limits are as they were: six standard deviations, and at most 0.2.

## Tests
That run's history, judged again, breaks no promise. The doctored history `good_noisy_score_has_no_rank` is still caught in it.

## Cost
None.

## What was tried and failed
The first fix centred only the counts of a balanced accuracy, and still overstated their noise.

## Attempts to break the fix
The cause and the remedy were found by one who wrote none of the product, and held against the documents by another.

An independent reading on 2027-01-06 found the first fix right, but **incomplete, and very slightly less strict.** It simulated noisy scores of 1,400 to 3,100 records, and worked out their noise by the documents.
The table has the lead, in true standard deviations, up to which the judge lets a score go without a rank. Under 5 it could raise a false alarm. It also has how many scores that were due a rank could have lost it unnoticed.

| judge | lead, for 30,269 balanced accuracies | unnoticed, of 15,726 | lead, for 6,131 AUROCs | unnoticed, of 3,383 |
| --- | --- | --- | --- | --- |
| before | 4.7 to 8.6 | 3,033 | 4.9 to 7.4 | 505 |
| first fix | 5.0 to 7.4 | 3,077 | 4.9 to 7.4 | 505 |
| now | 5.0 to 6.0 | 2,516 | 5.0 to 6.0 | 460 |

So the AUROC's raw counts had the same fault. The same reading mended both. With that, D15 held in 157 histories of that day, which had 114 AUROCs and 32 balanced accuracies with noise and no rank.
All 37 doctored histories of *self-test* were still caught, in each of four runs. `good_noisy_score_has_no_rank` is past the limit of 0.2, so it does not test the estimate itself.
*aimed-noise* with seed 616381 held under the first fix. Its first history was not at hand to be judged again.

An independent attempt then read the last edit, and simulated 5,000 noisy scores of its own, with the noise worked out numerically. The judge raised no false alarm, and allowed a lead of 5.0 to 6.0 standard deviations, where the first judge allowed 4.7 to 9.6.
Of 3,232 scores that were due a rank, it catches the loss of 74 that the first judge missed, and misses 9, all within the stated six, for which that judge had understated the noise. So its limits are the same, and it is stricter on the whole.
