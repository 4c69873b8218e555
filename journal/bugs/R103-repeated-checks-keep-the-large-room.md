# R103: checks before the seal could keep a member's large room

**Status:** fixed in pass 2

**Found by:** an attempt to break the fixes of R42 and R50.

## How it showed
An attempt to break the fixes of [R42](R42-late-reports-keep-the-large-room.md) and [R50](R50-two-hospitals-keep-the-large-room.md) found it. Those cover only reports that come after the seal.
While a tally on a large circuit is collecting, one member can accuse each seat's good report. Its peers check each again every 8 s, six at a time. Hospitals can also each send a false report every 5 s.
A test showed that such checks share a turn at the room, which lasts for as long as they overlap. The attack was not run against a member's process.

## Cause
Every check before the seal was taken to happen once.

## Fix
The check of an accusation, and of any report from a seat that has lied on that tally, goes by itself, as a late one does. The room is left after each.

## Tests
Both cases of `tallies.TestChecksThatALiarCanRepeatShareNoTurnAtTheLargeRoom` were seen to fail without the fix.

## Cost
True accusations on a large circuit share no batch, and wait in line with late reports. That was not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author, and by reading only. A false report that a liar vouches for marks its seat at its first check. A report that is too large can come four times a second, but is refused before any proof is checked.
A groundless accusation is still checked again for as long as its tally collects, which costs time and keeps nobody from the room.
