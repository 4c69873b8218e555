# P480: an open challenge keeps the threshold that it opened with

**Status:** open.

**Found by:** working out what old shares can do, when members could first be added.

## How it showed
A challenge opens among four members, so three of them can decrypt. The consortium grows to twelve, which allows for three liars. The key is reshared
at a threshold of nine, but each founder's first share still follows from the ledger and its identity key. Three founders in league can therefore read that
challenge's reports, later ones included. They could before the growth too, so no hospital that had enrolled has less than it was told.

## Fix
In part. The ledger keeps each key's least threshold, and receipts and `challenge show` state it. A hospital refuses to enrol where that is no more than f.
Challenges that open later have a key of their own. A whole fix moves an open challenge to a new key: see [growing and shrinking](../2027-01-08-growing-and-shrinking.md#old-shares).

## Tests
`ledger.TestNoLiarsOfALargerRosterCanUseAnOpenChallengesKey` is marked, and was seen to fail. `e2e.TestAConsortiumGrowsInOneStepAndComesBackFromABackup` has the refusal.
