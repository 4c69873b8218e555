# S16: one team's large circuits more than double an honest wait

**Status:** open. If a team has spent its quota on the largest provable models, another team's large model can still wait for some of those proofs, when a hospital has no time left to put them off.

## How it showed
By reading, and in simulated time: behind twenty proofs of 20 s, one of 5 s waited over six minutes.

## Cause
A hospital holds one large circuit at a time, to stay within its memory ([R5](R5-small-files-large-circuits.md)), and took them in nearly the ledger's order.

## Fix
In part. A team with less work in that tier now goes before one with more, and ends its proof if need be, which is begun again later. The proof of 5 s is then done after 5.25 s.
On real nodes, behind four proofs of about 15 s each, honest scores took 7.9 and 7.4 s, against 6.4 and 4.2 s alone.
- No proof is set back by more than its own team's work, so a stream of short proofs cannot do the same harm to a long one.
- A proof goes first only if both fit in three quarters of the time that the ledger allows, so no hospital becomes absent by it.

That second limit is what stays open. With an honest proof of 5 s every 15 s throughout the attack, 26 of 30 kept the promise, and four took 15 s. An honest proof that is
too long to fit waits in the ledger's order, as before. At a member, an honest model also still waits while one hostile circuit is compiled.

## Tests
`hospital.TestOneTeamsLargeCircuitsAtMostDoubleAnothersWait` failed before, and has lost its mark. `TestShortProofsThatGoFirstAtMostDoubleALongOnesWait` and `TestNoOrderOfLongProofsStallsAHospital` hold the two limits.
`TestOneTeamsLargeCircuitsAtMostDoubleEveryWaitOfASteadyStream` is expected to fail.

Tests that changed: the first has the same proofs, times and limit. Its proofs now name their teams and their work, and stop when they are told to, as real ones do.
It also runs the ledger's stall timer, fails if two circuits are in memory, and has a second case, in which the hostile proofs are older than the stall time.

## Cost
A proof that is ended loses what it had done, and the next begins a quarter of a second later.

## What was tried and failed
- Pausing the hostile proof would need two large circuits in memory, which can take 1.4 GiB each.
- Putting it off for as long as others come would make an honest hospital absent, since the ledger takes a delivery that passes over much older work for no progress.
  Without that rule, a hospital could hold back one team's score for ever.

## Attempts to break the fix
In simulated time, with proofs that took twice their estimate, going first stalled a hospital with one core: [S66](S66-going-first-stalls-a-busy-core.md), which is fixed.
The first test was held against its earlier text, and has the same proofs, times and limit.
