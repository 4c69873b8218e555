# The baseline

Commit `24a5550b2b9b260abc5d2d0ceaba0c11347e5b1e` is the first that does [the main job](2027-01-04-main-job.md). Later gains are
measured against it.

It is correct and slow. Every run below ended with wrong 0, lost 0, pending 0, coverage 1.0 and no promise broken.
It misses two of our limits for 32 cores:

| limit | measured | |
| --- | --- | --- |
| `desk.json`: p99 wait at most 15 s | 32.0 s, the median of 31.1 to 39.0 | missed |
| a member under 1 GiB, on `desk.json` | 599 to 699 MiB | met |
| a member under 1 GiB, on `burst.json` | 1,749 and 3,047 MiB | missed |

These runs do not test the limit of 150 MiB for a hospital with 50,000 records. They report only the highest peak of any
hospital, and the largest holds about 470,000.

## How it was measured

```sh
git checkout 24a5550 && make build
grep -m1 'model name' /proc/cpuinfo; grep -cw avx512ifma /proc/cpuinfo
bin/tallyboard bench workloads/smoke.json 2>/dev/null | tail -1
bin/tallyboard bench workloads/desk.json 2>/dev/null | tail -1
bin/tallyboard bench workloads/burst.json 2>/dev/null | tail -1
```

| workloads | virtual machine, with 32 cores and 125 GiB | AVX-512 IFMA | conditions |
| --- | --- | --- | --- |
| desk, burst | AMD EPYC, family 25 | **no** | alternating runs on an idle machine, with a later commit; no warm-up; Go 1.26.8 |
| smoke | AMD EPYC, family 26 | yes | a shared machine that was busy, with a load average of 76 to 146 |

Without IFMA this commit checks a proof about four times more slowly ([group-and-proof.md](2027-01-04-group-and-proof.md)), so compare
these figures only with others from the same kind of processor. All nodes and clients share the one machine. The stages'
percentiles do not add up to the wait's, since each may belong to a different submission.

## smoke.json

4 members, 10 hospitals, 20,000 records; 40 submissions in 10 s. The machine was busy, so the times show little more than
that it works. Scores an hour is here just the rate of arrivals.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| scored / refused | 39 / 1 | 39 / 1 | 39 / 1 |
| wait, s: p50 / p99 / max | 0.53 / 0.85 / 0.85 | 0.79 / 1.58 / 1.58 | 0.96 / 1.44 / 1.44 |
| until saved, s: p50 / p99 | 0.15 / 0.25 | 0.20 / 0.45 | 0.21 / 0.50 |
| until sealed, s: p50 / p99 | 0.25 / 0.33 | 0.35 / 0.87 | 0.41 / 0.79 |
| until published, s: p50 / p99 | 0.14 / 0.29 | 0.15 / 0.46 | 0.18 / 0.48 |
| until fetched, s: p50 / p99 | 0.00 / 0.04 | 0.01 / 0.06 | 0.02 / 0.06 |
| until checked, s: p50 / p99 | 0.02 / 0.08 | 0.03 / 0.11 | 0.05 / 0.14 |
| read p99, s | 0.02 | 0.05 | 0.08 |
| scores an hour | 13,772 | 13,920 | 13,485 |
| CPU for a score, s: in all / in the clear | 1.41 / 0.02 | 1.76 / 0.02 | 1.79 / 0.02 |
| of it, s: a member / a hospital / the clients | 0.12 / 0.09 / 0.04 | 0.14 / 0.12 / 0.05 | 0.14 / 0.12 / 0.06 |
| peak MiB: member / hospital / sandbox | 139 / 78 / 85 | 133 / 76 / 95 | 142 / 76 / 96 |
| kB: a member's disk for a score / largest receipt | 230 / 194 | 231 / 194 | 230 / 194 |

## desk.json

12 members, 40 hospitals, 2,000,000 records; 230 submissions in 100 s, at 1.5, then 2.5, then 3.5 a second.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| scored / refused | 223 / 7 | 223 / 7 | 223 / 7 |
| wait, s: p50 / p99 / max | 15.4 / 39.0 / 43.8 | 9.7 / 32.0 / 36.1 | 7.2 / 31.1 / 36.4 |
| until saved, s: p50 / p99 | 2.2 / 15.5 | 1.2 / 9.7 | 0.9 / 9.4 |
| until sealed, s: p50 / p99 | 5.4 / 31.5 | 3.5 / 23.9 | 3.0 / 22.3 |
| until published, s: p50 / p99 | 1.5 / 16.8 | 1.0 / 10.7 | 0.8 / 10.9 |
| until fetched, s: p50 / p99 | 0.1 / 0.9 | 0.1 / 1.1 | 0.1 / 0.9 |
| until checked, s: p50 / p99 | 1.4 / 7.1 | 1.4 / 6.5 | 1.0 / 8.2 |
| read p99, s | 2.0 | 1.4 | 1.3 |
| scores an hour | 6,574 | 6,861 | 6,879 |
| CPU for a score, s: in all / in the clear | 16.17 / 2.57 | 15.18 / 2.58 | 14.92 / 2.64 |
| of it, s: a member / a hospital / the clients | 0.59 / 0.22 / 0.44 | 0.57 / 0.20 / 0.43 | 0.56 / 0.19 / 0.42 |
| peak MiB: member / hospital / sandbox | 699 / 516 / 214 | 611 / 485 / 215 | 599 / 481 / 214 |
| kB: a member's disk for a score / largest receipt | 1,308 / 801 | 1,253 / 801 | 1,259 / 801 |

Run 1 was the first on a fresh machine, and its cores waited 20 s in all for the host, against 3 s and 1 s in the others.

## burst.json

The same consortium; 400 submissions at once. There are **two runs, not three**: each took nearly five minutes, and our time
on the idle machine ran out. In run 2 the cores waited 38 s in all for the host, against 8 s in run 1.

| | run 1 | run 2 |
| --- | --- | --- |
| scored / refused | 384 / 16 | 384 / 16 |
| wait, s: p50 / p99 / max | 208.2 / 208.8 / 208.8 | 235.2 / 236.3 / 236.3 |
| until saved, s: p50 / p99 | 10.1 / 10.4 | 34.5 / 48.0 |
| until sealed, s: p50 / p99 | 186.2 / 191.0 | 188.3 / 206.8 |
| until published, s: p50 / p99 | 6.3 / 15.9 | 6.6 / 23.5 |
| until fetched, s: p50 / p99 | 0.4 / 1.8 | 1.3 / 4.1 |
| until checked, s: p50 / p99 | 4.8 / 6.5 | 3.9 / 6.2 |
| read p99, s | 169.4 | 159.8 |
| scores an hour | 6,620 | 5,849 |
| CPU for a score, s: in all / in the clear | 17.03 / 2.29 | 19.07 / 2.36 |
| of it, s: a member / a hospital / the clients | 0.67 / 0.20 / 0.83 | 0.80 / 0.22 / 0.84 |
| peak MiB: member / hospital / sandbox | 1,749 / 861 / 207 | 3,047 / 903 / 205 |
| kB: a member's disk for a score / largest receipt | 1,737 / 802 | 2,374 / 801 |

## The commits that it alternated with

Neither shows a gain in waits or throughput that so few runs can tell from noise. Both were as correct as the baseline.

| workload | commit | p99 wait, s | scores an hour | saved p99, s | member, MiB | hospital, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| desk | `24a5550` | 39.0 / 32.0 / 31.1 | 6,574 / 6,861 / 6,879 | 15.5 / 9.7 / 9.4 | 699 / 611 / 599 | 516 / 485 / 481 |
| desk | `2fe93ef` | 33.1 / 30.9 / 30.1 | 6,854 / 6,940 / 7,018 | 13.0 / 8.8 / 10.8 | 571 / 597 / 561 | 370 / 383 / 390 |
| burst | `24a5550` | 208.8 / 236.3 | 6,620 / 5,849 | 10.4 / 48.0 | 1,749 / 3,047 | 861 / 903 |
| burst | `5dba071` | 227.9 / 228.3 | 6,066 / 6,055 | 165.6 / 198.8 | 2,192 / 2,732 | 469 / 491 |

Two differences are clear. A hospital's peak fell, most likely because `86ddbe4` bounds its runs at eight. And in a burst
`5dba071` saves its slowest submissions much later. It has the limits on [floods](2027-01-04-floods.md), which we suspect but did not
isolate.

## What the figures suggest

This is arithmetic on the tables, not a profile.

1. **The machine runs out of CPU.** A score on desk costs 15.2 s in the median run, so 32 cores finish 2.1 a second. The
   second and third phases send more than that, and the tail is the queue that they leave. A burst keeps 31 cores busy. To
   keep up with 3.5 a second, a score must cost about 9 s. The longest stage is the one until the seal, in which hospitals
   run the model and members check their reports.
2. **Hospitals take 7.9 s of the 15.2,** where the models take 2.6 s in the clear and forty proofs about 0.5 s. That leaves
   about 0.12 s a report. On smoke, where the model takes 2 ms, a report still costs 0.09 to 0.12 s. So most of it looks like
   a fixed cost for each run, and the first suspect is starting a sandbox and its runtime.
3. **Members take 6.8 s.** Twelve of them each check forty reports. At the portable arithmetic's 3.6 to 5.8 ms a report, which
   was measured on the other processor, that is 1.7 to 2.8 s. Proofs are then a large part, but probably not most: the rest
   is consensus, signatures, storing blobs, shares and reads.
4. **A burst finishes all at once.** The median wait is within 1.2 s of the longest. Scored one after another at the same
   rate, half would be done in half the time. Either the work is spread over all submissions together, or the ledger falls
   behind while the cores are full. Reads that wait for 160 s and more point to the second, or to starved clients.
5. **A backlog costs memory and work.** From desk to burst a member's peak grows three to five times, its disk for a score by
   40 to 90%, and the CPU for a score from 15.2 s to 17 or 19.
6. **Checking a receipt shows in the wait:** 1.0 to 1.4 s at the median on desk and 6.5 to 8.2 s at p99, for 800 kB. The clients
   use only 0.43 s of CPU for a score, so most of that is probably waiting for a core.
