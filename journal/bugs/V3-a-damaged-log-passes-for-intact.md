# V3: a database that has lost synced writes passes for intact

**Status:** fixed

**Found by:** an independent review of what the code assumes of its libraries.

## How it showed
After one flipped bit in `ledger/state/*.log`, a member opened at an earlier state, counted as intact, and precommitted another block where it had voted. Three such members of four served one score of three.

## Cause
Pebble takes a bad record in its newest log, or in its manifest, for the torn end of that file, and does not miss a log that is gone. Nothing outside those files said how far they had come.

## Fix
Each sync of a log or a manifest is followed by a synced note, in `ledger/state/SYNCED`, of that file's length and checksum. It is made in the file system that Pebble is given, so no write can go round it.
A log that falls short of the note, or a note that is gone, makes the folder an old copy, which joins before it votes. A manifest that falls short is damage, since any write may then be missing.
The scrub checks the same files on a running member, and mends a log by flushing what it held.

Looking for sound records after a bad one would miss a cut, a deletion, and damage to the last record. A note that is not synced would miss damage that comes with a loss of power.

## Cost
Each synced write waits for the disk twice. A member's data folder has version 3.

**Upgrade:** a member's data folder becomes version 3 at its first start, stays intact, and cannot be opened by version 2 again.

## Tests
`statedb.TestNoHarmToAFileLosesASyncedWriteUnnoticed` and `recovery.TestAFolderWhoseLogLostSyncedVotesIsNotIntact` were seen to fail without the note.
`statedb.TestNoLossOfPowerPassesForLostWrites` cuts the power at every sync. It found that the first form of the fix named a manifest before its folder was synced.
