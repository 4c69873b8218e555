# W120: a challenge whose intervals were chosen on a sample got no C-index

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of W101.

## How it showed
An attack on [W101](W101-events-in-one-interval.md) found it, on made-up records. Most patients left within days, and the hazard rose with the square of the time.
In the 8 intervals that were chosen on a sample of 2,000, no model had a C-index, and the trial stopped ordinary ones. The reference said that a sample avoids that.

## Cause
The intervals had equal shares of the events, whatever became of the censored. The first then held most of those, and W101 counts their pairs with its events as of unknown order.

## Fix
If 8 such intervals or more would leave over 0.175 of the sample's pairs in unknown order, the times of all the records help to place them, provided that leaves fewer. Any other grid is as it was.
Of 192 made-up studies with Weibull shapes from 2 to 3, in 8 or 12 intervals, 186 now have a C-index, each within 0.003. What is left is [W121](W121-steep-hazards.md).

## Tests
`trial.TestARisingHazardAmongShortStaysHasACIndex` and `challenge.TestIntervalsAllowForRecordsThatAreCensoredBeforeTheEvents` were seen to fail without the fix.

## Cost
The curves of such a challenge have fewer points among its late events. No rule of the ledger changed.

## What was tried and failed
Counting the pairs with a censored record for less. At 0.6 of their weight, 3 of 195 C-indexes that were given missed the limit, and at none, 88 of 348.

## Attempts to break the fix
It was run on 2,600 made-up studies with Weibull shapes from 0.5 to 6, and on 27 real ones against scikit-survival, with 8 intervals and more. No real study was refused, or lost its C-index to crowding.
The wrong figures that it found had other causes: [W103](W103-crowded-intervals.md) and [W134](W134-a-c-index-on-few-events.md).
