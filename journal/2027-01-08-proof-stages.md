# A proof's cores and time slots

## The problem

A proof held all its cores through one slot, while a fifth of it ran on one. And a [faster prover](2027-01-08-faster-prover.md) gains no wait until its slots are shorter.

## The choice

| | before | now |
| --- | --- | --- |
| cores | a share of the work under way, for the whole proof | each of four steps asks for what it can use, and keeps its turn between them |
| the last step | in the slot | no slot, since no branch or address in it depends on the records. It is nearly half of a small hospital's proof |
| the estimate | the cost that members vouch for | one of its own for each step. The cost stays, so that the same models are admitted |
| running the model | scaled by how slowly the machine adds points | scaled by a rehearsal of its own, and never below its estimate |
| a slot that is missed four times over | doubles | grows by a quarter. A proof runs the same instructions on any records, so only the machine can be so late |
| folding | workers took turns | one core folds while the others prepare |

At the rush's peak on the target's machines, the largest hospital's steps took 405 ms for a report at `4aee55e5`, and 174 at `ee85da11`. That includes the pads.
The last row came later. It took the fold of 100 trees on two cores from 1.65 and 2.0 times its estimate to 0.86 and 1.3.

`proving.BenchmarkStages` gives each step's time over its estimate. On one core at the largest hospital, with IFMA, that was 0.6 to 0.9 for the first and 0.9 to 1.3 for the others.
Without AVX-512 the rehearsal took 2.5 times its estimate, committing 2.1 to 2.9, and folding 1.7 to 2.0, so folding has slack there. On 8 workers of an idle machine without AVX-512, committing
missed its slot by up to two extensions.

## A slower or a busy machine

`worker.TestASlowerOrBusyMachineMeetsNoCliff` runs the real scheduler and slots in simulated time: 8 cores, 11.7 proofs a second, and the rush's mix at the largest hospital.

| | cores held for a proof, ms | p99, ms |
| --- | --- | --- |
| as estimated | 325 | 329 |
| a quarter slower, as the rehearsal finds | 401 | 525 |
| a quarter slower, unknown to the rehearsal | 396 | 511 |

So the cost is a quarter more, but the p99 is 1.6 times as long, since the queue is fuller too. We tried twelve rules for how many cores a step takes, and that ratio stayed between 1.5 and 1.7.
At twice as slow the p99 was 2.2 s, and at 2.5 times the cores ran out.

## The timing attacks, repeated

Once, on six busy cores, before the change to folding. Each line has the best of four ways of guessing the hospital. Chance gives 6 of 30, and the test fails at 15.

| attack | right |
| --- | --- |
| many trees; deep trees; sprawling trees | 9; 11; 6 |
| a trait that costs each slotted step 300 ms | 8 |
| the same with no slots, which must be found out | 30 |

The four attacks on unproved models were right 0, 3, 1 and 0 times in 10, where chance gives 2.

## Not chosen

Timing the submitted model itself on made-up records would fit any machine. But it would cost a hospital of middling size a tenth of its run, and a team could craft a model for those records.
