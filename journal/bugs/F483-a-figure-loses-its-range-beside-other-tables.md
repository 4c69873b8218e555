# F483: a figure lost its range for noise in a score with several tables

**Status:** fixed

**Found by:** running the doubtful cases of the test of coverage on thousands of test sets, and then every kind of target over up to 25 widths of noise, which finds those at which a figure is seldom shown.

## How it showed
With three classes, each with a table of risk, macro F1 was 0.63 to 0.68 for 0.51 whenever noise lent a rare class enough records. Of 36 intervals that were shown, 5 missed. In a mean over two labels, about half did. No release had the range.

## Cause
Near any reason to be left out, an interval holds the figure's [range](../2027-01-09-ranges.md) over four deviations of noise. A score's own figures go through a mean as soon as it has two tables, even a mean of one, and the mean dropped that range.

## Fix
A mean of one keeps it. A mean of several is left out whenever one table's figure is undefined, so it adds, in squares, the further reach of each table that 1.3 times the noise would make so.
Doing that from twice the noise, as for a single figure, made a mean over five labels cover every time, which `metrics.TestCoverageOfAMeanOverLabels` refuses.

## Cost
Those intervals are wider. Every figure is shown exactly as often as before, in the 12,707 counts of that search.

## Tests
`metrics.TestAFigureKeepsItsRangeBesideOtherTables` failed without the fix, alone and in a mean.
