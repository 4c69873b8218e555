# The two ends of a score

A score began at the hospitals 0.29 s after it was due, where two hops and a sync take 0.09. Reads had a p99 of 462 ms. And a hospital took 85 ms of CPU, of which a third was not the proof's.

Unless a section says otherwise, figures are from four hyperthreads of a busy Sapphire Rapids, with old and new in turn. Two runs of one build differed by up to a fifth there.

## The ways to ask for a score

**Method.** `tallyboard up` ran 12 members and six hospitals of 5,000 records, with 32 features, two classes, noise, withdrawals, a final and a sample of 2,000 records. Each try was a new process, with a model that had never been sent.
It ran in a network namespace of its own, behind a relay that held each byte for 40 ms each way and a new connection for 80 ms more. So every member was far, the members were near each other, and there was no slow start.
The small model is a logistic regression, and the large one a network of 256 and 128 units, in 167 kB. The sample was in the cache. Python's time begins before `import tallyboard`.
Old is `55dd7d7b`, and new is that with the changes of `392ca3cc` and `f97f5d65`.

| s, median of three (the worst) | old: saved | checked | new: saved | checked |
| --- | --- | --- | --- | --- |
| command line, small | 0.98 | 1.72 (1.85) | 0.80 | 1.51 (1.53) |
| large | 1.00 | 2.19 (2.30) | 0.80 | 2.01 (2.25) |
| small, after 500 submissions | 0.95 | 1.78 (1.83) | 0.81 | 1.57 (2.09) |
| Go, small | 1.19 | 1.87 (2.08) | 0.95 | 1.97 (2.55) |
| large | 1.57 | 2.75 (3.31) | 1.00 | 2.18 (2.19) |
| small, after 500 | 1.35 | 2.42 (4.53) | 1.06 | 2.04 (2.21) |
| Python with a file, small | 2.79 | 3.88 (4.07) | 1.18 | 2.13 (5.84) |
| large | 3.02 | 4.67 (4.76) | 1.40 | 2.99 (3.06) |
| Python with a fitted model, small | 4.72 | 6.16 (6.57) | 3.35 | 4.68 (4.71) |
| large | 4.68 | 6.32 (6.43) | 3.29 | 4.98 (4.99) |
| small, after 500 | 5.01 | 6.59 (7.56) | 3.75 | 5.45 (5.75) |

The 500 were real submissions, in builds whose daily quota was raised. A team with none, tried just after, was no quicker, so history costs nothing. The 5.84 did not come again in eight more tries, and is not explained.

**Python was the worst.** It ran six commands in turn, each with a new connection of 0.36 s, downloaded the sample every time, and imported `onnx` even for a file. Now `challenge show` hands it the encoded terms, with which three of those commands need no connection.
A file needs neither that command nor the import. What is left for a fitted model is mostly importing `pandas`, `onnx` and the converters, once in a process.
A helper that stays alive would save two more connections, for a protocol of its own. Terms kept on disk would too, but could be those of a history that was given up.

**All ways waited for two polls.** We had guessed at the first connection. But a member polls a quorum before it answers any `Read`, confirmed or not, and a team read its terms and then its sequence number: 0.11 s each where members are 80 ms apart.
Both may be of any age, since an old number is only refused and an amendment only raises limits. So they are now the first answers of two watches, side by side, and the number is asked for before the model is converted. If old terms refuse a model, the present ones are read.
A flag on `Read` would have been less code, but no read may go back in time. A member that is cut off now gets the submission, where before it failed the read. That costs its teams a second, and not 0.3.

In the benchmark's emulated network, with 12 members and syncs of 10 ms, hospitals began a score after 0.36 and 0.32 s, and at `5aaeac1f` after 0.14 and 0.13.

Ending the race for a near member at the first handshake failed a test: a member that shakes hands and then says nothing won it. So that member only stands in for the winner, for reads, which saves the same round trip.

**The client's CPU did not fall.** Of 0.38 s for a score, 0.15 are the proofs' checks, which run while the seal is ordered, and the rest is spread over watches, handshakes, and the benchmark's readers and collector. On 24 machines the last check adds 0.02 s to a typical wait.

## Reads

A read costs a member about 1.5 ms: 0.45 in its handler, about as much for its share of the polls, and the rest in HTTP/2 and the scheduler. At 500 a second that is 0.06 of a core at each. So their CPU matters little, and their waits do.

| where a read waited | the change |
| --- | --- |
| Behind admissions. Both shared two turns on a member of four cores. | Admissions have turns of their own. On 24 machines at `e905965a`, a turn and its work then took 0.3 to 1.5 ms on average. |
| For its state proof, about 0.12 ms. | A member proves each question once for each block. Not timed by itself. |
| At a near member that is behind or starved. | A frequent reader changes to the runner-up after a late answer. Not timed by itself. |
| At far members, to which an eighth of that run's reads went. A race of six has one near member or none 27 times in 100. | Races have nine. |
| For the next poll, up to 60 ms. In that run a read waited 115 ms at its member on average. | Up to 36 ms. |

That run had the first three changes, and a p99 of 323 ms. **The last two have not been measured on many machines, so the target of 250 is not shown.** The limit at a near member is now 116 ms, and 196 at a far one.
A shorter wait before asking a second member cannot help, since that takes 115 ms more. One signature for all members' polls in each tick would add a tick's wait, and save little.
A reader's first 40 calls still go to any member, each over a new link, which takes 350 ms.

## A hospital

`perf` sampled whole consortiums, the kernel included: 30 scores on 12 members and 40 hospitals at `c9a26380`, and later 100 on five hospitals of about the mean size.

| not the proof's, ms of 115 for a mean report | before | what became of it |
| --- | --- | --- |
| running the model | 6.6 | The same. Dense layers take 3.6 on a hyperthread, and a whole core's doubles allow 1.8. |
| the runtime: its scheduler, monitor and collector | 8 | Mostly wake-ups for messages. |
| page faults and clearing | 5 | The same. |
| reading a large set again for damage, twice | 3.5 | 0.5, now for sets of any size |
| the settings | 2.4 | Four system calls for a file, and not ten |
| the sampled records' values; compiling | 2.4; 1.8 | The same. No part of a forest's 25 ms is over an eighth. |
| signatures, before their keys have tables | 2 | A third of that later |

**So this was not halved.** About a seventh of it went, and that mostly at the large hospitals, for which every score waits.
With AVX2 alone, at `b0bd543f`, on five hospitals and four members, a report took 139 ms. The model had 9.4 of those, memory and the collector 5.4, compiling 2.9, the sampled values 1.5, and the node 6.5 beside its row proof and roots. So all of that together is under a fifth.

- **Damage.** A set on disk was read through before the commitment and after the proof: over 100 MB twice at the largest hospital. The commitment now checks each 64 records while they are in the cache, which also sees damage that comes and goes.
  The proof's own check fails on damaged packs, kinds or sampled features, and only then is everything read. Ids are checked when a patient is looked for.
- **Timer slack.** The prover gave every thread 2 ms of it, to calm Go's monitor. But a thread sleeps for 3 µs before it takes a goroutine from another, so each core joined each loop up to 2 ms late. Only the monitor has it now. By itself that took a forest at the mean hospital from 138 and 133 ms to 127 and 103.
- **Idle cores.** A step with a long serial part took two however many were spare, and may now take half. Four hyperthreads cannot show that gain.

`worker.BenchmarkHospital`, with a real prover and its slots, at `d24c9240` with and without these changes:

| ms, three runs | until the report: old | new | CPU: old | new |
| --- | --- | --- | --- | --- |
| 467,448 records, linear | 185, 186, 212 | 134, 143, 113 | 275, 243, 258 | 218, 205, 223 |
| network | 269, 275, 286 | 220, 235, 197 | 442, 404, 402 | 364, 370, 395 |
| forest | 517, 498, 535 | 489, 433, 468 | 873, 791, 833 | 845, 772, 872 |
| each of a queue of 40 | 121, 116, 135 | 119, 115, 109 | 411, 376, 426 | 352, 339, 373 |
| the oldest of those, with 200 for its coin | 744, 586, 686 | 545, 533, 510 | | |
| 50,000 records, linear | 54, 50, 48 | 46, 44, 47 | 58, 50, 49 | 49, 47, 50 |
| forest | 128, 136, 121 | 102, 109, 115 | 174, 166, 152 | 168, 152, 162 |

Behind a queue the oldest ends first, and the cores are 73% to 86% busy, the wait for the first coin included. The rest is what slots hold idle. Lending that to the next task would let its lateness show the earlier one's true time.
A forest's longest step is folding, of which two fifths are serial.

| what failed, or was left | why |
| --- | --- |
| Huge pages for a small prover | No change within 2%, side by side on one core each. |
| Singles with an exact second pass near ties | The second pass depends on the records, and its time would show. |
| Dense layers in 16-bit pieces | About 1% of a report by counting, and only for features of 16 bits, which the default scale does not have. |
| The row proof beside the proof of inference | It would save 10 ms, but a withdrawal during the proof would show as a late report. |
| A prover's tables at its start | Their width goes by the model. So a hospital's first scores still take 0.5 s longer. |

**A restart on full cores took over a minute,** as an independent test found. The node waited to time its sandboxes, which have the lowest priority. Only unproved models and training wait for that now.

## A hospital's memory

In a burst its peak had grown from 163 MiB to between 177 and 220. We could not run that burst whole, and ran 130 linear models at once on 12 members and five hospitals, of which the largest were the rush's, with `memory_mib` at 1,024.
Set-up's peak of 130 to 140 MiB was the same in every version. What grew was the heap during the burst, nearly half of which is the results that wait in case a patient withdraws, at two bytes a record.
Since a hospital waits for no memo and no timer, it runs further ahead of the members, and holds more of those. By its bounds that can reach 54 MB. That this is all of the growth on 32 cores is likely, and not shown.

Results now come from the prover with the proof, and go once the report has begun to leave. And a set in memory had its integers twice, in the heap and in the provers' copy.

| MiB of heap and stacks at most, one run each | `0e21af06` | `bcdd6f39` | `d24c9240` without the changes | with them |
| --- | --- | --- | --- | --- |
| 467,000 records, on disk | 52 | 62 | 52 | 33 |
| 156,000, in memory | 83 | 83 | 83 | 53 |
