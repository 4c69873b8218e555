# W536: a sound JPEG was called damaged

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
Progressive JPEG files from libjpeg, with restart markers and subsampled colour, were refused with "the image is damaged". Other programs read them.

## Cause
In a scan of one component, Go's decoder counts the interval between restart markers in groups of blocks, where the standard counts blocks. We called each of its errors damage,
including those for kinds that it does not support, such as 12-bit files.

## Fix
The refusal says that the file is damaged or of a kind that cannot be read here, names such kinds, and says to save it as PNG. The hospital's guide names them too.
Since then [a decoder of our own](../2027-01-08-jpeg.md) reads these files, and names each kind that it refuses.

## Tests
`records.TestImagesHavePillowsValues` has such files, and `jpeg.TestARefusalNamesItsCause` the other kinds.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt gave `hospital check` 60 kinds of JPEG from libjpeg. It refused, with the new advice, only the 8 that were progressive with restart markers and subsampled colour, and took all 60 once they were saved as PNG.
