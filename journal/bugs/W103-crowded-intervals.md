# W103: crowded intervals can put a C-index past its limit

**Status:** open. If a survival challenge's intervals were chosen without a sample and crowd the events, a C-index can be published too low, by 0.007 at 0.7 and by up to 0.04 at 0.87, unless a large sample stops it; its interval is widened for that.

## How it showed
With 15% to 25% of the pairs in one interval, made-up models with a C-index of 0.87 lost up to 0.038, those of 0.79 up to 0.013, and those of 0.70 up to 0.002.
Of 34 real models in 8 intervals from the longest time alone, three lost 0.005 to 0.007. A gap of 0.008 passed 15 of 20 samples of 400.

## Cause
Extrapolation makes up for too little in an interval that holds a long tail of early events, and a small sample cannot tell the gap from chance.

## Fix
None below a quarter of the pairs. Above it, see [W101](W101-events-in-one-interval.md).

## Tests
`trial.TestASmallSampleLetsNoWrongCIndexOfAStrongModelThrough` is expected to fail.

## Cost
None.

## What was tried and failed
No share of the pairs parts the tables that miss from those that do not: gaps begin at 0.15, and intervals that fit reach 0.143. A limit that fell with the C-index would take the rank from the best models only.
What is left to try is to refuse a time to an event that has neither a sample nor a grid.
