# P95: with exact counts, a fork lets two scores be subtracted if the hospitals have lost their memory

**Status:** open. To retire those challenges too fails the outside check, which requires a score on one.

## How it showed
[P60](P60-lost-folder-in-a-fork.md) listed it as a limit. On real nodes, one model was scored over six hospitals. The members were restored from backups, the hospitals lost their folders, and five of them scored it again. The difference is the sixth's result, which breaks B15.

## Cause
A hospital with no memory retires only challenges with a budget. But a fork also forgets the cohorts that were decrypted.

## Fix
None yet. A team can read single patients from exact counts anyway, and each hospital has allowed those by name. `report = false`, as the guide asks after a fork, prevents it.

## Tests
`e2e.TestHospitalsThatLoseTheirFoldersInAForkAllowNoSubtractionOfExactCounts` was seen to fail, and is marked.

## Cost
None.

## What was tried and failed
To retire every doubted challenge is one line. But the outside scenario *a-fork* ends by requiring a score on an exact challenge, after a fork and the loss of every hospital's folder.
