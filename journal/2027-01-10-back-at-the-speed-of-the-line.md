# Back at the speed of the line

**The problem.** A member on an empty disk fetches the blobs of 5,000 scores before it votes, which is 9 GB at 40 hospitals. It took them at 39% of a line of 1 Gbit/s, and at 21% if three sources were faulty.
On a narrow line it also threw four tries at the state away (K18). Promise 19 said 60 s whatever the bytes, and promise 20 whatever the queue.

## Evidence

| | was | is |
| --- | --- | --- |
| a call | one report | a page of up to 64, which follows the line's window. The next member is asked only for what is still missing |
| its source | drawn at random | the member with the fewest calls under way. A failed call counts for 10 s more, or a liar that answers at once would always be first |
| tallies at once; the window at most | 32; 16 MiB | 128; 32 MiB |
| after a restart | every pack is read again | the rebuild is the start of the first scrub, whose progress it saves each second. The newest 256 are looked for, as at any start |
| the first scrub | reads all those again, and rests half of the time | begins below them, and does not rest while it has to fetch |
| early blocks | 10 s a page for a silent member | half a second, once |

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
