# L8: a passing read error made the archive delete a sound blob, and a bad sector was never mended

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A read failed for a moment during a move. The move succeeded, and the blob was neither in the data folder nor in the archive. One bad sector
made a whole pack unreadable, with an error that sent nobody to fetch its blobs again.

## Cause
A blob that could not be read left the pack's index, and a pack was deleted once its index was all in the volume. The scan of a pack stopped
at the first error.

## Fix
- Nothing deletes a pack by its index. A move, and the discarding of unsaved models, scan the file again and leave it if any read fails.
- The scan reads a bad sector as zeros, so only the blobs around it are missing, and those are fetched again.
- The repair loop reads a pack afresh before each retry, so a passing error cannot hide the last copy until the next scrub.

## Tests
`TestAMoveDeletesNoBlobThatItCouldNotRead` and `TestABadSectorCostsOnlyTheBlobsThatItTouches`. Both were seen to fail without the fix.

Tests that changed: the second builds its frames with `appendFrame`, since `encode` is gone.

## Cost
One more reading of each pack before it is deleted; not measured. A pack with a lasting bad sector stays in the data folder, with a warning
at each move.

## What was tried and failed
Nothing.

## Attempts to break the fix

A hostile reading followed a failed read through each step of a move and of a discard, in the pack and in the old volume. Each leaves the file. Nothing was run for this.
