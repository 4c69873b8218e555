# X192: a member panicked on a backup that lacked Pebble's marker

**Status:** fixed in pass 4

**Found by:** an independent test of the operator's tools, on real nodes.

## How it showed
A backup that was copied while the member restarted lacked the marker of the manifest, which Pebble renames at each start. Restored, the member panicked, with no advice. Nothing was lost.

## Cause
Pebble took the folder for a new database, and replayed the old log into that.

## Fix
A folder that has any file must hold a database already.

## Tests
`statedb.TestADatabaseWithoutItsMarkerIsDamaged`, seen to fail without the fix. The first case was run again, and each start named the cure.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes left out each of a backup's nine database files in turn, and three sets of them. In 24 starts the member named the cure or came up whole, and never panicked.
