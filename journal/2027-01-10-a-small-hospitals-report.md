# What a small hospital's report costs

## The problem

On wide panels hospitals were half of the CPU, and a report took six times its arithmetic. `perf` sampled whole consortiums, the kernel included.
The *wide cut* is `wide-eight.json` with 150 hospitals, 250,000 records and a sample of 1,750, on five cores. So a core has as many hospitals as in the whole workload on 32.
The machine was a Zen 5 whose other cores were busy. **Two runs of one build differed by up to 1.7 times,** so trust shares and pairs, and not totals.

| ms for a report in the wide cut, with IFMA, one run each | `9acecf9a` | with the first five changes below |
| --- | --- | --- |
| members, whose code was the same, as a measure of the machine | 64.6 | 35.8 |
| the prover | 35.9 | 17.8 |
| of which tables; the rehearsal | 9.7; 4.0 | 3.2; 1.2 |
| compiling; committing and proving | 2.8; 13.7 | 2.0; 8.7 |
| the node | 28.1 | 14.7 |
| of which its row proof, with its tables | 5.7 | 3.2 |

The rest of a node is wake-ups, messages and the collector. About half of that goes by the time that it waits, and so falls with everyone else's costs.

## The result

With AVX2 alone, in turn. Old is `0e21af06`, mended so that its provers keep to AVX2 and its meter starts in time. New is the trunk just after `08287aea`, so members' changes are in it too.
Every score was right, and no promise broke. A third new run of the wide cut ended with no result, at a time when the machine refused new processes.

| | old | new |
| --- | --- | --- |
| the wide cut: a hospital's ms for a report | 120, 146, 139 | 62, 51 |
| CPU-s for a score; the longest wait, s | 30.1, 36.2, 35.9; 51, 59, 59 | 18.7, 15.2; 30, 25 |
| the peak of a node; a prover, MiB | 71, 71, 72; 83, 82, 83 | 62, 63; 86, 84 |
| `burst-template.json` cut to 30 scores: a hospital's ms | 145, 188, 253 | 108, 142, 135 |
| the median wait over the longest | 0.97, 0.95, 0.93 | 0.81, 0.86, 0.89 |
| a prover's peak, MiB | 300, 295, 296 | 268, 272, 318 |

The machine grew busier during the burst's runs: the old members' time nearly doubled. **A hospital of the wide cut takes about 0.4 of what it did, where a quarter was the aim.**

## What each change gains by itself

| change | gain |
| --- | --- |
| Tables are made eight rows at a time, in lanes, with one halving for a row and not six | For 2,048 points, 12.5 ms to 2.2, and 42.9 to 8.4 with AVX2. It allocates 2 MB, and not 10 |
| Up to four pages are weighed by buckets | By the profiles, 18% of proving to 9% |
| A prover keeps its rehearsal, which the collector used to drop between runs | Half of the rehearsals' time, for about 1 MB |
| It keeps its spare memory for a minute, and not 10 s | Not timed. Scores of `wide-default.json` come 8.5 s apart |
| A slow feed reminds no member of a certificate | Those calls, handshakes and HTTP/2 took up to 3 ms, with the signs of life |
| A member for which no request waits gets a beat, and sends no pong | Not timed. Pings took members 9% at 250 hospitals |
| A first sign of life goes to one member, and a repeat to f+1 | Three calls in four. A liar can delay one by 1.25 s of the 10 |
| Starved members get roots from a crowd, within the 512 KiB that it could already send | Not timed. Square roots took members 1.2 ms a report with IFMA |
| The certificate is appended, and not replaced | One sync for two, every 5 s. Replacing took 0.5 ms a report |
| The monitor of a process with one thread sleeps for 10 ms | Not timed. Monitors took 3 ms a report. It made [H3200](bugs/H3200-threads-inherit-the-monitors-slack.md) worse until that was found |
| A forest's sums grow in place, and its forms share an array | Compiling 100 trees: 8.2, 9.6 and 8.9 ms to 5.9, 8.3 and 6.3 |
| Tallies of one block go by their numbers | Nothing by itself: half of 30 scores still ended in the last 0.5 s. With the members' narrower window they ended from 28 s to 60 |

An idle node takes about 0.4 ms a second.

## The roofline, and what is left

Warm and alone on a core, a report on 534 records takes 6.3, 7.8 and 22 ms for a linear model, a network and a forest, and 15, 17 and 35 with AVX2. That is 9 ms for the mix, or 19.
The node's floor is 3 more. So the wide cut is at 2.3 to 2.8 times its floor. Eight scores are too few to spread a new process's tables, and each process finds its caches cold.
A quarter of the old time would be 1.5 times the floor. No part of what is left is over a tenth.

In the burst with AVX2, a prover's 100 ms had 46 in the curve's kernels, 16 in products of scalars, 6 in the model and 12 in tables, which 200 scores would spread. **We found no shape with fewer additions.**

| what failed, or was only counted | why |
| --- | --- |
| Checking its own ciphertexts by scalars alone | 0.4 ms, or 1.3 with AVX2, but the check would no longer find wrong randomness |
| Skipping the row proof's zeros; encoding by doubling; pages' cross terms by cells | About 1% each, by counting |
| Reading consent less often, or once for all copies | Up to 2 ms, and consent would be slower |
| More room for a node's garbage | About 1.5 ms, for 4 GB among 988 |
| Reserving a forest's encoding; using the first evaluator itself | Built and taken out. They saved 1.6 MB of 12 in garbage, and were not timed apart |
| Tables in the program's file | Hospitals on one machine would share what real ones cannot |
| Fewer bytes from the largest hospital | Its roots cost it 1.5 ms and spare each of twelve members about as much. A narrow line already goes without them |

**The largest hospital ends a burst on a shared machine.** The kernel shares cores by threads, so it got a twentieth of the hospitals' time while it had a fifth of their work, until the window held the others back.

## Memory

**`GODEBUG` does not reach the provers of version 3.** Unless that is mended, an old run "with AVX2" proves with IFMA, and has its smaller tables.
With eight cores for 474,000 records and 70 scores at once, the old prover peaked at 499 MiB with IFMA, and the new at 471 with AVX2, in one run each.

A node's peak comes while it reads its records. In a burst the largest then holds 45 MiB, where the old held 105.
**We did not win that peak back.** In the burst's cut it was 213, 207 and 173 MiB, and the old one 168, 196 and 157. Reading one large file at a time gave 166 for 171, in one pair, and halving the room for garbage 177 and 222 for 185 and 221. Neither was kept.

## The timing attacks

They ran once, with IFMA, just after `08287aea`. Chance gives 6 of 30, and the test fails at 15. The best guess got 6 on many trees, 8 on deep ones, 6 on sprawling ones, and 8 on a slow trait. With no slots it got 30.
