# S540: a hospital that misses its deadline and then claims a failure holds every score

**Status:** fixed.

**Found by:** the outside check, in *drawn-together-of-12* with seed 59179.

## How it showed
One of ten hospitals sent reports that were refused as too large. Every score of that challenge waited until it stopped, the oldest for 136 s, while the ledger made six blocks a second.
That breaks promises 7 and 102. Nothing was wrong or lost.

## Cause
The hospital missed its deadline, and 22 s in claimed a failure on each tally in turn. A seal that lacks a hospital which has missed, and is not absent, may use only half of a panel's splits,
which is none among fewer than 3K. Such a seal waits for the stall. But claimed tallies do not run the stall timer, so that never comes, even once the claim's own wait is over.
A larger panel should be exposed too, once misses have used their half, which was not tried.

## Fix
A tally that the hospital has claimed no longer counts as missed once the claim has had its wait. It is then sealed as if there had been no miss, so this gives a liar nothing that a claim alone does not.

## Tests
`ledger.TestAClaimAfterAMissedDeadlineCostsOneStallTime` was seen to wait for the whole hour that it allows, without the fix. Without the miss, the same claim costs one stall time.
