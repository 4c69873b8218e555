# F486: a figure that is hardly ever shown can be wrong whenever it is

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. A figure that noise leaves out of over 99 scores in 100 can miss its interval more often than it should in the few that show it.

**Found by:** the search of [F483](F483-a-figure-loses-its-range-beside-other-tables.md), after its fixes.

## How it showed
Of 600 scores, five showed one model's specificity in a subgroup, and three of those missed. Ten other figures were shown once in 600, and missed.

## Cause
An interval allows for at most four deviations of noise. If it takes nearly as many to let a figure through, most of those that come through have more.

## Why no fix is possible
For any allowance there is a set so small that only a draw beyond it is shown, and that score has the counts of a larger set with an ordinary draw. So a figure near its limit could cover on every set only with an interval that has no end.
To leave such figures out only moves the limit. Where a figure was shown in over one score of 100, that search found no clear excess of misses.

## Tests
`metrics.TestAFigureThatIsHardlyEverShownCovers` is marked as expected to fail.
