# S1: with noise, saved submissions were never scored, and outages spent other teams' scores

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With one hospital of ten revoked, 91 of 99 saved submissions waited for good. After an outage of 15 s, a team was refused after 6 of its 20 scores.
One heavy finalist stalled a whole final. A challenge with a budget for very few scores waited while any hospital was away.

## Cause
Noise was sized once, for nine tenths of all seats, the revoked among them. A smaller cohort could spend what other teams were promised, and waited when that was too little.

## Fix
Noise is sized for the widest cohort that the hospitals which are not revoked can make. A seal spends its own share, and what is promised to nobody.
When that is too little, the rules widen the tally's noise, forget its reports and ask again, for all of a final's tallies together (`ledger/widen.go`).
A final postpones a finalist rather than widen for it.

The tally keeps its id and number, so a hospital gets the same coin. The width is in the noise's seed, in each report and in each vouch.
A report with an old width is acknowledged, dropped, and accuses nobody. Members end their running sum, hospitals read the new width in their own record and start again,
and the audit judges a recorded lie by the width that its report names.

Promise 7 loses its exception for the budget, and promise 85 its words "a cohort that the budget cannot pay for waits". The requirements have no such exception.

## Tests
Seen to fail first: `ASubmissionThatIsSavedAfterARevocationIsPaidFor`, `WhatIsSavedAfterARevocationCanBePaidFor`, `AnOutageCostsNoTeamItsScores`, `AnOutageDuringOneTeamsScoresCostsAnotherTeamNone`,
`OneHospitalsClaimsDoNotSpendOtherTeamsScores`, `AHeldScoreIsSealedOnceOtherSealsHaveFreedItsCost`, `AFinalWithNoisePostponesAFinalistThatLeavesItTooFewHospitals` and `mixed.EveryFeatureTogether`.
New: `EveryPromisedScorePublishesDuringALongOutage`, `AReportFromBeforeAWideningNeitherCountsNorAccuses`, and on real nodes `e2e.WidenedNoiseIsSummedOnlyFromNewReportsWhileNodesFail`.
That one fails if members keep their old state, and if hospitals keep their old task.
`mixed` is part of `make test`, and passed 3,000 fresh worlds, with 2,624 widened seals.

Tests that changed:
- `budget.txt` and `budget-final.txt` pinned the wait and the lost score. They now report again, and show the seal.
- `e2e.AllKindsOfTargetTogetherUpToTheFinal` has its budget of 12 scores back.
- `ledgertest`'s `Vouch` gives a reference that names no width that of its tally. `ReportsWithTheWrongNoiseAreRefused` names the width in the report that it builds.
- The simulation's hospitals report again after a widening, and a seal must hold reports of its last width. A team is refused only when it has had all its scores, and on shared records a tally with noise must be sealed too. Both are stricter.
- `mixed` claims no honest overrun on a proved model, allows a revoked hospital's counted report on a postponed finalist, and checks the 75% limit at each seal.
  It excuses three waits, each worked out by itself: no safe cohort after a seal and revocations, one hospital over 75%, and the open case of [S10](S10-waits-for-ever.md). It also excuses a queue of second scores with no budget to spare.
- The history checker lets a width rise before the seal, to one that a smaller cohort calls for. Five planted bugs follow the lines that moved.

## Cost
Once the spare budget is gone, each score during an outage is computed twice, and has the noise that its cohort needs. That was not timed.
Reports, vouches, tallies and duties have new fields, and a key gives other noise than before.
Fewer than K claims of an overrun do not force wider noise, so with little to spare they split a cell after ten stall times, where other teams' budget paid before.

## What was tried and failed
Refusing to spend promised budget, and no more, published 2 of 40 scores while one hospital of ten was away. Sizing all noise for K makes it 2.9 times as wide at 40 hospitals.

## Attempts to break the fix
A hostile reading followed a report with the old width through the rules, members' running sums and disputes, the hospital's tasks, the audit and receipts, and found no way to sum, vouch for or accuse one.
Each report has fresh randomness for its ciphertexts and proofs, and noise from its own seed, so two of them cannot be subtracted. Each widening is for a tenth fewer hospitals at least, or for K, so they end.
A final that had to postpone a finalist could still wait for the budget: see [S30](S30-final-held-by-its-budget.md).

The changes to `mixed`, the simulation, the history checker and the two scenarios are those that the new rules need. The checker does not ask whether a widening was called for, only that its width suits some cohort.
