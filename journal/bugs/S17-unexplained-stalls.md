# S17: seals once stood still for 15 s, and a training job once did not finish

**Status:** no bug found in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Each happened once, and left nothing to look at. In [`capacity.json`](../2027-01-04-capacity.md#what-is-left), with no faults, seals slowed for 15 s while members had room.
And [one training job](../2027-01-04-bugs.md) did not finish within 130 s of harsh faults. A third stall, of 400 scores after a hospital stopped lying, is [S8](S8-queue-after-a-lie.md).

## Cause
Not known. The likeliest ones were removed earlier, and neither is proved to be the one:

- **The seals.** A small hospital's time slots were full at 23 to 31 scores a second, and one hospital's host was losing time. The slots [are now a third as long](../2027-01-04-forty-a-second.md#the-slow-seals).
- **The job.** It was recorded while sandboxes [could starve at a low priority](../2027-01-04-bugs.md#seed-109-and-the-last-check). That later left a job undone in two runs of two.

We held four bugs of this pass against them, on paper:

| bug | the seals | the job |
| --- | --- | --- |
| [C1](C1-one-block-behind.md), a member stays a block behind | Unlikely. It stops a ledger that needs that member, and all twelve were up. | Possible, if faults left just a quorum. Scores would have stopped too, and the record does not say so. |
| [S6](S6-restart-with-noise.md), a lost coin holds a score | No. It comes after the seal, and needs noise and a restart. | No. The job was recorded before the noise's coin existed. |
| [S8](S8-queue-after-a-lie.md), reports of a former liar are not fetched | No. No hospital lied. | Possible, if a hospital had lied. The record does not list the faults. |
| [L35](L35-double-votes-unseen.md), double votes unseen | No. It hides evidence, and delays nothing. | No, for the same reason. |

## What was searched
The [runs of this pass under load](../2027-01-05-load-and-faults.md), all at `ae3e6c1` on a crowded machine.

- **Training.** The five end-to-end tests of training passed ten times each, `TestAJobWaitsAndCarriesOnThroughKills` among them. The demo's job finished, and so did the jobs of three fault seeds.
- **Logs.** About 1,000 logs of nodes hold no panic and no error. We counted their warnings by kind, and read samples of the rare kinds.
- **Stalls.** In the progress lines of eleven runs of the benchmark, we looked for 10 s or more in which something waited and no score came. Those lines are 5 s apart, and do not show seals.

| run | no score | what was going on |
| --- | --- | --- |
| seed 2047974950 | 30 to 45 s | All twelve members were killed. |
| seed 3580541801, first run | 5 to 30 s, 35 to 55 s | Up to seven of 22 members attacked consensus, then seven were rolled back, on 3 cores. |
| `desk-private-faults.json`, first run | 5 to 35 s, 95 to 120 s, 140 to 190 s, 195 to 240 s | Faults until 170 s, on 3 cores. **The last stretch had no fault.** The driver's own timer stood still for 30 s of it, and the machine's load was 500. |
| the same, second run | 95 to 175 s | A hospital stalled from 85 to 165 s, and the largest was paused from 150 to 170 s. |

In the last, the stalled hospital was in every cohort that we read, so it was waited for throughout. That fits the [rule on absence](../../docs/explanation/architecture.md#5-the-rule-on-absence):
its 60 s pass by at most 0.5 s a block, and blocks were slow, with one member cut off and then two slowed. We did not read the timer itself.

## Fix
None.

## Tests
None is new. A run of the benchmark's fault seeds already fails if a job does not finish.

## Cost
None.

## What was tried and failed
Neither stall was reproduced. `capacity.json` was not run, since it needs about 136 cores.
