# P480: an open challenge keeps the threshold that it opened with

**Status:** fixed by default: growth that would do this to a running challenge is refused, unless a quorum names the challenge.

**Found by:** working out what old shares can do, when members could first be added.

## How it showed
A challenge opens among four members, so three of them can decrypt. The consortium grows to twelve, which allows for three liars. The key is reshared
at a threshold of nine, but each founder's first share still follows from the ledger and its identity key. Three founders in league can therefore read that
challenge's reports, later ones included. They could before the growth too, so no hospital that had enrolled has less than it was told.

## Fix
The rules refuse an addition whose f reaches the least threshold of a running challenge's key. So four members can become nine at any time, and ten once their challenges have ended.
A quorum can override that by naming each such challenge, which then stands in the signed handover. No challenge opens on the old key while such an addition is under way.

The ledger also keeps each key's least threshold, receipts and `challenge show` state it, and a hospital refuses to enrol where that is no more than f.

## What it does not do
The key keeps its threshold. Three founders can always read what was stored under it, which no design undoes. A challenge that has ended can still get a second score, if a hospital returns.
A removal deals shares to those who stay before it takes effect, and they keep those if it is overruled. From ten members to four, three of those four can then decrypt among ten.
To move an open challenge to a new key would lift the wait, and is not built: see [growing and shrinking](../2027-01-08-growing-and-shrinking.md#old-shares).

## Tests
`ledger.TestNoLiarsOfALargerRosterCanUseAnOpenChallengesKey` wanted the growth to pass and the key to be safe. It now wants the growth refused, and the key safe at the largest size allowed.
`TestGrowthWaitsForTheLastScoreOfAClosedChallenge` and `TestNoChallengeOpensOnAKeyThatIsBeingOutgrown` are new, and the mixed simulation checks every open challenge's key at each addition.
`e2e.TestAConsortiumGrowsInOneStepAndComesBackFromABackup` has both refusals.
