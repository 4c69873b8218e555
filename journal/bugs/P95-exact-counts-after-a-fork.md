# P95: with exact counts, a fork let two scores be subtracted if the hospitals had lost their memory

**Status:** fixed in pass 2

**Found by:** the work on the fix of P60.

## How it showed
[P60](P60-lost-folder-in-a-fork.md) listed it as a limit. On real nodes, one model was scored over six hospitals. The members were restored from backups, the hospitals lost their folders, and five of them scored it again. The difference is the sixth's result, which breaks B15.

## Cause
A hospital with no memory retired only challenges with a budget. But a fork also forgets the cohorts that were decrypted.

## Fix
It retires those challenges whatever their terms.

## Tests
`e2e.TestHospitalsThatLoseTheirFoldersInAForkAllowNoSubtractionOfExactCounts`, seen to fail without the fix.

## Cost
After a restore that lost nothing, a hospital with no memory needs `report = true` for challenges with exact counts too.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: no path now looks at a challenge's terms before it is retired. Nothing was found.
