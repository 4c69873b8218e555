# F500: a last resort built on unused patches, and left healthy hospitals out

**Status:** fixed

**Found by:** an independent test of the fix of [K16](K16-the-search-misses-a-safe-sum.md), which caused it. No release had it, and nothing leaked.

## How it showed
Fifteen equal hospitals were in three cells, with a K of 5. Five were revoked one by one. Scores were then over 7 of the 10 others, where they had been over 9 before that fix.
After a sixth revocation the challenge took no submissions, where it had been scored over 6.

## Cause
Patches that no score had used were forgotten only if a search left no cohort ([S1220](S1220-patches-that-no-score-used.md)). The last resort nearly always finds some narrow one on top of them, and the next seal made them all permanent.
S1220's test asked only for some cohort. When its five revocations no longer needed a patch forgotten, they were replaced by seven that did, which hid the loss.

## Fix
A panel with unused patches always searches both with and without them. It keeps the cohort with more records, and on a tie the history with fewer patches.

We drew 300 runs of three to seven revocations on that panel, each followed by a score and one more revocation:

| | Hospitals summed, in all | Runs narrower than without a last resort | Runs with a cohort after one more revocation |
| --- | --- | --- | --- |
| No last resort | 2,625 | | 124 |
| K16's fix | 2,468 | 52 | 193 |
| This fix | 2,718 | 0 | 179 |

## Cost
More blocks have two searches.
A wider sum, once decrypted, can leave less room for a later loss. Of those runs, 16 had no cohort after one more revocation where K16's fix had one, and 3 where there was one without a last resort. In each, the score was over 8 or 9 hospitals instead of 5 to 7.
The rule leaves no healthy hospital out for the sake of a loss that may never come.

## Tests
`ledger.TestPatchesThatNoScoreHasUsedStandInNoCohortsWay` has both the five revocations and the seven, and requires a score over everyone left, with one patch.
Its five, and `TestALastResortDoesNotBuildOnPatchesThatNoScoreHasUsed`, were seen to fail without the fix.
