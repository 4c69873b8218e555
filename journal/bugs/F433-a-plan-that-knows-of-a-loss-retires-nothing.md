# F433: a plan that knew of lost blocks had no hospital retire, and a score was decrypted twice

**Status:** fixed

**Found by:** an independent attempt to break the fix of [F360](F360-nothing-lost-against-a-witness.md).

## How it showed
All members went back to snapshots, and five of twelve had kept their witnesses. The plan said that blocks were lost, but hospitals reported again. One submission was published over six hospitals and again over five, which gave the sixth's result away.

## Cause
Hospitals go by the number of intact folders, and the seven that had gone back with their witnesses passed for intact.

## Fix
If any attendee knows of a block beyond the base, a plan never counts enough intact folders to reassure hospitals.

## Cost
One liar can have hospitals retire their pending challenges after a recovery, unless operators leave it out with `--without`.

## Tests
`recovery.TestAPlanThatKnowsOfLostBlocksTellsHospitalsSo` was seen to fail without the fix.
