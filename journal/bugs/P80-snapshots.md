# P80: snapshots of whole disks hide a fork from a hospital that has lost its memory

**Status:** open. No program can tell a restored snapshot from a loss of power, so its operator must say so by deleting the file `original`.

**Found by:** the work on the fix of P60.

## How it showed
It is what is left of [P60](P60-lost-folder-in-a-fork.md). The members go back to folders that pass for their originals, every hospital loses its own, and the same records give a 17th score of 16.
A hospital that goes back to a snapshot from before the fork does the same, however the members were restored.

## Cause
A snapshot keeps every bit of a file system, with the times at which its files were made.

## Fix
None is possible. Take two worlds. In one, the members lose power at a moment T, a hospital loses its folder, and all start again a day later. In the other, snapshots are taken at T, the day's scores
are published, the hospital loses its folder, and the snapshots are restored. Every disk, key and clock that a running node can read is then the same in both, so each node acts alike in both.
D6 has the hospital report in the first. Only someone who saw the lost day can tell them apart. The guide has the operator who restores a snapshot delete `original`, and P60's fix then applies.

## Tests
`e2e.TestHospitalsThatLoseTheirFoldersSpendNoBudgetAgainAfterSnapshotsAreRestored` was seen to fail, and is marked. It stamps each restored folder, as a snapshot would leave it.

## Cost
None.

## What was tried and failed
These were worked through, and not built. Noise that is derived from the tally helps only if the same model comes again, and the team chooses the model.
To take every stop of the whole ledger for a restore would end challenges after each loss of power.

## Attempts to break the fix
The argument was read, and holds for members' snapshots, given D6. It did not cover a hospital's snapshot beside members whose restore is noted, but the same kind of argument does: that hospital
sees just what one on its own folder sees after a restore that lost nothing, and D79 has that one go on. An old disk or folder that a node left for a copy also passes for the original when it comes back, which the guide now says.
