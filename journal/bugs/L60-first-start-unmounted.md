# L60: a first start takes a bare mount point for the archive's storage

**Status:** open. If the archive's storage is not in `/etc/fstab`, and is not mounted at a member's first start with it or on an empty data folder, evidence moves to the bare mount point, where a later mount hides it.

## How it showed
In a hostile reading of L9's fix. The files stay under the mount point. Once the storage is mounted, the member says that it is not whole, and fetches them from its peers.

## Cause
The first start leaves its mark on whatever folder it finds.

## Fix
In part. It leaves no mark, and moves nothing, while `/etc/fstab` lists a mount point above the folder that is not mounted.

## Tests
`TestAFirstStartMovesNothingToAListedMountPointThatIsBare`, which was seen to fail without the fix. `TestAFirstStartMovesNothingToAnUnlistedMountPointThatIsBare` is marked as expected to fail.

## Cost
None.

## What was tried and failed
An unlisted mount point that is bare is the same in every way as a plain folder, which is a valid archive. What is left to try is that the operator makes the mark by hand,
which changes how every archive is set up.
