# S10: a postponed finalist, a tally without its coin, or a dead panel waited for ever, and quota was still taken

**Status:** open. If a final is sealed without a model that some hospitals could not finish, and one of those is then revoked, that model never gets a rank; its status says so.

## How it showed
A postponed finalist was never scored once any hospital of the cohort was revoked, even one that had reported on it. A second score waited for a hospital that had lost its coin.
A panel that revocations had left without a cohort went on saving submissions.

## Cause
A revocation deleted counted reports everywhere. Nothing ended a second score. Saving never asked whether a cohort was possible.

## Fix
A revocation leaves a sealed final's counted reports alone. Such a second score is [dropped](S4-second-scores.md). A panel with cells and no cohort refuses submissions, which then take no quota.
What it has saved says that it waits for K new hospitals. A first score that needs a hospital without a coin waits, as for any that is silent.

## Tests
Seen to fail first: `APostponedFinalistOutlastsARevocation` and `AFinalistIsScoredThoughAHospitalIsRevokedWhileItIsPostponed`. `revocation.txt` has the refusal.
Still marked: `APostponedFinalistOutlastsAHospitalThatHadNotFinishedIt`.

Tests that changed: the simulation allows a revoked hospital's counted report on a postponed finalist, and now requires such a finalist to be sealed.

## Cost
A postponed finalist can hold a report that was counted before its hospital's key was revoked, as the other finalists do.

## What was tried and failed
The open case was argued, and not built. The other finalists' sums over the whole cohort are public, so this one can only be sealed without a whole cell of K or more. It would then cover other patients,
and could not be ranked with them, against promise 65's one cohort. Without postponing, one finalist stalls every final until operators act, against the same promise.

## Attempts to break the fix
A hostile reading of revocations during a final, and of the refusal, found nothing beyond the open case. The simulation and `mixed` excuse only a finalist that a revoked hospital of the cohort had not finished.
