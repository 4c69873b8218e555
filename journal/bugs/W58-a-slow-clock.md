# W58: a client whose clock was slow could not act, and was told that no member answered

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of W25.

## How it showed
With a clock eleven minutes slow and an idle ledger, an invitation ran until its timeout, and then blamed the members.

## Cause
Since W25, members refuse what has expired by their own clocks, and the client signed it again for ever. The ledger's time was to stand in for a slow clock, but an idle
ledger's lags by up to ten minutes, and after an outage by more. A command that had kept the present checkpoint from the last one never learned that time at all.

## Fix
Each catching up notes the ledger's time. If f+1 members twice say that a request has expired when the client's clock says otherwise, it gets twenty minutes from that time.
If they still say so after ten seconds, the client stops, and says to set the clock.

## Tests
`e2e.TestAClientWhoseClockIsSlowActsOrIsToldWhy` was seen to fail.

## Cost
Such a request can be brought back for up to twenty minutes.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading tried a clock that is slow by days, a liar that calls every request expired, and a large upload, and found nothing. Nothing was run.
