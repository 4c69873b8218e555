# O4: an interrupted `up` on a copy ended a challenge's scoring

**Status:** fixed.

**Found by:** an independent test of the operators' tools.

## How it showed
`up` was interrupted in its first seconds on a copied folder with a submission pending. After the next start every hospital had retired the challenge.

## Cause
`up` signs that nothing was lost only if no node's folder is an original. It made the hospitals' folders originals before the recovery, so the second start saw no whole copy.

## Fix
It first writes the file `whole-copy`, which stays until the ledger runs. To adopt the hospitals after the recovery would only have moved the gap.

## Tests
`local.TestACopyCarriesOnThoughItsFirstStartWasInterrupted`, which fails without the fix.
