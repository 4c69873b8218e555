# Back at the speed of the line

**The problem.** A member on an empty disk fetches the blobs of 5,000 scores before it votes, which is 9 GB at 40 hospitals. It took them at 39% of a line of 1 Gbit/s, and at 21% if three sources were faulty.
On a narrow line it also threw four tries at the state away (K18). Promise 19 said 60 s whatever the bytes, and promise 20 whatever the queue.

## The result

In `make bench-return` one member of twelve loses its disk. It is 80 ms from the others on a line of 1 Gbit/s, its syncs take 10 ms, and a real score arrives every 2 s. All nodes shared four cores of a busy machine.
The faulty sources are a liar, one at 1 Mbit/s and a silent one. Times run from the start of its process until it votes. Each figure is one run, and old and new did not take turns.

| s; share of the line | before, 1,000 scores | after, 1,000, in memory | after, 5,000: 8.96 GB |
| --- | --- | --- | --- |
| honest sources | 35.6; 39% | 24.4; 59% | 87.9; 82% |
| three faulty | 66.4; 21% | 25.3; 57% | 88.3; 81% |
| killed and started halfway | | 31.4; 46% | 149.2; 48%. Then, in memory, 100.3; 71% |
| no limit on the line: s; MB/s | 24.0; 73 | 12.7; 141 | 99.6; 90 |

About 4 s go on the state and on joining, whatever the size. In the runs of 5,000, the live scores pushed the oldest 1% to 3% out of what must come before a vote, so those shares are high by as much. The benchmark now counts what the member holds.
It was whole 13 to 22 s after it voted, mostly for its early blocks. Those now come beside the blobs, and in the last run that took 3 s.
In the run of 149 s, the half before the kill took 97 s and the half after it 47. Other benchmarks and builds ran during the first, but we did not show that they were the cause.

**The disk's speed was not reached.** With no limit on the line the member had 8% to 16% of what the disk, or the memory, took. It spends 5 to 9 ns of CPU on a byte: two hashes, TLS, two copies, the write, and a sixth for checking sets of shares.
So a disk of 1 GB/s would take it five to nine cores, and its sources about as many. Promise 19 therefore stops at 1 Gbit/s. A disk that is slower than the line was not tried.

## Evidence

| | was | is |
| --- | --- | --- |
| a call | one report | a page of up to 64, which follows the line's window. The next member is asked only for what is still missing |
| its source | drawn at random | the member with the fewest calls under way. A failed call counts for 10 s more, or a liar that answers at once would always be first |
| tallies at once; the window at most | 32; 16 MiB | 128; 32 MiB |
| after a restart | every pack is read again | the rebuild is the start of the first scrub, whose progress it saves each second. The newest 256 are looked for, as at any start |
| the first scrub | reads all those again, and rests half of the time | begins below them, and does not rest while it has to fetch |
| early blocks | 10 s a page for a silent member | half a second, once, and beside the blobs |

The choice of source, by itself, in a simulated line of 1 Gbit/s with three faulty members of eleven, as a share of that line:

| they are | silent | dripping | at a hundredth of the line |
| --- | --- | --- | --- |
| at random | 90% | 89% | 57% |
| fewest calls first | 93% | 93% | 77% |

| not built | why |
| --- | --- |
| Copying packs as files | The ledger names blobs and not packs, so the receiver would check each anyway. Members' packs differ in order and in their shares. |
| A fixed few streams to each peer, with no window | Less code, but on a narrow line they would queue ahead of the blocks that the member must follow. |
| Voting first | A member catches up before it votes. |

## The state

A source used to be cut off below 10 MiB a second, until f + 1 had been. It now goes on while f others are tried for a second each, and is left only for one that brings twice as much. If none does, it or one of them is honest.
One that has won a trial gets no other, so liars that are quick only in trials cost seconds each. On a simulated line of 1 MiB a second, 1,000 MiB take one try, where they took five.
To go on from another member would need all of them to hold one height for as long as the slowest reader takes. An upgrade's base is such a state, and we first had it come part by part from any member.
That was wrong: a record that is left out shows only at the end, when nobody can be blamed, so one liar could have spoilt every try.

## The promises

**19** allows 60 s, or else the time of the member's bytes at 70% of the slowest of its line, its disk and 1 Gbit/s. The checker used to ask only after the run, and now times each return.

**20** allows 60 s, unless the queue is longer than the best minute's scores. A run's best minute is all that it shows of its capacity, and under a light load that is only the rate of arrivals.
The spare capacity would then be nothing, and any wait would pass. So it counts as at least half of that minute, which the oldest-first order gives a queue anyway.

## One late answer is no queue

The test of faulty sources failed in a fifth of its runs: with three slow members the window had 66% to 87% of the line, since each of their answers shrank it for all.
It now shrinks only if the usual answer is late too. In 48 runs it had 80% or more, and narrow lines were filled as before.
