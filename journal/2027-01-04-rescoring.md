# Scoring a submission again once the hospitals are back

Superseded in part by [a board that stays whole](2027-01-08-a-board-that-stays-whole.md).

**The problem.** A score that left hospitals out took quota, was ranked apart for good, and came back unchanged if the model was sent again.
An outage at a centre with two patients could take a team's best model off the main board.

## Choices

- **Every narrow score, and not each team's best.** The ledger has no floats and so no best, and scores over different cohorts have none anyway.
- **It begins when nobody is silent,** and not straight after the first score. Beginning at once needs no test of who is back, but while
  one hospital is gone it leaves tallies collecting for ever, and makes the rest work during the outage. A queue costs two small records.
- **It waits for everyone, and not for any wider cohort.** There is one second tally, and under churn a partial recovery would use it up on a cohort that
  is again ranked apart. The price is that one hospital which never returns holds the queue until members revoke it.
- **Low priority is decided where the tally begins:** none while hospitals are at work on two submissions, and at most eight at once. Members and the
  ledger's timers then need no second class of tally. Hospitals date such a task from when they see it, or one that had waited out their absence would go first.
- **The first score's record does not change.** The pointer is found by the second tally's id, which follows from the first's. So "a score never changes" needs no
  exception in the audit, the history checker or a receipt.
- **A sampled proof's bound now allows for twice the tries.** For 2 million records and a stride of 256 it grew from 5,354 records to 5,531.

## What failed

The first rule was to wait until nobody is *absent*. The simulation then failed in 18 of 202 schedules with a queue that never emptied. A stalled
hospital comes back only by delivering, and on a quiet board nothing asked it to. That would have been every board after its close. Now a stalled
hospital lets one tally begin, which is what brings it back.

That rule then failed in a run with a cheating hospital: one score of 32 never got its second. A liar counts as stalled, so it was handed a second tally, lied on that too,
and was asked for it again for ever. With a sampled proof it cannot even tell the truth later, having had its one coin, and such a debt keeps a hospital out of
new scores. Now no second tally begins while a hospital's last report was false, and one that it has lied on is no longer owed.
The same run then left none behind. In another, a hospital began to cheat while the queue was moving, and 7 scores of 80 stayed ranked apart. That fits the eight
tallies that can be under way, which a liar can spoil until it is revoked.

## Measured

`churn.json` with its 40 hospitals, 480 arrivals and faults, but 4 members, 100,000 records and 10 reads a second, on four cores of a busy machine. With 12
members those cores were overloaded before the first fault, so the file as it stands has not been run with this change.

| first scores | left hospitals out | scored again during the run | in the 146 s after it | still ranked apart | wrong, lost, promises broken |
| --- | --- | --- | --- | --- | --- |
| 459 | 438 | 77 | 361 | 0 | 0 |

First scores covered 84.7% of the records on average. Every second score covered all, and was compared with the clear.
