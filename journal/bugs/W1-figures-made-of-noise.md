# W1: with noise, a model that ignores the patient got perfect figures and ranked first

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A model that flags nobody had a balanced accuracy of 0.999 for a true 0.5. With empty bins above the threshold, its best of 600 tries had an MCC and an average precision of 1.000.
On a few exact records, the interval of MCC missed in up to 70% of the scores that had one.

## Cause
Formulas divided by sums that were all noise. Nothing looked at how wide a figure's noise was, and a board ranked by the value alone.

## Fix
`metrics/doubt.go`, and "Figures that are left out" in docs/reference/metrics.md.
- A figure is left out, with its reason, if noise gives it a standard deviation over 0.04 (a tenth, for an error), or if it divides by a sum within 5σ of 0. So is a point of a curve.
- A mean over classes needs every class. Average precision pools the highest bins until they are clear of noise.
- Intervals widen near the limit, where being shown is itself a sign of luck, and for MCC on under ten records of a kind.
- A board gives no rank to a figure that is left out, or within 5σ of what ignoring the patient gets. It ranks nothing below such a score.

## Tests
`score.TestAConstantModelDoesNotBeatAGoodOneThroughNoise` was seen to fail. The other five that came with the bug already passed, since an earlier change had mended the case of two classes.
New: `metrics.TestWhateverNoiseLeavesIsNearAndCovered`, `metrics.TestIntervalsHoldWhereAFigureIsOftenUndefined` (seen to fail), `metrics.TestNoiseLiftsNoConstantTimeOrNumberClearOfChance` and `score.TestNoTryOfAConstantModelOutranksAGoodOneByAnyFigure`.

Tests that changed:
- `metrics.TestAClassThatNoiseSwampsWidensTheMeansInterval` wanted 0.9 shown for a true 0.6. It is now `TestAClassThatNoiseSwampsLeavesTheMeanOut`.
- `board.TestScoresAreRankedOnlyWithinACohort` and `board.TestCSV` expect no rank for a score with no figure.
- Python's `test_a_score_with_noise_says_so` expects the warning.
- The outside check of a board's order wants the scores with a rank first, and each part best first. It takes `not_ranked` to be about the board, as `rank` is.
- The tests that used the standard bins bring the same edges as their own.

## Cost
Small challenges with noise get fewer figures, and may have no ranks. With noise, a class that has no records costs balanced accuracy and macro F1. Time was not measured.

## What was tried and failed
Leaving figures out is not enough by itself: near the limit a good model's can be left out while a constant's is given, which then ranks first.

## Attempts to break the fix
A hostile reading swept the noise for means over 3 and 14 labels, for times and numbers in whole scores and subgroups, and for the points of three kinds of curve.
Means and two of the curves covered too little, which is W57. By reading alone, it found no bins that lift a model which ignores the patient to a rank.
The tutorial's `diagnosis` and `mortality` still get figures and ranks. The warning of a swamped class said that all figures which rest on it are left out, beside a balanced accuracy, and is reworded.
The changed tests are as strict, but for the outside check of a board's order, which would have passed a board with no ranks. It now wants a rank for each score that has the figure, unless noise could account for that.
