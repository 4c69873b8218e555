# W121: a steep hazard among short stays can leave a challenge no C-index

**Status:** open. If most patients are censored early and the hazard then rises steeply, a survival challenge can give no model a C-index and stop ordinary models, even with intervals chosen on a sample.

## How it showed
With the fix of [W120](W120-short-stays-and-late-events.md), 111 of 256 made-up studies with Weibull shapes from 3.5 to 6 had no C-index in 8 or 12 intervals. None that was given missed its limit.

## Cause
So few are still followed when the events come that over a quarter of the pairs share an interval, and [W101](W101-events-in-one-interval.md) then leaves the figure out. `challenge check` does not foresee that.

## Fix
None. More `steps` make the share smaller, as far as the table has room.

## Tests
`trial.TestASteeplyRisingHazardAmongShortStaysHasACIndex` is expected to fail.

## Cost
None.

## What was tried and failed
Three mixtures of the events' times with all the times did about equally well. A looser rule published wrong figures, as W120 says.
