# V1410: slow disks at members cost three times what they did

**Status:** fixed

**Found by:** an independent test under load and faults.

## How it showed
With one of four members down and 0.3 s a sync at another, a score took 26 s, where version 2 took 7.

## Fix
[A block waits for three syncs](../2027-01-10-three-syncs-in-a-block.md), and not nine.

## Tests
`statedb.TestASyncedWriteWaitsForTheDiskOnce`, `consensus.TestAWitnessIsSyncedWhileTheDatabaseIs` and `consensus.TestAProposalLeavesWithNoSyncAndIsStoredWithItsPrevote`.
