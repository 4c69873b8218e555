# S10: a postponed finalist, a tally without its coin, or a dead panel waited for ever, and quota was still taken

**Status:** fixed

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A postponed finalist was never scored once any hospital of the cohort was revoked, even one that had reported on it. A second score waited for a hospital that had lost its coin.
A panel that revocations had left without a cohort went on saving submissions.

## Cause
A revocation deleted counted reports everywhere. Nothing ended a second score. Saving never asked whether a cohort was possible.

## Fix
A revocation leaves a sealed final's counted reports alone. Such a second score is [dropped](S4-second-scores.md). A panel with cells and no cohort refuses submissions, which then take no quota.
What it has saved says that it waits for K new hospitals. A first score that needs a hospital without a coin waits, as for any that is silent.

A postponed finalist that a revoked hospital of the cohort had not finished can have no rank, as is shown below. From version 3 the rules drop it, also at the switch.
A wait for it then ends with the reason, no hospital owes it, its budget is freed, and its challenge is no longer running. The audit allows that only beside a finalist that is sealed over a revoked hospital.

## Tests
Seen to fail first: `APostponedFinalistOutlastsARevocation` and `AFinalistIsScoredThoughAHospitalIsRevokedWhileItIsPostponed`. `revocation.txt` has the refusal.
`AFinalistThatCanNeverBeRankedIsGivenUp` replaces a marked test that asked for a seal, which promise 65 forbids. The mixed simulation no longer excuses such a wait.

Tests that changed: the simulation allows a revoked hospital's counted report on a postponed finalist, and now requires such a finalist to be sealed.

## Cost
A postponed finalist can hold a report that was counted before its hospital's key was revoked, as the other finalists do.

## What was tried and failed
A trial sealed such a finalist over the widest part of the final's cohort that the rule against subtraction allows. The marked test passed, with 5 hospitals of 10, and a panel of 40 kept 35.
But that score is on other patients than the rest, so it has no rank among them, and its receipt rightly failed for breaking promise 65's one cohort. With 9 hospitals it still waited. The trial was undone.

No rule can give that finalist a rank:
1. Suppose that fewer than K hospitals have finished finalist X, and all have finished the others. The ledger cannot tell whether more ever will.
2. By promise 65, X must not stall the final. So the others are published over some cohort C of K or more, and some hospital h in C has not finished X.
3. Now h is lost for good. Only h had its records, so nobody can ever work out X's result on them, nor therefore on C.
4. A rank compares results on the same patients, so it would take all the finalists' sums over a new cohort without h. That gives the final two cohorts, and changes a published ranking.
   And if C is the whole panel and has fewer than 2K, a finalist's two sums differ by fewer than K hospitals, which exposes them.

Only step 2 is a choice. Without it, one team stalls the final for all the others until operators act. With it, the loss is one finalist's, and takes both a model that hospitals could not finish and a revocation.

## Attempts to break the fix
A hostile reading of revocations during a final, and of the refusal, found nothing beyond the open case.

An independent review checked the argument above, by reading only, and looked for a way round each step. Step 2 cannot choose C among those who finished X, since they are fewer than K, and h can be any of the others.
Keeping the other finalists' reports for a second sum does not help step 4: the rule against subtraction refuses that sum whenever C has fewer than 2K hospitals, whatever is kept.
A revoked hospital might still have its records, but the same case arises when it has not, so taking a report under a new key would be no cure. The argument holds.

## Tried again with version 2
By reading only, and nothing was changed. Leases, the standing cohort and [a patch where there is no cohort](S804-a-hospital-gone-from-every-cell.md) touch no step of the argument.
In the marked test, ten hospitals have one cell, so the only other cohort is five of them. A rank on those would need every finalist again, from a budget that has nothing to spare, and would give the final two rankings.
