# C2: a damaged manifest named no cure

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

`TestADamagedFolderGivesAnErrorThatNamesTheCure` failed in 4 of 5 runs on busy cores. The member stopped with "the ledger's state lacks roster".

## Cause

The database takes a damaged record of its manifest for a torn end, and opens without some tables. The replica returned the resulting error as it was.

## Fix

That error is marked as damage, so it names the cure.

## Tests

`TestADamagedManifestNamesTheCureAfterAnyBlock` failed without the fix.

## Cost

None.

## What was tried and failed

Nothing.

## Attempts to break the fix
A real member was started on a manifest with one byte changed, and on one cut short, at each of twelve places from its first byte to its last. It stopped in twelve of those runs, and
failed its check of health in the others. It named the cure in all 24.
