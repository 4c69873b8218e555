# F360: operators could sign `--nothing-lost` though a member's witness knew of later blocks

**Status:** fixed.

**Found by:** an independent reading of the fix of [P80](P80-snapshots.md).

## How it showed
All members were on backups, and one's witness held a vote two heights beyond them. The plan named no loss, and every member took the flag. A tally that the lost blocks had sealed could then be sealed again ([K3](K3-a-signed-recovery-gives-blocks-up.md)).

## Cause
A plan went only by the certificates and blocks that its own member had been shown.

## Fix
A vote shows that the block before it was decided. Each member tells its peers the greatest height that it knows of, by its witness too. If any attendee's is beyond the base, every plan says so and refuses the flag.

## Cost
One liar can hold the flag up, until operators leave it out with `--without`. The refusal names it.
After a restore from a backup that lacks even one block, hospitals retire each challenge with a pending score, as the guide always said. Three tests that lose every disk now lose the witnesses too.

## Tests
`recovery.TestNobodySaysThatNothingWasLostAgainstAnyAttendeesWitness`, seen to fail.
