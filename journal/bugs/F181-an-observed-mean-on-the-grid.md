# F181: the interval of an observed mean does not allow for the grid

**Status:** fixed

**Found by:** a reading that followed A3.

## How it showed
Truths of 13 on a grid of tens were plotted as 10, with the interval 10 to 10.

## Cause
The point took the grid's values for the truths.

## Fix
In version 3, its interval reaches to the ends of their rows.

## Cost
It is wider by about a step of the grid.

## Tests
`metrics.TestAnObservedMeanAllowsForTheGrid` failed before.
