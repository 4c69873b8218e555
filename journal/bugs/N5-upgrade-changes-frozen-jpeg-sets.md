# N5: the upgrade changes frozen sets of JPEG images

**Status:** fixed

**Found by:** an independent test of a hospital's node.

## How it showed
After the upgrade to version 2, five honest hospitals failed audits that they had passed, and the same model got other counts on the same frozen set.

## Cause
Version 2 decodes JPEG as Pillow does. A set of large images commits to its files and not to their pixels, so its commitment could not say which decoder it had.

## Fix
The board says so, and outlasts any disk: a set that a score of version 1 covers keeps that version's pixels ([F324](F324-a-restart-changes-a-frozen-jpeg-set.md) says which scores count). An audit that fails on large images tries the other decoder too, so reports that version 2 made on such a set still pass.

## Cost
A node reads that challenge's board once as it loads the set, and a false report on large images takes two runs to audit.
A set that both versions have scored has had both kinds of pixel, which nothing can undo, and goes back to the first. So does one whose first score came from a later program under rules 1.

## Tests
`recordset.TestLargeJPEGsCanKeepThePixelsOfVersion1`. The choice by the board was checked by an upgrade of version 1's real programs, which is not among the tests.

**Upgrade:** Large JPEG sets that version 1 scored get its pixels again, so a few counts can differ from those that version 2 gave.
