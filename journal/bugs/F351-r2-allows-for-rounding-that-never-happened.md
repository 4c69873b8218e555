# F351: R² allows for rounding that never happened, and sound scores get errata

**Status:** fixed

**Found by:** an independent test of version 3's figures, as a lead.

## How it showed
On 5,000 whole numbers that each had a row of the grid, a sound interval of R² from 0.32 to 0.39 got the erratum that it would now be 0.15 to 0.50. No release had this.

## Cause
The allowance for the grid put each truth at an end of its row, whatever the target's `resolution`.

## Fix
It puts each at the furthest multiple of the resolution in its row. Nothing holds a hospital to that resolution, so the variance may be off by a further quarter of its square, which is three times what finer truths typically do.

## Cost
If a hospital's truths are finer than the resolution, and also heaped to one side of their rows, the interval can miss.

Other intervals stay as wide. Where a row holds several values, [the counts cannot show](F284-a-nearly-constant-model-gets-an-r2-above-0.md) where its truths lie, so an older score gets an erratum though it may be right.
Nor do they show the order of two events within one interval of time: in 8 intervals, version 2's C-index [covered 70% of the time](../2027-01-09-ranges.md).

## Tests
`score.TestR2AllowsLittleForRoundingIfEachRecordedValueHasARow`. `metrics.TestTheAllowanceForTheGridIsWhatRoundingCanDo` holds the allowance without a resolution to what some truths reach.
