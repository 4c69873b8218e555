# S160: models that fewer than five hospitals never finish could still shut teams out of a wide panel

**Status:** fixed in pass 3

**Found by:** an independent attempt to break the fix of S150.

## How it showed
In an attempt on [S150](S150-a-few-teams-fill-a-wide-queue.md), on the rules and one member's view of them. With 988 hospitals, 13 teams sent one day's quota, and all but a few hospitals reported on each.
A team with nothing in the queue was then told to try again:

| K | claims on each model | before | now |
| --- | --- | --- | --- |
| 5 | one | until the claims lapsed, after ten stall times | the same |
| 5 | five, of which one hospital finished | still when the run ended, after some 60 stall times; by the rules, for 100 | for ten |
| 500 | one | the same; by the rules, until the members set the models aside | for ten |

Promise 39 says that a flood starves nobody.

## Cause
S150's fix knew only one way in which a score does not end. One that K hospitals have ever claimed waits ten times as long for the last few, and among fewer than 2K hospitals one claim holds a score for good.

## Fix
A score also stops counting towards the panel's 250,000 reports once a claim on it has had its ten stall times and no hospital is at work on it. It still counts against its team, and towards the 2,000. No rule of the ledger changes.

## Tests
`tallies.TestModelsThatOneHospitalNeverFinishesShutNoOtherOutOfAWidePanel` was seen to fail without the fix. It also has that hospital claim every score while the others are at work, which lifts no bound.
The three cases above were run again, and are not kept, since each takes 250,000 reports. None ran on processes.

## Cost
One lying hospital whose claims have lapsed can raise a wide panel's bound to the 2,000 for scores that no other is at work on, as in an outage that leaves no cohort, and for large runs, which are in no such queue.
[R101](R101-a-long-queue-outside-the-budget.md) has what those hold.

The first ten stall times stay, and can cost a team a deadline, like any full queue. They need a claim in every cell, or noise that the rest cannot pay for.

## What was tried and failed
To leave out every claimed score at once was thought through. One liar could then have members hold 2,000 scores with nearly all their reports, on a panel with nothing else wrong.

## Attempts to break the fix
An independent review found nothing, by reading. The queue that is searched is sorted, the new view changes nothing on the ledger, and a score that is left out still counts against its team and towards the 2,000.
The test was run once, and passed. No new case was run.

A third reading, in pass 4, found nothing. A liar that puts the lapse off must deliver its oldest claim each time, which takes that score out of the queue. The test passed, and no new case was run.
