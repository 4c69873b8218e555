# R280: a list of teams that the ledger refused was tried again with no pause

**Status:** fixed in pass 4

**Found by:** an independent attempt to break the fix of P272, on real nodes.

## How it showed
A hospital's key had spent its bytes for the day, and its operator changed `approved_teams`. The node then moved 2 to 3 MB a second, and took most of a core of the members. The fix of P272 had brought that.

## Cause
Each try led to a survey, which set the seats, which woke the next try.

## Fix
After a failure, the next try waits 2 s, whatever happens.

## Tests
`hospital.TestAListThatIsRefusedIsNotTriedWithoutAPause`, seen to fail without the fix. The first case was run again, and the node moved under 0.2 MB a second.

## Cost
A list that is changed just after a failure waits up to 2 s.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes spent a key's bytes for the day and changed the list. The node moved under 0.2 MB a second, and took 2% of a core.
While lists changed and the link was cut again and again, an unlisted team was refused 22 times of 22, and the last list took effect.
