# P275: a node did not look again for unlisted teams if approval was lifted and then required again

**Status:** fixed in pass 4

**Found by:** a hostile reading of the fix of P263.

## How it showed
Before a hospital's first report, its operator requires approval, lifts that, and requires it again. The node would report for an unlisted team that had joined in between. It was shown by a test, and not on real nodes.

## Cause
The node remembered that no unlisted team had joined when the ledger first had its list, and never forgot that.

## Fix
It forgets that when the settings lift the requirement, or the ledger has none.

## Tests
`hospital.TestATeamThatJoinedWhileApprovalWasLiftedIsNoticed`, seen to fail without the fix.

## Cost
Such a node reads the tallies that are new since it last looked.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, by reading.

An independent attempt on real nodes lifted approval, let a team join while the node was cut off, and required approval again. The node named the team and did not report, and it reported once the team was approved.
