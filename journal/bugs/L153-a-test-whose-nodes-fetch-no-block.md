# L153: the test of L130 failed now and then, since its nodes fetched no block

**Status:** fixed in pass 2

## How it showed
The case "a quorum's precommits" of the test of [L130](L130-a-lock-on-a-lost-block.md) failed in one of five runs of the whole package with `-race` on busy cores, though [L143](L143-late-precommits-for-a-lost-block.md) was fixed.
Its script, with 14 copies at once on two or three cores, stopped 27 times within about a minute.

## Cause
The test was wrong. In all 27, three nodes had gone on. The fourth had counted a late precommit for the lost block, and waited for that.
Consensus alone never leaves that wait once its peers are at later heights. A member fetches the decided block after a second (`Recovery.KeepUp`), but the test runs nodes without their members.

## Fix
The tests of L130 and L143 make that fetch, and only for a node that waits for the lost block while a peer is at a later height. They still want a block at all four, within the same limits.
It can end none of the stops that they were written for, since no peer has a block in those. This changes two fault tests, and nobody but its author has read that yet.

## Tests
`consensus.TestASurvivorThatHeardVotesForALostBlockBringsTheLedgerBack` and `consensus.TestLatePrecommitsForALostBlockStopNobody`. With the fetch, that script went on in 240 runs of 240 under the same load.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
None yet.
