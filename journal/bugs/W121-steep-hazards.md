# W121: a steep hazard among short stays could leave a challenge no C-index

**Status:** fixed in pass 2

**Found by:** the work on the fix of W120.

## How it showed
With the fix of [W120](W120-short-stays-and-late-events.md), 111 of 256 made-up studies with Weibull shapes from 3.5 to 6 had no C-index in 8 or 12 intervals. None that was given missed its limit.

## Cause
So few are still followed when the events come that over a quarter of the pairs share an interval, and [W101](W101-events-in-one-interval.md) then leaves the figure out. `challenge check` did not foresee that.

## Fix
The default number of intervals is raised, to 32 at most, until no more than a fifth of the sample's pairs share one. If that fails, or the organiser's own `steps` or `grid` does no better, the challenge's file is refused,
with what to give. So is a sample with under 20 events, which says too little.

## Tests
`trial.TestASteeplyRisingHazardAmongShortStaysHasACIndex` lost its mark. It and `challenge.TestIntervalsThatASampleShowsToGiveNoCIndexAreRefused` were seen to fail without the fix.

## Cost
Such a challenge has a larger table, and so more noise, which `challenge check` forecasts. An organiser who wants a coarse C-index in few intervals must ask for under 16 bins.

## What was tried and failed
Moving each end to where it leaves the fewest pairs: at a shape of 6, the best 8 intervals still left a third. It also fits a small sample too closely.

## Attempts to break the fix
Its formerly marked test was read against its earlier text, and lost only its mark. It has just enough events for a C-index, which is one reason why small tables keep the rule of [W134](W134-a-c-index-on-few-events.md) as it was.
