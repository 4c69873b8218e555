# F22: the times and numbers of an .npz sample were never read

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
A challenge on a time was refused for want of events, and one on a number got an unfitted grid and a clip of 365 for 6.9.

## Cause
The truths were asked for as features, which that reader took only from the images.

## Fix
It reads them from their own arrays.

## Cost
Such a challenge's file now gives other terms than before. Admitted ones do not change.

## Tests
`records.TestTheTruthsOfASampleOfImagesAreReadByThemselves` was seen to fail without the fix.
