# F41: after a handover, a member's codes died with its disk

**Status:** fixed

**Found by:** an independent test of backups.

## How it showed
After a resharing, `hospital ask` failed while the member that had made the code was down, and still once that was restored.

## Cause
A code pins the trust file with its handovers. Only the inviter kept that, in a folder that no backup has.

## Fix
Every member serves its own trust file as of each handover on the ledger. As before a handover, a file whose addresses only the inviter has edited is served only by the inviter.

## Cost
A hash of the trust file for each handover, in a call that names none of them.

## Tests
`api.TestEveryMemberServesTheTrustFileAsOfEachHandover`.
