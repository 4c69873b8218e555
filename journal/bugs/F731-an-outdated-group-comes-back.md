# F731: an outdated group goes first again while a team is behind

**Status:** open. After a hospital's long outage, a board can put an outdated group first while teams wait for second scores.

**Found by:** an independent test of the fix of [F602](F602-a-board-missed-a-revocation.md), on real nodes.

## How it showed
After F602's steps the board was right. Five latecomers then enrolled, whose nodes did not run yet. For five stall times the old group of 12 was first, without the best model, and `final shortlist` proposed the wrong team.
With noise, and the spare budget used up, that group stayed first with nothing pending.

## Cause
While a team is behind, the ledger names no settled cohort, and nothing remembers the last. The rows then decide, as they always did before [F600](F600-a-board-missed-a-return.md). That lasts until the second scores have come, or for good if the budget has none to spare.

## Why it is open
No fix was built. The standing cohort's record would have to keep the last settled cohort and its time, which a later group must then succeed. The cohort alone would not do, since in F600 the outdated group has the later rows.
That changes the state under rules 3, and so its golden ledger. `final shortlist` now warns while no cohort is settled, which is no fix.

## Tests
Marked as expected to fail: `ledger.TestABoardKeepsItsSettledCohortWhileTeamsAreBehind`.
