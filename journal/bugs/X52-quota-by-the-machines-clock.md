# X52: a team's page shows its quota by the machine's own clock

**Status:** fixed in pass 2

**Found by:** a reading of the uses of the time.

## How it showed
Reading the uses of the time found it. A member whose clock was a day ahead showed a whole quota for a team that had used its own.

## Cause
The page read the machine's clock, though the member had set that aside.

## Fix
It takes the agreed time.

## Tests
`web.TestATeamsQuotaIsShownForTheAgreedDay` was seen to fail without the fix. The pages' stand-in for a member has gained that time.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
A client's `status` still takes the day from its own clock, if that is later than the ledger's. That decides nothing.
A second reading found nothing more, and found the stand-in's change to ease no test. Bounding the client's day by the ledger's would show an old day after every outage, so that was left.
