# R50: two hospitals' late reports could keep a member's large room

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of R42.

## How it showed
An attempt to break the fix of [R42](R42-late-reports-keep-the-large-room.md) found it by reading. Two stalled hospitals send their late reports on one large circuit again and again,
so that one check is always under way. The member then admits no large model, checks no other large circuit and serves no wide receipt.

## Cause
R42 kept each hospital to one such check, but the checks of different hospitals still shared a turn at the room.

## Fix
Late reports on large circuits are checked one by one, whoever sent them. The others wait, one for each hospital at most, and the room is left after each check.

## Tests
`tallies.TestTwoHospitalsLateReportsShareNoTurnAtTheLargeRoom` was seen to fail without the fix. The attack was not run against a member's process.

## Cost
Late reports on a large circuit share no batch, so many stalled hospitals take longer to come back. That was not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
In pass 2, by reading only: a report that its tally was published without is checked again as a late one, and so shares no turn either. Late reports that wait now do so apart from the intake's lanes ([R44](R44-hospitals-in-league.md)), and hold no ordinary report up.

Checks before the seal could still share a turn without end: [R103](R103-repeated-checks-keep-the-large-room.md). No attack on this fix has been run against a member's process.
