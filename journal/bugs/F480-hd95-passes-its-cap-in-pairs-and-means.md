# F480: intervals of HD95 passed its cap in comparisons, and in a mean over regions

**Status:** fixed

**Found by:** a reading of the fix of [E12](E12-masks-give-empty-lines-and-pass-their-cap.md).

## How it showed
With a cap of 20, a difference had the interval 18.6 to 22.3, one model of a pair 18.4 to 23.6, and a noisy mean over two regions 18.6 to 21.3. No interval missed because of this.

## Cause
Only a single region's interval in a score was cut off.

## Fix
All four go through `Interval.withinCap`. Scores of version 2 keep theirs.

## Tests
`score.TestNoIntervalOfHD95PassesItsCap` failed without the fix, in 24 places.

## Cost
None.
