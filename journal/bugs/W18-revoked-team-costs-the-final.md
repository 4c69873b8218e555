# W18: a team threw the largest healthy hospital out of a final by revoking its own key

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
The final was sealed without a hospital that delivered every 10 s and held 53% of the records.

## Cause
A revoked team's tallies became overruns, which hospitals do last, and that timer ran while they delivered the other finalists.

## Fix
A revoked team's tallies are like any others. In a final, the timer for overruns runs only while the hospital has nothing else due there.

## Tests
`ATeamThatRevokesItselfCostsTheFinalNoHealthyHospital`, seen to fail first.

Tests that changed: `overrun.txt` no longer shows a revoked team's submission as an overrun.

## Cost
A revoked team's saved models keep their turn, unless they do overrun or the members set them aside.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found no rule by which a team's revocation still touches a score. A real overrun's timer in a final does run while the hospital works for another panel, but it would
otherwise never end on a busy one. The fresh worlds of `mixed`, in which teams revoke themselves, left no healthy hospital out of a final.
