# The rush on the shipped defaults

## The problem

At `821eeec`, `rush-default.json` on the target's 23 machines had a p50 of 2.9 s and a p99 of 71 s. The system carried about 7 scores a second, and the rush peaks at 11.7.
No profile was taken.

## What only many machines can say

The peak needs about 100 cores, so on 32 every party waits for the same processors, and no party's own limit shows. The questions for the target's machines are:

1. At 11.7 a second, which party is short of what: members' cores, their flow control, the largest hospital, or the teams' machine?
2. After each batch of changes, where has that limit moved?
3. On the final code, what are the waits of the whole rush, with and without faults?

The first two use the rush's last two phases, cut to a minute each, with profiles.

## The peak, as the limit moved

Each row is one run of 20 s at 3.3 a second, 40 s at 7.1 and 60 s at 11.7, under the profiler, with IFMA. Every score was right and proved. The host took up to 43% of single machines for tens of seconds.

| commit | new in it | p50, s | p99, s | read p99, ms | CPU for a score: a member's; the clients'; in all, s | the limit |
| --- | --- | --- | --- | --- | --- | --- |
| `4aee55e5` | one toss for a block, room for reports, receipts at the seal, cheaper trees | 2.20 | 9.33 | 2,139 | 0.222; 0.437; 6.40 | the teams' machine |
| `ee85da11` | starts on offers, the new proof, reads in one call, vouches for lists, readers on a machine of their own | 1.35 | 2.88 | 231 | 0.213; 0.264; 5.30 | members, at 60% to 85% |

In the first run the scores were on the board with a p99 of 4.2 s, and the rest of the wait was 300 teams and 500 reads a second on one machine of 8 cores. A quarter of that machine's time
went on certificates' signatures. Real teams share no machine with readers, so the benchmark can now give those their own.

At `ee85da11`, `capacity-default.json` had a p50 of 7.6 s and a p99 of 11.4 s: members ran out of cores at about 17 scores a second. That run was ended before its counts were compared.
