# W200: the two bins beside the spares could hide most of a poor model's error

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W170.

## How it showed
A model missed every truth by 60. Its team's first and last bins before the spares reached far out, and stood for the usual truths. It got an MAE of 6.5 and a rank.
Where the truths were closer together, it looked too fine for its table and took the first place.

## Cause
[W170](W170-wide-bins-take-a-place.md) did not count the outer side of those two bins, because the program's own reached far out too.

## Fix
That side counts as any other. Where such a bin of the program's holds enough of the sample to matter, it now ends soon after the sample does.

## Tests
`metrics.TestTheBinsBesideTheSparesGainAPoorModelNoPlace` and `TestPredictionsPastTheRangeGainAPoorModelNoPlace` were seen to fail without the fix.
`TestTheProgramsBinsAreNotWideForPredictionsAtTheEndOfTheRange` was seen to fail without the change to the program's bins.

## Cost
A model with many predictions at an end of the range, as for costs, gets other bins than before. One whose records crowd into such a bin, unlike its sample, can lose its rank.
Of 1,080 made-up settings in the program's bins, two more did. Both had a sample of 50, and predictions that were a tenth higher on the records.

## What was tried and failed
Counting that side only within the grid's range left the fault where the truths lie at its ends. Counting it without changing the program's bins took the rank from honest models of costs.

## Attempts to break the fix
By running: one long bin that holds a few wild predictions still hid half of an RMSE, which is [W230](W230-one-long-bin.md). The same runs attacked [W170](W170-wide-bins-take-a-place.md) and [W131](W131-too-fine-and-listed-last.md).
In the program's own bins, none of 3,717 made-up and real settings was taken for wide, with samples of 100 to 2,000 and tables of 16 to 64.
