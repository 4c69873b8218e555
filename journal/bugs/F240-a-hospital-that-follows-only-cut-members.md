# F240: a hospital that reached eight of twelve members was called unreachable

**Status:** fixed

**Found by:** `e2e.TestAHospitalThatReachesTooFewMembersForItsFragmentsStillCounts`, which failed in one whole run.

## How it showed
A score was published after 4.1 s, without the hospital's cell. We first blamed crowded cores, wrongly.

## Cause
A hospital follows four neighbouring members, from one that its key picks. For one key in twelve, those are the four that the test cuts.
It then takes up to 7 s to learn that it owes a report, and pings only once it knows. After 3.5 s all twelve said that they could not hear it.

## Fix
A member asks a hospital that owes a report for a ping, after 1.5 s of quiet.

## Cost
A few bytes. A hospital of version 2 ignores the request.

## Tests
`e2e.TestAHospitalThatIsCutOffFromTheMembersItFollowsStillCounts` always cuts those four. Without the fix it failed after 4.0 s.
