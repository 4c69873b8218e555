# A faster prover

## The problem

Hospitals spent half of a score's CPU, nearly all on proofs, at four times the roofline. The slowest scores were forests at the largest hospital. A profile of that report, for 100 trees, gave in ms:
the witness 478, running the model 285, committing to bits 198, the inner-product argument 147, folding 141, pages 70, masks 65, its own check 38.

| target, against `821eeec` | with IFMA | with AVX2 alone | |
| --- | --- | --- | --- |
| a hospital's report in the desk: 0.5 | 0.57 for its arithmetic, and 0.77 for all in a short run | 0.66 to 0.72 | missed |
| 500 trees at the largest hospital on 8 cores: a third | about 0.5, on six busy cores | 0.81 | missed |
| a small hospital's report: 0.4 of the CPU | 0.45 | 0.41 | missed |
| and 0.75 of the bytes | | | not tried |
| a member's arithmetic for a score: 0.6 | 0.65 for forests, 0.95 to 1 for others | 0.79, and 0.84 to 1 | missed |

## What each step gained

| commit | step |
| --- | --- |
| `fa563138` | Weigh only the gates on a record's path through a tree, 600 and not 4,547. Work out each record once. Fold in one pass |
| `434cde45` | Run the model faster: sixteen records walk a tree of up to six levels in one vector, three units share each load, and records are turned into columns four by four |
| `ee4e2b8e` | [Pads and a one-round opening](2027-01-08-pads.md) |
| `7e34a0a7` | Reuse memory, walk sixteen trees at once for the sample, and keep a few trees in the cache together |
| `2423c2e3` | [Stages](2027-01-08-proof-stages.md), and the verifier's steps below. It should change nothing for a hospital, so its column shows the noise |

CPU ms for one report, from `proving.BenchmarkHospital`: ten classes, noise, and the rush's stride. That leaves out compiling the model, and the network. Each is the median of three rounds.
In a round the six builds ran at once on six cores of a busy Zen 5, whose speed moves by a half as its neighbours come and go.

| records | model | `821eeec` | `fa563138` | `434cde45` | `ee4e2b8e` | `7e34a0a7` | `2423c2e3` | last ÷ first | worst run ÷ best first |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 534 | linear | 10.8 | 12.0 | 12.1 | 5.9 | 5.0 | 6.0 | 0.56 | 0.73 |
| 534 | 32-64-10 | 14.9 | 15.4 | 16.6 | 7.4 | 6.5 | 7.5 | 0.50 | 0.65 |
| 534 | 32-128-64-32-10 | 25 | 25 | 28 | 11.5 | 10.2 | 11.2 | 0.46 | 0.47 |
| 534 | 100 trees | 39 | 38 | 43 | 18.5 | 15.1 | 13.6 | 0.35 | 0.43 |
| 534 | 500 trees | 135 | 152 | 162 | 80 | 52 | 51 | 0.38 | 0.38 |
| 534 | the desk's mix | 20 | 21 | 23 | 10.5 | 8.5 | 9.1 | 0.45 | 0.55 |
| 23,372 | linear | 24 | 23 | 22 | 18.4 | 16.6 | 17.1 | 0.70 | 0.85 |
| 23,372 | 32-64-10 | 38 | 32 | 30 | 23 | 23 | 22 | 0.58 | 0.61 |
| 23,372 | 32-128-64-32-10 | 84 | 80 | 66 | 47 | 47 | 47 | 0.57 | 0.64 |
| 23,372 | 100 trees | 111 | 85 | 76 | 68 | 57 | 61 | 0.55 | 0.71 |
| 23,372 | 500 trees | 438 | 364 | 403 | 253 | 183 | 207 | 0.47 | 0.53 |
| 23,372 | the desk's mix | 56 | 47 | 45 | 35 | 31 | 32 | 0.57 | 0.67 |
| 467,448 | linear | 146 | 140 | 155 | 134 | 110 | 125 | 0.86 | 1.09 |
| 467,448 | 32-64-10 | 314 | 277 | 240 | 218 | 201 | 214 | 0.68 | 0.84 |
| 467,448 | 32-128-64-32-10 | 970 | 846 | 604 | 579 | 586 | 564 | 0.58 | 0.61 |
| 467,448 | 100 trees | 1,203 | 919 | 733 | 599 | 628 | 595 | 0.49 | 0.59 |
| 467,448 | 500 trees | 6,566 | 3,831 | 3,459 | 3,608 | 2,814 | 3,174 | 0.48 | 0.68 |
| 467,448 | the desk's mix | 567 | 437 | 378 | 342 | 313 | 325 | 0.57 | 0.71 |

With `GODEBUG=cpu.avx512ifma=off,cpu.avx512f=off`:

| records | model | `821eeec` | `fa563138` | `434cde45` | `ee4e2b8e` | `7e34a0a7` | `2423c2e3` | last ÷ first | worst run ÷ best first |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 534 | 100 trees | 98 | 95 | 89 | 36 | 33 | 32 | 0.32 | 0.44 |
| 534 | the desk's mix | 50 | 48 | 47 | 23 | 19.7 | 20 | 0.41 | 0.53 |
| 23,372 | 100 trees | 205 | 211 | 199 | 141 | 141 | 142 | 0.69 | 0.86 |
| 23,372 | the desk's mix | 122 | 121 | 115 | 79 | 77 | 81 | 0.66 | 0.81 |
| 467,448 | 100 trees | 1,866 | 1,737 | 1,601 | 1,222 | 1,151 | 1,212 | 0.65 | 0.66 |
| 467,448 | the desk's mix | 915 | 833 | 796 | 681 | 660 | 661 | 0.72 | 0.78 |

Running a model alone, in ns a record, went from 33 to 14 for a linear one, 115 to 75 for 32-64-10, 792 to 366 for the deep network, and 490 to 281 for 100 trees. Those are the best of 80 runs with AVX-512.

On an idle machine without AVX-512, `11c2c7d7` and `9437b54d` took turns three times. These are the ms from the start to the report at the largest hospital, on 8 workers and with no slots:

| | before | after |
| --- | --- | --- |
| linear | 215, 239, 239 | 163, 151, 155 |
| 32-64-10 | 344, 354, 355 | 237, 224, 249 |
| 100 trees | 926, 1,029, 986 | 553, 495, 550 |
| 500 trees | 2,596, 2,834, 2,563 | 2,096, 1,913, 2,273 |

Whole consortia of `821eeec` and `9437b54d` also took turns on one busy machine, on `desk-default.json` cut to 60 submissions in 50 s. No score was wrong or lost.

| | before | after |
| --- | --- | --- |
| a hospital's CPU for a report, ms | 149, 153, 140 | 114, 118, 113 |
| the most memory of any hospital, MiB | 313, 291, 319 | 492, 496, 481 |

That gains less than the arithmetic does. It includes compiling, the network, and the opening's tables, which each hospital makes once; we did not profile it to tell those apart.
The tables and the vectors that are kept for reuse are the likely cause of the memory. With the heaviest models of every kind at once, a hospital reached 907 MiB of its 1,024.

## A member

CPU ms for the 40 reports of a score, from `proving.BenchmarkTally`. Each is the median of three, with IFMA and then without.

| | reports in a batch | linear | 32-64-10 | 100 trees |
| --- | --- | --- | --- | --- |
| `821eeec` | 8 | 75; 180 | 89; 220 | 174; 343 |
| `821eeec` | 40 | 68; 164 | 84; 193 | 167; 290 |
| pads, `ee4e2b8e` | 8 | 79; 190 | 89; 224 | 158; 340 |
| fewer allocations, `59629327` | 8 | 77; 192 | 94; 234 | 165; 343 |
| the same | 40 | 72; 167 | 91; 206 | 131; 326 |
| eight proofs through the circuit at once, `2423c2e3` | 40 | 75; 181 | 84; 185 | 112; 271 |

We expected fewer allocations to save a tenth, and they saved nothing that we could measure. The last step needs IFMA, so the second figures of the last two rows differ only by noise.
Timed alone, forty passes through 100 trees went from 26 ms to 8, and through 500 from 270 to 53, with the compiling.
A circuit gets no plan if it is small, if a coefficient has over 52 bits, or if the plan would take over 32 bytes for each of its parts.

## Why the targets are missed

Adding a point takes at least 7.5 ns with IFMA, and our kernels take 17 to 21 with their look-ups.

- **A member** must decode about 35,000 points for a score, and add each about 30 times. The roofline is 28 ms, and those two are three fifths of its check. Only fewer points would help much.
- **A hospital of 23,372 records** has no large part left. For the network: the opening 20%, the pages' reciprocals 14%, and a tenth or less each for its own check, folding chunks, committing to bits, running the model and the row proof.
- **500 trees** are 265 million bits. Committing to them is 44 million additions, which cores share well. But each chunk's challenge depends on the last, so one core folds them all. That is about 0.9 s of the 2.1.

A later profile of whole hospitals and their provers, on `burst-default.json` cut to 8 hospitals and 120 submissions, found no large part that is safe to cut. Point arithmetic in assembly took 37%, other assembly 22%,
and package `compile` 6%. It was one run on a busy machine with IFMA, start-up included.

## What failed, or was not built

| option | why not |
| --- | --- |
| Share each chunk's fold among cores, in parts of 3 MB | On two to six cores it was slower than one core folding while others prepare. Taken back in `9437b54d` |
| Fold four chunks in one pass, with a sum for each pair, so that cores meet less often (`cb33733f`) | For 2,000 records and 100 trees, 96 ms against 49 on one core, and 59 against 35 on six. For 500 trees on six, 235 against 236, or without AVX-512 267 against 344. Single runs. Reverted |
| Commit to a tree's leaf in one look-up | Records take turns by words, so a tree's leaves lie in two places. We counted 7% of a forest's proof, for a second table as large as the first |
| Enrol records sorted by row | The same records must give the same enrolment in every version. And a page's time would show how many rows it has |
| Let the prover check only its scalars | It would save up to a tenth. But packs that were damaged on the disk would pass, and the proof that left would show the damage unblinded |
| Narrower strips for small hospitals | Members would decode more points, and they are the busier |
| Four keys, so that four ciphertexts share one A | On the row proof alone it saved 11% to 19% of a score's bytes. It changes key generation, resharing and shares, and was not measured whole |
