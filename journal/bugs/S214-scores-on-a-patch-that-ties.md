# S214: scores on a patch that ties were ranked apart for good

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of S212, on real nodes.

## How it showed
One of 20 hospitals was revoked, and another was then away for six scores. Five of those covered as many records as later ones, but of other hospitals. They were never scored again, against promise 114. No count was wrong.

## Cause
The outage's patch left out as many records as the revoked hospital's own. Since [S212](S212-a-tie-between-patches.md), later scores go back to the older patch.
The scores of the outage were queued, and then left the queue, because a second score had to cover more records.

## Fix
A queued submission is scored again if the widest cohort is another than its own, and has no fewer records. The cohort is chosen and paid for as before, and there is still no third score.

## Tests
`ledger.TestScoresOnAPatchThatTiesAreRankedWithLaterOnes`, seen to fail without the fix, and `audit.TestASecondScoreMayTieWithTheFirstOnlyOnOtherHospitals`.
The first case was run again on real nodes, as was one with two outages. All scores after the revocation were in one group, and the audit passed.

The audit, the `mixed` driver and the outside judge wanted more records. They now take as many, but only of other hospitals.
`ledger.TestABoardNeverReplacesAScoreByANarrowerOne` had only a tie, and forbade it. It now wants the tie scored again, and has a second case with fewer records, in which the first score must stand.

## Cost
The rules change, and the golden ledger still replays. A second score can cover no more records than the first. Each such one takes a run at every hospital, and spare budget if there is noise.

## What was tried and failed
To undo S212 was weighed. It would leave the scores from before the outage apart, and those are in no queue.

## Attempts to break the fix
By running: a score that had the widest cohort is not made again, and the audit finds a second score over the first one's own hospitals.
By reading: a score that was queued only because a search was due leaves the queue if its cohort is still the widest. A search cannot turn a tie back into the first cohort, since a patch must win records.
With this fix and S215, `mixed` passed 300 fresh seeds. The simulation failed one of 300, which failed without them too, and is recorded under S210.

An independent attempt on real nodes had 17 second scores that tie, with noise, on shared records, with members killed, and with a second revocation while they collected. Each was ranked with the later scores, and every receipt and the audit passed.
On the rules alone, 562 random runs with a revocation and up to three outages had 941 such ties, and left no score apart.
It found the changed tests as strict but for the tie, and saw the board's test and D9 catch a second score over fewer records. The audit's tests of second scores passed without its check of that, so one now has that case.

That rule and its test have since given way to [epochs](../2027-01-10-epochs.md).
