# P981: a member that never answers a report sees each withdrawal

**Status:** fixed.

**Found by:** an attack on the fix of [P780](P780-a-withdrawal-makes-a-report-late.md).

## How it showed
A withdrawal ended each stream that had an unanswered report, and nothing else gives up on an answer. So a member that left one report unanswered had its stream ended at the moment
of that hospital's next withdrawal, however long it had been idle. One that gave no credit would find a report missing. This was shown on the real broadcaster, with members in simulated time.

## Fix
A recall passes over a report that a quorum has acknowledged, and over fragments once a quorum has acknowledged theirs. That report has left the hospital, so to stop its other copies protected nobody.
The routes count the answers, since a report outlives its task.

**What still shows.** A report that no quorum has is broken off as before. So is the stream on which one was left unanswered that never reached a quorum, once.

## Tests
`delivery.TestAMemberThatWithholdsItsAnswersSeesNothingOfARecall` fails without the fix. The fix of [P982](P982-a-recalled-report-shows.md) has since removed what still showed.

## What was tried and failed
These were worked through, and not built. To ask the kernel what is unsent fails against a member that stops reading. A limit on the time for an answer would end reports that crawl up a narrow line.
