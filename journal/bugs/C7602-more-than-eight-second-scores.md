# C7602: more than eight second scores were at work

**Status:** fixed

**Found by:** an independent test, in one of 400 fresh mixed worlds.

## How it showed
Five second scores had their noise widened in one block, so their hospitals owed them again. Four more began in that block, which made nine where the rules allow eight. No score was wrong or lost, but a new submission could wait behind more work.

## Cause
`isMostlyReported` looks at a tally once in a block. Its answer outlasted `forgetReports`, so `roomToRescore` took those tallies to wait only for a few hospitals.

## Fix
That answer is forgotten with the reports.

## Tests
Seed 814482595817 of `mixed.TestEveryFeatureTogether`, which fails without the fix.
