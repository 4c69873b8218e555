# F671: a patch for an absence that had passed stood in the way of a revocation's

**Status:** fixed

**Found by:** an independent test, as a lead.

## How it showed
On the rules alone, two of 15 hospitals in three cells were gone, and got a patch. They returned in one block, before any score had lacked it. We then drew 200 runs of one to seven revocations.
Against the same panel with no absence, 36 had a narrower cohort, such as 5 hospitals for 9, and one had none.

## Cause
An unused patch is forgotten only by another search ([S1220](S1220-patches-that-no-score-used.md)). A return brought one only if some hospital was still gone or revoked. Otherwise the next seal, over everyone, made the patch permanent.

## Fix
A return brings a search if the panel has unused patches. With the patch forgotten, all 200 runs were as wide as with no absence.

## Cost
One more search. If another panel's has begun a pause, and a seal within those 3 s lacks some hospital, the patch still becomes permanent.

A patch that a score has lacked can never be forgotten, since that sum is known. The same 200 runs then gave the same 36 and one. In that one, 16 sums passed `Exposed`, which is what is left of [K16](K16-the-search-misses-a-safe-sum.md).

## Tests
`ledger.TestAnAbsenceThatHasPassedLeavesNoUnusedPatch`, seen to fail without the fix. It also wants a patch kept that scores have lacked.
