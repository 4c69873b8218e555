# The final figures of version 4

## The question for many machines

The rush needs about 136 cores and real delays between sites, so one machine shows only what its scores cost. Since the last whole rush, readers hold less for a score, members' checks have changed, and the base drops hospitals that are gone.
On the final code and the rush's 24 machines: do reads now keep within 250 ms? What do the rush with faults, 30 scores a second and AVX2 alone give? And does `national.json` end in one ranking?

## The runs

Each ran once, without the profiler, in three sites 80 ms apart. Every count was right, nothing was lost or pending, and no promise was broken.
The first machines that we were given had only AVX2, so they ran the peak. The second were Zen 4, and ran the rest. We had no Zen 5, on which the target was [met once](2027-01-10-a-national-deadline.md).

| run | commit, seed | scores | p50; p99, s | reads' p99, ms | CPU-s for a score: a member's; a hospital's; the clients' | taken by the host |
| --- | --- | --- | --- | --- | --- | --- |
| the peak, AVX2 alone | `586457b4`, 712044 | 977 | 7.07; 13.6 | 329 | 0.325; 0.147; 0.52 | at most 5% |
| the whole rush | `586457b4`, 712041 | 4,787 | 1.55; 4.19 | 239 | 0.265; 0.081; 0.39 | 3% to 14% |
| the rush with faults | `2bed73f3`, 712042 | 4,789 | 2.40; 34.4 | 267 | 0.268; 0.092; 0.39 | 2% to 14%, and 32% of one hospitals' machine |

| p50; p99, s | 3.3 a second | 5.3 | 7.1 | 11.7 |
| --- | --- | --- | --- | --- |
| the whole rush | 1.30; 3.43 | 1.49; 2.81 | 1.64; 2.92 | 2.77; 4.81 |
| with faults | 1.61; 4.18 | 2.16; 4.68 | 2.35; 4.39, and 2.99; 6.15 once members fail | 27.7; 35.9 |

**Reads are mended.** Their p99 fell from 1,203 ms to 239, on slower machines. The members' changes came with [the readers'](2027-01-10-slow-reads-and-small-batches.md), so this run does not tell the two apart.

**AVX2 alone went from 47 s to 14,** but the earlier machines lost far more to their host, so not all of that is the code's. A member's CPU for a score is the same, 0.33 s. At 11.7 a second that is 3.8 of its 4 cores, before the tunnels, so a queue must form.

**The rush misses on Zen 4.** A member took 0.265 s for a score, where the peak at `e905965a` took 0.211 on other machines of that kind, and had a p99 of 3.71. A whole rush at `37999ad1` took 0.274. We did not time those against each other.
The first phase has a p99 of 3.43 s at a low rate, and we did not look for why. The very first score took 3.1 s.

**With faults, the last minute is the whole miss.** Three members are at fault then, so no member can stand in reserve, and the other nine carried about 6 scores a second while 11.7 came. A member's CPU would allow about twice that, and we have no profile that shows where the rest went.
The longer waits for a batch, beside two hospitals that are cut off, are one suspect, though `37999ad1` had 39.9 s without them. Second scores go last, so the slowest 1% of teams' new bests were ranked after 862 s.

**Thirty a second was laid out, and not run.** At 0.20 to 0.27 s for a score it needs 6 to 8 cores at each member, which has 4.

## A national deadline

`national.json` ran at `2bed73f3` on the same Zen 4 machines, with seed 730011. All 986 scores came, with a p50 of 5.35 s and a p99 of 88.8. Every count was right, no promise was broken, and scores covered 94.8% of the records that were up.
**There was no one ranking:** 64.7% of the teams had their best in it when the load ended, 324 scores were ranked apart afterwards, and only 16 were made again. A member took 1.05 CPU-s for a score, which at the peak is all of its four cores.
At 1 a second one to six were waiting, and at 2 a second up to 26. Then no score came from 510 s to 560, nor from 570 s to 625. Each pause is about the minute that a narrow score waits for hospitals to return, but we did not show that cause.

## The burst with IFMA

`burst-template.json` ran in turn on an idle Zen 5 of 32 cores, with seed 712046, in two pairs where three are due. `0e21af06` gave 18,164 and 18,984 scores an hour, and `3dae0c3c` 19,371 and 18,452. **So with IFMA there is no gain in scores an hour,** though a score's CPU fell from 5.27 s to 4.6.
The new code kept 23 to 25 of the 32 cores busy, and the old 27 to 28. The burst lasts under 40 s, so its start and its tail count for much. We did not look further.

With AVX2 alone, seed 712045, three pairs gave 7,486, 8,393 and 8,461 against 11,106, 11,816 and 10,701 at `586457b4`. The medians differ by 1.32 times. A member took 0.27 to 0.30 s for a score, from 0.44 to 0.50.

## 1,000 nodes on one machine

`wide-default.json` ran in turn on 32 cores with AVX2 alone, until an hour was up. **No run met the target of 30 s, or kept every promise.** In those that ended, nothing was wrong or lost.

| seed | `dc0105a1`: p99, s; breaches | `586457b4` |
| --- | --- | --- |
| 730201 | 138; 12 | 128; 11 |
| 730202 | 86; 11 | stopped after 12 minutes, on a busy host |
| 730203 | stopped after 12 minutes, on a very busy host | not run |

We kept only each run's first breach, which was of promise 7 in the first and of 20 in the other two. A score takes 235 CPU-s, so the 44 need 320 s of the whole machine, and come within 300, ten of them at once.
A member peaked at 2,060 MiB in the one run of the new code, and at about 1,060 in both of the old. We did not find why. The longer waits for a batch hold more reports, which may be it.
