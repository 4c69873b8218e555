# A starved member: priority, order, reserves, and no committee

## The problem

A member's CPU bounds the rush with AVX2 alone, and a national deadline on any processor. And a wide burst on a full machine collapsed: twelve scores at once on 250 hospitals and five cores took 295 s, ended together, and broke promise 7.

All runs here had 12 members on five cores of a shared Zen 5 machine, whose speed moved by a fifth between runs. Every score was checked, and was right.

## Why a burst collapsed

| cause | how we knew | change |
| --- | --- | --- |
| Checks ran 8 below the usual priority | A member's 113 batches needed 5.5 s, and took 541. Pings, polls and retries took the cores, and grew with the wait. The collector waited up to 2.5 s for those threads. | `abf42244`: the usual priority. A queue that stands for 2 s now counts as starvation too. |
| A tally went last after each batch | That was meant for reports which are sent without end. With 250 reports it took all tallies in turn. | The same commit: it keeps its place while a score waits for any of its checks. |
| The window grew by time until the first checks | Twelve of sixteen tallies had begun within 10 s, and the first was sealed after 77. | `4178aa10`: not while many hospitals have just committed. Room from before the first tally is dropped. |

| single runs | the first seal; the median wait; the longest, s | a member, CPU-s a score | its peak, MiB | promise 7 |
| --- | --- | --- | --- | --- |
| 12 on 250 hospitals, before | 278; 295; 296 | 4.41 | 869 | broken |
| with `abf42244` | under 78; 123; 123 | 1.70 | 798 | broken |
| 16 on 200, at `43c89ac1`, twice | 77 in the second; 81, 107; 88, 108 | 1.11, 1.26 | 818, 815 | kept |
| with `4178aa10` | 10; 60; 62 | 0.66 | 725 | kept |

The first two changes were not timed apart. More pairs were begun, and given up when the machine's load passed 1,000.
In the last row the median seal came at 43 s. The teams shared one process, which got next to nothing of a core until the provers had finished, so ten of their waits still ended together. On 40 hospitals, 90 at once had medians of 55 and 64 s, of 89.

**988 hospitals do not fit five cores.** Four scores took 196 s, and broke promise 7. Pings were a fifth of a member, hospitals' other calls another, and checks an eighth: 0.9 ms a report, against 1.4 at 40 hospitals. So that run cannot say what a report costs on a machine with room.

Two bursts among faults had broken promise 20 on four cores. We wrote like ones again. That with liars drained in 41 s. That with all members killed took 52, 91 and 99 s, and the last broke the promise. It used 288 to 397 CPU-s, and the first scores came 10 to 20 s after the restart.

## Where a member's time goes

| % of its process | 40 hospitals, here, with IFMA | 250, on four-core Zen 4 machines |
| --- | --- | --- |
| row proofs | 14 | 28 |
| inference and its remainder | 24 | 19 |
| sums, noise and shares | 6 | 4 |
| reading, hashing and signatures of reports and commitments | 9 | 13 |
| blocks, consensus and the database | 9 | 10 |
| storing reports, with their syncs | 3 | 2 |
| the scheduler, its monitor and the collector | 14 | 5, without the monitor |

At 250 a report takes 3.5 ms, of which about 1.7 are beside the proofs, where the floor is 0.2. No part of that is over a twenty-fifth of the whole.
With AVX2, multiplications are 63% of the checks, at 24 to 32 additions for each point. Half of the points are ciphertexts, whose factors have 253 bits whatever the batch. So only fewer checkers or a new format gain much.

## Fewer checkers

**A committee for inference** (`142ce4d0`, reverted in `fe5a5021`). All check the row proof and make their own sum. A report counts once four of its nine vouchers have checked inference too, and a member vouches for the plaintext only when it has checked every proof. One that is not behind checks everything at once.

**Reserves** (`43c89ac1`). A score needs nine members' checks and shares, and all twelve made them. The other three now take turns to stand by while they are starved, and step in if one of the nine is late. No rule changes.

The peak had 44 submissions in 40 s on 40 small hospitals. The members shared two cores, with AVX2 alone, and were full.

| three runs each, interleaved | all check | committee | reserves |
| --- | --- | --- | --- |
| the median wait, s | 38, 25, 31 | 32, 26, 17 | 29, 26, 34 |
| the longest | 50, 35, 44 | 38, 33, 26 | 34, 34, 40 |
| until the last is published | 45 in the third | 78, 75, 67 | 35 and 41 in the last two |
| a member, CPU-s a score | 0.295, 0.274, 0.311 | 0.373, 0.371, 0.283 | 0.256, 0.250, 0.273 |
| its peak, MiB | 550, 554, 552 | 579, 572, 576 | 545, 546, 547 |
| promise 7 | kept | **broken in all** | kept |

Hospitals took a sixth less in the committee's third run, so the machine was quicker then. The committee may still give slightly shorter waits. But it publishes nothing for 46 to 65 s, takes a quarter more CPU in all, since a later check decodes and multiplies the ciphertexts again, and weakens promises 161 and 300.
The two do not add up, since reserves learn from the publication that they are not needed. **We kept the reserves.** Their ceiling is a quarter of the checks, and they took 11% off a member.

A first version stood by for 5 s at most. Behind a queue of 6 s it always stepped in, and gained nothing, so its patience now grows with the queue's wait.

**On many machines their gain is not shown.** In a rush with AVX2 alone and in a national peak, both at `becc9e02`, the host took over half of one or two members and a quarter or more of a hospitals' machine. Scores waited for that machine, and reserves were needed for the slow members. The most starved of the others skipped about a tenth of their reports.

## Smaller things

| | result |
| --- | --- |
| Roots, which fragments can now carry | A score's checks take 123 ms with them and 160 without, with AVX2. With IFMA it is 59 and 66. |
| Batches of 8, 20 and 40 | 138, 128 and 123 ms with AVX2, and no difference with IFMA. Larger ones across tallies have little left. |
| `9013f042`: a key's table is a quarter as large | 1,280 fit where 320 did. A signature takes 14 µs with a cold table, as before, and 45 with none. |
| Keeping the noise's roots until its coin | Not built. It gains 2% to 3% with AVX2, and doubles a waiting tally. |
| One message, signature or sync for several tallies | Not built. Messages to a peer already travel together, a receipt needs each share's own signature, and the reports' syncs are 1% of a member. |
| A longer timer slack for Go's monitor, which is 4% of a member | Dropped. The threads that it starts inherit the slack, and 277 of 435 had it. |
