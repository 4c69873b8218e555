# F7: a close was put off after it had passed

**Status:** fixed

**Found by:** an independent test of outages, on real nodes.

## How it showed
The last approval of a later close got into the first block after an outage over the close, and the challenge stayed open.

## Cause
That of [H4](H4-a-job-after-the-close.md).

## Fix
The close is a deadline for each approval of an amendment.

## Cost
As for H4.

## Tests
`replica.TestNoEntryIsJudgedByTheTimeBeforeAnOutage`.
