# A member's CPU for a score

## The problem

A member took 0.36 s for a score in the rush, and the target is 0.16. Its profile had no single cause: proofs were half, and nothing else was a tenth.
[The coin](2027-01-08-one-coin-for-a-block.md) came first. This file has the rest of intake, checking and vouching.

## What was tried

*Overload* is the rush's mix at 6 a second for 25 s, on one busy machine that carried 2. *Light* is 2 a second on 200,000 records. Both are single runs with IFMA.

| change | by itself | verdict |
| --- | --- | --- |
| `b078eae3`: a batch holds one tally's reports | overload: 6.9 batches a score against 2.1, and their last multiplication **54 ms against 44** | lost, until the fourth row |
| `3e20a59f`: fill such a batch with other tallies' reports | not timed | deleted by the fourth row |
| `832cc9ac`: wait for hospitals that have asked for their coin, and never for absent ones | light: no gain beyond the noise. At a score in 3 s, a tally of 48 took one sync and one vouch | kept |
| `1b733690`: multiply the generators once for a vouch | light: 26.6 ms against 28.8 and 35.1 in the two runs before it. Overload, with a new proof too: 32 against 54 | kept |
| those two and `f12eef83` together | 485, 484 and 484 ms against 539, 518 and 510, in alternating runs on an idle machine without IFMA | |
| `affd384f`: Ed25519 from a table for each frequent signer | 23 µs against 45 in a loop, but **hardly any gain in a member** | mended by the next |
| `9e88ca7c`: copy the table's entries first, and add them in lanes | out of the cache, 18 µs against 35; in it, 10 to 12 against 17 to 24 | kept |
| `509e96cf`: tell the ledger of a share only if its tally is stuck | one of a member's four vouches for a score, by reading | kept |
| `4ec8b66b`: check the others before a tally's last report comes | not timed | kept |
| windows of 11 bits in place of 8 | 628 ns a point against 544 for 8,000 points, and 599 against 641 for 32,000 | not kept |

**The wrong guess was that reports of one tally share the most.** What a batch shared was the multiplication of the generators, which is the same for all tallies and
costs as much as one or two reports. Hospitals drift apart under load, so batches by tally were small just when that hurt. The batch was doing two jobs.
Now a report's own points are multiplied as it comes. The generators' factors are added up, over all tallies, until some group is about to be stored and vouched for.
If that sum fails, each report in it is checked afresh, and a hospital that has lied shares no sum. Row proofs, which guard privacy, are never put off.

**The second wrong guess was to time a table in a loop.** Between two signatures of one hospital, a member pushes megabytes of points through its cache.
In a member, the first version still took 3.6% against the library's 4.0%, though with more signatures to verify. Batch verification was ruled out: its verdicts differ
from the library's on points of small order, and members must agree. The table's verdicts were checked independently, on 160,000 such signatures.

## Where it stands

These are profiles of all twelve members on the target's machines, in ms for a score. The host took up to a fifth of some machines in the second run.

| | `4aee55e5`, the rush's last two phases | `ee85da11`, the same | `ee85da11`, 18 a second |
| --- | --- | --- | --- |
| proofs of inference | 72 | 61 | 53 |
| row proofs | 30 | 32 | 29 |
| reading, hashing and authenticating reports and commitments | 26 | 26 | 23 |
| decryption | 11 | 12 | 9 |
| storing evidence | 10 | 10 | 7 |
| consensus, running blocks and the database | 22 | 22 | 13 |
| peers' messages, reads and HTTP | 24 | 25 | 14 |
| the collector and the scheduler | 11 | 10 | 7 |
| admission and the rest | 9 | 7 | 8 |
| **all** | **215** | **205** | **163** |

**The target is missed at the rush's rates.** At 18 a second members were full at about 17.
They used 2.7 of their 4 cores, the host took 0.2, about 0.3 were idle, and the rest went on the machines' own networking. So the limit is now cores.

The roofline of 28 ms is far off on these machines. Adding points to buckets and taking square roots alone are 48 ms of the 163, in assembly that does about
1,000 vector instructions for eight additions. So a large step needs fewer points in a report, and not a faster member. No other function is over 3%.
Writing evidence costs twice as much for the first thousand scores, while the kernel's cache takes memory that the virtual machine has never touched.
