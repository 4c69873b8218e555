# P265: a latecomer that required its approval was in the scores of a team that had joined before it

**Status:** fixed in pass 4

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
A hospital with `require_approval = true` enrolled after a team that it had not listed had joined. It entered a cell at once, and that team's scores covered it, with no warning. That breaks D62.

## Cause
The ledger notes only the teams that join after a hospital's policy ([P23](P23-approval-while-waiting.md)).

## Fix
The hospital does not enrol while an unlisted team has joined. `hospital check`, `hospital enrol` and the log name those teams. It looks again once the ledger has its list, as in [P263](P263-death-before-the-list.md).

## Tests
`e2e.TestALatecomerDoesNotEnrolBesideATeamThatItHasNotListed`, seen to fail without the fix. The first case was run again on real nodes, and the score, which needed that hospital, stayed pending.

## Cost
Such a latecomer must approve every team that has joined, even one that has been revoked, or stay out. Finding them costs what it does in P263.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, by reading.

An independent attempt on real nodes saw the first case hold. In 2 of 2 runs, a team joined during the 3 s for which a latecomer waited for its new file ([S195](S195-a-file-that-is-still-being-written.md)).
The hospital then enrolled and did not report, as in [S197](S197-a-team-joins-before-the-list.md), but with no fault.
That is fixed: see [S221](S221-a-team-joins-while-a-latecomer-waits.md).
