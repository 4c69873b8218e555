# The largest hospital's report

## The problem

A score waits for its slowest hospital, and the rush's bad tails came from hospitals' machines that lost two fifths of their time to the host. The aim was a third less CPU for a report.
**The rush's mix gained a fifth at the largest hospital, and a seventh at the median one. Only forests came near a third.** A part of that is a smaller circuit for them, `9f7c0445`.

A profile of a running consortium's provers had little beside arithmetic: about 5% for waking threads, 4% for compiling and 3% for collecting.

## What each step gained

CPU ms for one report on 467,448 records, from `proving.BenchmarkHospital`, without compiling. Each cell has IFMA, and then AVX2 alone.
The machine's load was over 300, and its speed moved by half. So all six builds shared one core at the same time. Each figure is one run.

| commit | step | linear | 32-64-10 | 100 trees |
| --- | --- | --- | --- | --- |
| | before | 127; 317 | 227; 522 | 603; 1,587 |
| `658c0738` | the smaller circuit, and one sumcheck | 123; 318 | 226; 531 | 581; 1,418 |
| `e6903243` | A shallow forest runs on each value's rank among its thresholds, which is one byte | 122; 320 | 224; 534 | 531; 1,256 |
| `6555a461` | Outcomes and reciprocals weigh the same buckets. A tree's leaves take about three additions, and not eleven. Packs are mixed in one pass that fetches ahead | 109; 296 | 210; 502 | 477; 1,097 |
| `9a403e50` | Bits fold in one pass with AVX2 too | 107; 294 | 212; 494 | 480; 1,087 |
| `adf400b5` | A record's bits and its gates' sides take fewer steps | 106; 294 | 202; 489 | 445; 1,051 |

`89c343e9` spares a small hospital's check of its own proof the generators. By itself that was 3% to 7% of a report on 23,372 records, for the first two models.

This is the last build over the first, in three such rounds:

| records | | linear | 32-64-10 | 100 trees | the rush's mix |
| --- | --- | --- | --- | --- | --- |
| 467,448 | IFMA | 0.84 to 0.86 | 0.89 to 0.91 | 0.67 to 0.75 | 0.78 to 0.83 |
| | AVX2 | 0.90 to 0.93 | 0.93 to 0.96 | 0.63 to 0.68 | 0.82 to 0.83 |
| 23,372 | IFMA | 0.87 to 0.91 | 0.93 to 0.94 | 0.78 to 0.84 | 0.86 to 0.88 |
| | AVX2 | 0.92 to 0.95 | 0.94 to 0.96 | 0.66 to 0.71 | 0.83 to 0.86 |

Runs on different cores had shown 0.7 for the mix, and we believed that for a while.

## Cores and slots

- The sample's bits were split into one task for each core, so the slowest core set the time. Each now has about four. **This was not timed**, for want of idle cores.
- The buckets are filled before the coin, which takes 400 ms to come. That work was in the first step after it.
- Without IFMA, folding took three quarters of its estimate, and held its cores for all of it. That estimate is now a fifth less. The estimates were fitted on one core only.
- A step waits for fewer cores the more steps are waiting. In `worker.rushOnEightCores`, which is simulated time, a machine 1.6 times slower that loses two fifths has a p99 of 2.0 s, and not 2.9.
  Always waiting for one core gives the same there, but takes a healthy machine's from 198 ms to 262.

The timing attack with many trees was right at most 7 times in 30, as was the slow trait, and 29 times with no slots. Chance gives 6. The load was about 300, which blunts the first.

## Why the aim is missed

These proofs take 2.5, 4 and 7 million additions of points. At 7.5 ns each, with the network's products and one reading of the records and packs, the mix's roofline is about 50 ms, against 200 on a core whose other thread is busy.
There an addition takes 20 to 27 ns. Additions are two fifths of a report, and no other function has a sixth. More needs a format with fewer of them.

## What failed, or was not built

| option | why not |
| --- | --- |
| Fold a page's reciprocals by additions alone (`ca417419`) | Nothing with IFMA, and 2% of a linear model's report without. Reverted |
| Fetch the folded bits ahead | Nothing: that loop takes as long on 0.7 MB as on 6.5 |
| A pool of randomness that idle time fills | The row proof and the pads are 3% of the largest hospital's linear report, and 12% of the median one's, and only part of that can be done ahead. The noise derives from the counts. It would save under 3 ms, and no CPU |
| Tables of nine bits, looked up by address | A third fewer additions for the sample, but 60 MB, and the cache would show the features' bits |
| Keys of 16 bits for trees | They fit the benchmark's scales, and not the default ones |
