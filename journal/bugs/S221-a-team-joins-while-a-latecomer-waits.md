# S221: a latecomer enrolled beside an unlisted team that had joined while it waited for its file

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of P265 and S195, on real nodes.

## How it showed
A latecomer that required its approval found no unlisted team, and waited 3 s for its new file. One joined meanwhile. The hospital enrolled, and reported for nobody, in 2 of 2 runs with no fault.

## Cause
It looked for teams before the wait, and before it made its enrolment.

## Fix
It looks again just before it sends the enrolment, even if the challenge had not opened at the first look. So does `hospital enrol`.

## Tests
`e2e.TestALatecomerLooksForTeamsAgainJustBeforeItEnrols`, seen to fail without the fix. The first case was run again on real nodes, and the hospital did not enrol.

## Cost
A first enrolment with `require_approval` takes one more query. In an open challenge it takes two, and the tallies that are new.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, by reading. A team can still join in the moment between that look and the list's reaching the ledger, even with no fault. That is [S197](S197-a-team-joins-before-the-list.md).

An independent attempt on real nodes had a team join during the wait, and the hospital did not enrol. The new test passed 5 times on two busy cores.
