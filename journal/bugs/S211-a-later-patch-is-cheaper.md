# S211: a later outage can leave the scores since a revocation ranked apart

**Status:** fixed in version 2

**Found by:** the work on the fix of S210.

## How it showed
On the rules alone, one of 20 hospitals was revoked, and scores covered 3,700 records. Another was away for two seals, and got a patch that held both.
Once it was back, scores covered 3,800 records, and the earlier ones were not scored again, against promise 114. No count is wrong.

On the rule against subtraction alone, 600 random panels of 12 to 31 hospitals each had one outage, one revocation, and then three outages of two seals each. The cohort grew in 131.
In the first five of those, it grew by 20 to 140 records, which was under 3%.

An independent attempt then showed that it can be far more. On real nodes with 14 equal hospitals and two revocations, three scores stayed on 1,500 records while later ones had 2,700.
On the rule alone, the cohort grew in 108 of 5,303 panels of 11 to 22 hospitals, and in three by over 10%.

## Cause
No patch is made for the revoked hospital if it would win back under 3% of the records, and the search for one is not exhaustive. A patch for a later outage holds the revoked
hospital too, and can be cheaper to leave out than what was left out before. Nothing looks back at scores that were the widest when they were sealed.

## Fix
Whenever a panel's standing cohort changes, a sweep queues every score that the new one would widen, and a submission can be scored once over each cohort
([the entry](../2027-01-08-a-board-that-stays-whole.md)).

## Tests
`ledger.TestALaterOutageLeavesNoScoreSinceARevocationRankedApart` has lost its mark, and is otherwise unchanged.

## Cost
A second score for each submission since the revocation, from spare budget. Promise 110 allows one for each cohort.

## What was tried and failed
Where the two cohorts have the same number of records, the older now stays ([S212](S212-a-tie-between-patches.md)). The rest was on paper, and each way changes the design.
- To keep the older cohort when the newer is wider would leave out more than the rule against subtraction requires, against promise 14.
- To score them all again would spend a second score on every submission since the revocation, for a few more records. Those that have had theirs would still be
  ranked apart, since a third is another try at a sampled proof, against promise 110.
- To queue only those that have had no second score, and only if the cohort grows by 3% or more, would narrow it. The rules keep no list of such scores, and that was not built.

## Attempts to break the fix
The fix was run on the rules alone. Before it, an independent attempt repeated the case of 14 equal hospitals in both of two runs on real nodes. Without the outage, all six scores after the second revocation were ranked together.
