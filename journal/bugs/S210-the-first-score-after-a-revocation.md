# S210: the first score after a hospital's revocation was ranked apart for good

**Status:** fixed in pass 4

**Found by:** an independent test of the core, on real nodes.

## How it showed
One of 20 hospitals had been away once. The members then revoked another, and four teams submitted in turn. The first score covered 3,540 records, and the other three 4,020.
The first stayed in a group of its own and was never scored again, against promise 114. No count was wrong.

## Cause
A patch was searched for only when two seals in a row lacked the same hospitals. Until then the rules took the cohort without a patch for the widest that there could be.
So they queued no score that lacked only revoked hospitals. They also took a score out of the queue, dropped a second score, or sealed one, on that narrower cohort.

## Fix
A revocation makes a search due on each of the hospital's test panels (`internal/ledger/patch.go`). It runs before any of those four decisions, and needs no seal.
It is the same search as before, so the rule against subtraction admits the patch as it does any other. It is rationed with the others.
During a pause the panel waits for its turn. A first score is then sealed and queued, and a second one waits.

## Tests
`ledger.TestScoresAroundARevocationAreRankedWithLaterOnes` has each of the four, in one challenge and in three. All eight cases were seen to fail without the fix, as was
`ledger.TestSearchesAfterARevocationAreRationed`. The simulation now follows a patch that no seal made, and still holds later seals to its twin.
The first case was run again on real nodes, and all four scores were in one group.

## Cost
The rules change, and the state has three more fields. The golden ledger still replays. A second score can wait up to 3 s for each panel that is ahead of its own.
A first score that is sealed during a pause needs a second one, from spare budget. A revocation can take one of the 14 patches even if only one more score is ever made.

## What was tried and failed
These were weighed, and not built.
- To search at the first seal alone would miss a score that is queued already, and all but one of a hospital's challenges if their seals come in one block.
- To search at the revocation itself would spend a patch on each of several hospitals that are revoked in a row, and on challenges that have ended.

## Attempts to break the fix
By running: the ledger's time stood still during the pause, and blocks were made only while the state changed. Every panel still had its turn.
By reading: no patch is made on records with no seal, whose cells could yet be formed anew under it.
Random outages after the revocation did break the promise in two more ways, which are [S211](S211-a-later-patch-is-cheaper.md) and [S212](S212-a-tie-between-patches.md).
An independent attempt on real nodes revoked two hospitals in four challenges, one with noise and two on the same records, with and without members being killed. The scores after each revocation were ranked together, and every receipt and the audit passed.
On the rule alone, over 20,000 random panels showed no leak, and no cohort that changed without an outage or a further revocation.
One of 300 fresh schedules, seed 8165487128689917820, failed with "the state changes with nothing on the agenda". A search was waiting on the agenda, and the simulation did not look there.
It now waits for that search too before it wants the ledger at rest, and keeps the seed.
An independent attempt found that as strict: with a search that never gets its turn, that seed fails for want of progress. By reading, `checkHistory` became stricter when it allowed a patch with no seal only on a test panel.
