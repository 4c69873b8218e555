# L153: the test of L130 failed now and then, since its nodes fetched no block

**Status:** fixed in pass 2

**Found by:** a run of an existing test.

## How it showed
The case "a quorum's precommits" of the test of [L130](L130-a-lock-on-a-lost-block.md) failed in one of five runs of the whole package with `-race` on busy cores, though [L143](L143-late-precommits-for-a-lost-block.md) was fixed.
Its script, with 14 copies at once on two or three cores, stopped 27 times within about a minute.

## Cause
The test was wrong. In all 27, three nodes had gone on. The fourth had counted a late precommit for the lost block, and waited for that.
Consensus alone never leaves that wait once its peers are at later heights. A member fetches the decided block after a second (`Recovery.KeepUp`), but the test runs nodes without their members.

## Fix
The tests of L130 and L143 make that fetch, and only for a node that waits for the lost block while a peer is at a later height. They still want a block at all four, within the same limits.
It can end none of the stops that they were written for, since no peer has a block in those. This changes two fault tests, and an independent review has checked that.

## Tests
`consensus.TestASurvivorThatHeardVotesForALostBlockBringsTheLedgerBack` and `consensus.TestLatePrecommitsForALostBlockStopNobody`. With the fetch, that script went on in 240 runs of 240 under the same load.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent review found the tests as strict as before, and no halt that the fetch hides.

- With no lock ever given up, all three cases of the test of L130 failed. With `skip.go` as it was before L143, both cases of that test failed. Each had no block in three minutes.
- A real node was made to wait in round 14 for a block that nobody had, while its three peers went on. After 15 s they had 87 blocks and it had none, and `SeemsBehind` had said so.
  `Adopt` then took it to 87. With one peer stopped, its votes were needed for four more blocks, and those came.
- By reading, a member makes that call. `KeepUp` runs from the start of consensus, and fetches once its height has stood for a second while any peer claims a later one.
  That holds for the first block too, which only its quicker branch leaves out. A peer answers as soon as its consensus runs, and a block is adopted in any step.
- The tests fetch in fewer cases than a member does, though without its second of patience. No whole member was run in that wait.
