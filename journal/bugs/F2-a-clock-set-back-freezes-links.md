# F2: after its clock was set back, a member's links in consensus froze

**Status:** fixed.

**Found by:** an independent test of wrong clocks and lying members.

## How it showed
Once a link had carried 10 MiB after the step, it stood still. With one member of four down, the ledger stopped for 20 to 30 s.

## Cause
CometBFT limits a link's rate in samples of 100 ms by the time of day, so a sample lasted as long as the step.

## Fix
That limit is off. The reactor holds what it reads from each peer to the same 100 MiB a second, by the monotonic clock.
By reading, such a member is also slower to find that a link has been cut, until CometBFT's own ping fails. That was not changed.

## Tests
`consensus.TestALinkKeepsToItsRateWithoutTheTimeOfDay`.
