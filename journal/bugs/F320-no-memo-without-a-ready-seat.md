# F320: a withdrawal never reaches the memo while the hospital has no ready seat

**Status:** fixed

**Found by:** an independent test of a hospital's restores.

## How it showed
A patient withdrew under `report = false`, with the node running. After a restore from an earlier backup, the next report counted them.

## Cause
A memo was due only for seats that had passed the gate.

## Fix
The renewals at a start and every ten minutes go by the terms of the hospital's frozen sets on the ledger.

## Cost
Those memos ended a hospital's absence, which was [F450](F450-a-memo-ends-the-absence-of-a-node-without-records.md) and F430.

## Tests
`e2e.TestAWithdrawalOutlastsTheMachineOnceAScoreOrAStartHasFollowedIt`.
