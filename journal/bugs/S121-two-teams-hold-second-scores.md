# S121: two teams' failing models could hold up every other team's second scores

**Status:** fixed in pass 2

**Found by:** an independent attempt to break the fix of S110.

## How it showed
In an attempt on [S110](S110-one-team-holds-second-scores.md), with every hospital honest and back. Two teams' unproved models failed at one hospital, and took all eight places.
None of a third team's six submissions was ever scored again, against promise 114.

## Cause
The limit for each team left one place, whatever the number of teams.

## Fix
A second score of an unproved model gives its place up once it has a claim of an overrun, and no hospital is at work on it. It still collects, and counts against its team,
which may have one if the panel has eight already. On a panel with 500 second scores no place is given up, so one hospital's claims [turn no submission away](S4-second-scores.md).

## Tests
`ledger.TestNoNumberOfTeamsWithFailingModelsHoldsUpAnothersSecondScores`, seen to fail without the fix, with 2 teams and with 12.

Tests that changed: the `mixed` driver allowed eight second scores on a panel, which is the rule that was wrong. It now allows eight that are proved or have no claim,
and of unproved models seven more than there are teams with one. Its draws are as before.

An independent review checked that change. The old limit was at fault: a second score is never sealed without a hospital, nor dropped on its word, so eight that fail leave promise 114 no place.
With no place ever given up, this bug's test fails. The new limits follow from the rule, and where no claim is made they are the old one. But they were less strict in one way: the old one also meant that hospitals are never
given a ninth to work on, and the new ones passed over every claimed second score, even with hospitals still at work on it. `checkRoom` now counts those too whenever one begins, and holds a team to seven. It draws nothing.
On the driver's usual worlds, rules with nine places failed both checks, as did rules in which any second score gives its place up. Eight for one team failed only the new one.
Rules that give a claimed place up too early passed those worlds, since the limit on work at hand nearly always stops them first.

## Cost
A panel can hold about one more collecting tally for each team, up to some 500, and each reserves a spare share of the budget. Beside eight failing ones, a team's unproved models are scored again one at a time.
So if nearly 500 teams of one challenge all have such a model, the rest wait again. The requirements have 300 in all.

## What was tried and failed
A first form counted all collecting tallies towards the 500. On paper, two teams reach that in 13 days with models that fail everywhere.

One hospital that withholds its reports can still keep scores ranked apart until it is revoked, and that was judged no bug. Promise 114 is for hospitals that are back, and promise 110 wants a second score
to cover everyone and to be the last, so none can be made without that hospital. To withhold eight gains it nothing over withholding all. The requirements are of first scores, which go on.

## Attempts to break the fix
By its author first. The two tests of S4 in which a hospital claims every second score pass unchanged, one with 100 teams. See also the [worlds in which claims stay open](../2027-01-05-rules-again.md#a-fourth-reading).

An independent review ran the limit of 500, which is now [S131](S131-500-teams-hold-second-scores.md). By reading, a second score that has given its place up keeps its reservation, still needs every report, and is sealed by the usual rule.
Members count a queue by its panel, so several challenges' 500 do not add up to a refusal. With no budget to spare, each team's queue that has a place costs a block one pass over the panel and the agenda; that was not timed.

A third reader checked `checkRoom`. It only adds a check, and draws nothing. It counts places as the rule does below 500, and on the state in which the rule ran, since second scores begin last in a block.
The driver passed with it. With eight places for one team, it failed one world of 62, and no other check did.
