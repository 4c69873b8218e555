# F601: a request that came after an opening or a close was refused as too early

**Status:** fixed

**Found by:** an independent test of the core, on real nodes.

## How it showed
Two of four members were down over a challenge's opening. Submissions and jobs that were sent ten seconds after it were told to wait until then, and so was a shortlist after a close. With no fault, so were requests that came 10 ms after the moment.

## Cause
The mirror of [H4](H4-a-job-after-the-close.md). Members refused by the ledger's state, which learns of such a moment only some blocks later.

## Fix
Every request passes `Server.firmly`. Before that lets `not_open` stand, it has blocks made while an appointment lies between the ledger's time and the members' clocks, and judges again. If those do not help, it says that it cannot tell yet, and the client tries again.

## Cost
While any challenge's appointment is in doubt, a request that truly is early waits for its refusal. It needs no switch of the rules.

## Tests
`api.TestNoRequestIsRefusedAsEarlyOnceItsTimeHasCome`, seen to fail without the fix.
