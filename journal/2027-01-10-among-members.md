# Among members: fewer packets, one block less, and no committee

## The problem

A member took 0.25 CPU-s for a score, of which proofs were 0.1, and a typical score waited 0.51 s for its coin and 0.38 for its seal. The aims were to halve all that is not proofs, and to bring those waits to 0.22 and 0.18.
**Both are missed.** A light load costs a sixth less and waits 0.15 to 0.35 s less. A burst gains nothing that can be measured.

## Method

Twelve members and their hospitals shared five cores of a busy machine, whose speed moved by a third between runs. So counts are firm, and times are not. Every score was right.
*Light* is 25 linear models in 25 s on 6 hospitals, with 20 reads a second, 80 ms between sites and 10 ms for a sync. It takes five blocks for a score. *Burst* is 70 linear models at once on 40 small hospitals.
Old is `47fd67b3`. New is that with the changes below, up to `2ed3ddd4`, and nobody else's. They ran in turn. One more light pair overlapped another run, and is left out.

| a member, for a score | light: old | new | burst: old | new |
| --- | --- | --- | --- | --- |
| CPU, ms | 164, 155, 160 | 140, 124, 133 | 258, 188, 205 | 238, 192, 236 |
| reads and writes | 1,935, 1,927, 1,859 | 1,260, 1,261, 1,270 | 1,425, 1,095, 1,176 | 1,267, 1,181, 1,301 |
| wake-ups | 2,282, 2,319, 2,159 | 1,789, 1,787, 1,785 | 904, 683, 751 | 858, 716, 882 |
| sent, kB | 448, 443, 426 | 224, 224, 224 | 1,818, 1,900, 1,905 | 1,769, 1,880, 1,958 |
| peak, MiB | 321, 321, 328 | 326, 345, 315 | 697, 682, 727 | 648, 670, 650 |
| the median wait, s | 1.47, 1.43, 1.66 | 1.32, 1.27, 1.31 | 66, 44, 54 | 59, 51, 54 |

The last light pair and all the bursts ran beside the whole suite of tests.

## What each change gains

| change | by itself, in single light runs unless said |
| --- | --- |
| `b0296614`, `1e422a9d`: the block that saves a submission ends with its commitments | From the save to the seal, 0.76 s became 0.67. A hospital whose commitment misses that block gains nothing, and the largest often does. |
| `24079867`: the news of a step goes with the prevote, gossip sleeps, and a last commit is verified once | Reads and writes fell from 1,790 to 1,250, wake-ups from 2,280 to 1,800, and bytes from 408 kB to 222. CometBFT pads each packet to 1 kB. |
| `16b175ac`: an entry goes to the next f+1 proposers | 3% fewer calls. By arithmetic it is 7 packets fewer for each vouch, of which a rush has far more. |
| `5d777b0e`: reports are synced while their last multiplication runs | Not timed: the shorter of the two, about 10 ms. |
| `d2903662`: a calm lasts through the pause after a block | Not timed apart. |
| `14691225`: more vouches skip the trial for padding | Not timed. That trial took 0.6 ms of a score for reports, and 2 in all. |
| `26d26fba`: row proofs and proofs of inference take turns on the cores | Not timed: see the stalls below. |
| `64871921`: 192 MiB of garbage, and not 256 | In one pair of a larger burst the peak fell from 757 MiB to 718, and the collector took 1.2 ms more. |

Sending entries to few weakened the lab's bluffer, which echoes what it hears, and a test then waited for ever. It now also echoes what blocks show it (`be9b8163`).

## The floors, and what is left

For a block, a member must send 33 packets and check 25 signatures. It now sends about those packets, where it sent about twice as many, and checks about 37, where it checked 46, by reading.
A block takes about 185 ms, where three hops and three syncs take 160. The coin follows the commitments by 0.36 s, where it took 0.47, and the seal the vouches by 0.35. Each is a hop, a block and the rest of the one under way.
Members begin hospitals 0.09 s after the first has the model, which is the limit. The other 0.2 s were the client's.

In a burst no part is large. Of 170 ms in one profile, proofs took 70, decrypting 15, signatures, hashes and forms of reports 11, running blocks 7, consensus 8, gossip 8, commitments 5, storing 4 and the collector 4.
Each tally still has its own files, and so its own five syncs, and its own messages for its noise's coin and its share.

## What failed

| idea | result |
| --- | --- |
| A longer timer slack, since Go's monitor thread makes 40% of the wake-ups | 128 ms for a score with none, with 0.3 ms and with 1 ms. |
| Checks at the usual priority, or 3 below it and not 8 | 4,297 and 3,686 scores an hour against 3,936, and reads no better. That is noise. |
| Propose while the last block is synced | Not built. It shortens only the wait for the block under way, by about 8 ms each time. |
| Hold an empty block until there is something to complete | Not built. At 3.3 scores a second only a sixth of blocks complete nothing, and a lone score's commitments would more often miss the saving block. |
| Shares of a coin with the precommit | Not built. Shares from failed blocks could add up to a coin for what was never decided. |

We had taken a block for 0.26 s, but that was version 3's, with nine syncs.

## Four check inference before the seal

All would check the row proof and make their own sum. Four would check inference before the seal, and nine before the board. **It is not built, and it is not shown to lose.**
For its ceiling, eight members skipped inference altogether, at `2ed3ddd4`, in a burst of 40 of the template's models with AVX2 alone at the members.

| | all check | four do |
| --- | --- | --- |
| a member's inference and its remainder, ms | 89 and 21, 83 and 19, 81 and 20 | 29 and 21, 38 and 17 |
| scores an hour | 1,609, 1,545, 1,798 | 2,092, 1,568 |

So it can put off about 55 ms, which is an eighth of a member and a sixteenth of the whole. The first pair's gain is larger than that, but its hospitals took a sixth less too. A third run overlapped another, and is left out.
On 24 machines with AVX2 alone, members were full at 5.4 scores a second. Inference took 94 ms of their 360, and the remainder 22. So the ceiling there is 17% to 21% of a member, or 6.5 to 6.9 scores a second, where the rush asks 7.1 and then 11.7.
That would shorten the p99 of 60 s, but not to 5. It lasts only while the board lags, since five more members must check each report later, and decode it again. Over a long run that leaves at most 23 ms, less about 7 for the decoding and another remainder.
It is the next step where members bind, at the price of promises 161 and 300.

**The stalls.** Two of those three runs broke promise 7, and in one the ledger stood still for 15 s. Row proofs and inference each had four threads of a low priority, and a thread that the kernel keeps waiting holds one of Go's eight processors.
That fits, and any mix of proved and unproved tallies could do the same, so the two now share four. The stall was not run again. The collector's pauses also wait for those threads, and reached 2.7 s on the five full cores. That remains.

## "error adding vote"

It came three times in one of the two saved fault workloads that ran with full logs. Each was a precommit of a failed round that arrived just after a later round had decided, as from a link that was cut.
That is harmless, and is no longer a warning. Any other refused vote now is, with its cause.
