# S16: one team's large circuits more than double an honest wait

**Status:** open. With memory for only one large circuit, a hospital makes an honest one wait for the one under way. With memory for two, as by default on a machine of 4 GiB, it is fixed.

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
By reading, and in simulated time: behind twenty proofs of 20 s, one of 5 s waited over six minutes.

## Cause
A hospital holds one large circuit at a time, to stay within its memory ([R5](R5-small-files-large-circuits.md)), and took them in nearly the ledger's order.

## Fix
A proof that is passed is now paused, and keeps its memory and its work. Its set-back is held to the most work that its team has had in the tier, and not to what is left of that.
All 30 proofs of the steady stream then keep the promise. The tests have the same proofs, times and limits. They now take their cores from the real scheduler, and fail if three circuits are in memory, and not two.
The rest of this file is about the first fix, which that replaces.

## The first fix
In part. A team with less work in that tier now goes before one with more, and ends its proof if need be, which is begun again later. The proof of 5 s is then done after 5.25 s.
On real nodes, behind four proofs of about 15 s each, honest scores took 7.9 and 7.4 s, against 6.4 and 4.2 s alone.
- No proof is set back by more than its own team's work, so a stream of short proofs cannot do the same harm to a long one.
- A proof goes first only if both fit in three quarters of the time that the ledger allows, so no hospital becomes absent by it.

That second limit is what stays open. With an honest proof of 5 s every 15 s throughout the attack, 26 of 30 kept the promise, and four took 15 s. An honest proof that is
too long to fit waits in the ledger's order, as before. At a member, an honest model also still waits while one hostile circuit is compiled.

## Tests
`hospital.TestOneTeamsLargeCircuitsAtMostDoubleAnothersWait` failed before, and has lost its mark. `TestShortProofsThatGoFirstAtMostDoubleALongOnesWait` and `TestNoOrderOfLongProofsStallsAHospital` hold the two limits.
`TestOneTeamsLargeCircuitsAtMostDoubleEveryWaitOfASteadyStream` was expected to fail, and has lost its mark.

Tests that changed: the first has the same proofs, times and limit. Its proofs now name their teams and their work, and stop when they are told to, as real ones do.
It also runs the ledger's stall timer, fails if two circuits are in memory, and has a second case, in which the hostile proofs are older than the stall time.

## Cost
A proof that is ended loses what it had done, and the next begins a quarter of a second later.

## What was tried and failed
- Pausing the hostile proof would need two large circuits in memory, which can take 1.4 GiB each.
- Putting it off for as long as others come would make an honest hospital absent, since the ledger takes a delivery that passes over much older work for no progress.
  Without that rule, a hospital could hold back one team's score for ever.

A second attempt lifted the limits one by one, in simulated time, on the steady stream of 30:

| lifted | honest proofs that were late | what broke |
| --- | --- | --- |
| nothing | 4 | |
| that both must fit in the stall time | 1 | the hospital was stalled for 190 blocks |
| also the ledger's rule on passing over older work | 1 | a hospital could hold back a score for ever |
| also the limit on setting a proof back | 0 | an honest proof of 30 s took up to 10 min 35 s, behind one team's short ones |

No order of work can do better while a hospital holds one large circuit, and a proof that is ended starts again. Honest proofs of 5 s come every 15 s, and each may wait 5 s.
So the longest gap that can be left between them is 15 s, and a proof of 20 s never fits. Either some honest wait is more than doubled, or that proof is never made while the stream lasts,
though it is saved and may be honest. What would mend it is a prover that can put its work aside on disk, or memory for two such circuits ([R43](R43-the-largest-models-fill-a-hospital.md)).

The [deadline for a report](../2027-01-08-deadlines.md) does not mend it. The table shows why no rule of the ledger can: with both of the ledger's limits lifted, one proof is still late.

## Attempts to break the fix
In simulated time, with proofs that took twice their estimate, going first stalled a hospital with one core: [S66](S66-going-first-stalls-a-busy-core.md), which is fixed.
The first test was held against its earlier text, and has the same proofs, times and limit.

## What is still open
In simulated time, behind one team's proofs of 20 s, a proof of 5 s was done after 20 s with room for one circuit, and within 10 s with room for two. The section on what failed shows why no order of work mends that.
`worker.TestOneTeamsLargeCircuitsAtMostDoubleAWaitWithTheLeastMemory` shows it, and is marked as expected to fail. The wait at a member, while a hostile circuit is compiled, was not tried.
