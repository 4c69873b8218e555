# E2: pages promised a second score that the privacy budget could not pay for

**Status:** fixed

**Found by:** an independent test of the web pages.

They left out the condition that `status` states. They now state it, and a team's page and a score's say when the budget has nothing to spare, by the ledger's own test.
The rule is as it was: such a score waits, until the close if need be.

Test: `web.TestNoPagePromisesASecondScoreThatTheBudgetCannotPayFor`.
