# What a check costs, and a receipt of 7 MB

## The problem

The largest receipt of `network-250.json` had 9.1 MB against a target of 7. Checks were two fifths of a member in the rush, and the aim was a third off them, with the prover no dearer.
**By its parts, the receipt now has 6.85 MB. A member's check fell by a fifth and not a third, and by almost nothing without IFMA. Small hospitals pay more for a forest or a network.**

## Where it went

That receipt was for 100 trees at 245 hospitals. In MB:

| ciphertexts | commitments to bits, and cross terms | sumchecks, openings and pages | row proofs | state proof | coins | shares |
| --- | --- | --- | --- | --- | --- | --- |
| 3.45 | about 2.7 | about 1.6 | 0.47 | 0.43 | about 0.35 | 0.04 |

For the rush's mix of models, this was a member's check of one score. The counts are estimates.

| | how many | bound with IFMA, ms | measured at a load of 220, ms |
| --- | --- | --- | --- |
| terms of multiplications, at 32 additions each | 40,000 of the reports' own, and about 20,000 generators | 14 | 60 |
| points decoded | 42,000, with the mirrored noise again | 8 | 20 |
| products modulo ℓ | about a million | 3 | 10 |
| bytes hashed | about 2.5 MB | 1 | 2 |
| allocating, copying and the rest | | | 21 |

So the ciphertexts, which the challenge fixes, are about half of the points in the rush and two thirds at 250 hospitals.

## What each change gained

All the reports of a score at 250 hospitals, in kB. The row with a † is from the layout's formula, which gave the measured ones exactly.

| | linear | 32-64-10 | 100 trees |
| --- | --- | --- | --- |
| before, `07b9117b` | 6,419 | 7,269 | 8,700 |
| one sumcheck for the bits, the gates and the pages | 6,131 | 6,943 | about 8,400 |
| [sorted forests](../docs/reference/protocol/integer-models.md#sorted-forests) † | | | 7,815 |
| wider strips for a large circuit at a small hospital | | | 6,648 |
| a halved answer for narrow strips, unless the circuit is small | | 6,559 | |

[Abridged reports](../docs/reference/protocol/receipts.md#abridged-reports) take a further 270 kB off the file. Members still store and send each report whole.

In a run of `network-250.json` before the last row, receipts of all 250 hospitals had 7.15 MB and 6.85 MB, which are the sizes that the network and the forest should give.
The last row takes the first to 6.76. **The workload was not run again after it.**

| for time | by itself |
| --- | --- |
| a bucket stays in registers, as y − x, y + x, z and t | 90 ns for eight additions, against 111 |
| long runs of squarings in radix 2^52 | 6.5 ns for eight, against 7.4 |
| sorted forests | 10,300 bits for 100 trees against 17,000, and 36,700 for 500 against 81,100. A quarter fewer points in the rush's proofs, and 9% off the largest hospital. Compiling took 8.8 ms against 6.7 |
| generators derived eight at a time | 2.3 µs each, against about 10. Each process pays for up to 32,768, so this is for whoever checks one receipt |
| a toss's shares checked once for all batches; terms made ready in parts | too small to time apart |

Two whole consortia ran at once on the rush's hospitals, with the same 50 submissions, at a load of about 400. The new one, `3aa0bfd6`, also has the day's other changes. It is one run.

| for a score | before | after |
| --- | --- | --- |
| a member's check, with adding the noise, ms | 95 | 76 |
| the team's check of the reports, ms | 96 | 72 |
| the largest receipt, MB | 2.29 | 1.83 |

`proving.BenchmarkTally` also has the signatures, a toss for each report, and the shares. In three runs with both builds on one core, a member took these ms:

| | linear | 32-64-10 | 100 trees |
| --- | --- | --- | --- |
| before | 61, 67, 68 | 71, 81, 74 | 122, 104, 118 |
| after | 54, 58, 59 | 64, 72, 67 | 95, 83, 93 |
| before; after, with AVX2 alone, once | 187; 184 | 232; 233 | 304; 275 |

**What it costs.** At 250 hospitals a forest's report took 37 ms against 34, and the others 2% less. The halved answer adds about 1.5 ms to a network's 15, by counting.

## Wrong guesses

- **That the forest's receipt was the only one over 7 MB.** Once it had 6.8, a run showed the network's at 7.15.
- **That wider strips alone would do.** By counting, they would have added some 20 ms to each small hospital's forest. So the circuit had to shrink first.
- **That the additions were bound by the multiplier.** On a full machine their time followed the number of instructions, of which a third moved data.

## How it was checked

The forgeries run against the one sumcheck, with a new one that cancels the chunks' error through T, and fools a verifier without χ. Its scalars still span their whole space, and lose a dimension without any one of ten pads.
A test tries every value of every number of small sorted forests, and finds only the true solution. It failed without each of the four constraints, and with base 2 in place of 3.
The timing attack with many trees guessed 8 of 30 at best, where chance gives 6, at a load of 600. An independent reading of both arguments and their code found no flaw, and built no cheating prover. The Python verifier was changed together with the code, so it is no independent check.

## What lost, or was not built

| option | why not |
| --- | --- |
| 28 windows of 9 bits, with two points sharing the lanes for the highest four (`55676859`) | 2% at 8,000 points and 6% at 16,000, and a loss below that. A member's batches have about 3,500. Reverted |
| A plan for the network's circuit | 3.5 ms against 3.8 |
| Widths that are no power of two | By counting, under 3% of the bytes at the same cost |
| Four keys from one ceremony, as four combinations of its twelve deals | They would be independent against eight members, and need no further deal. But every member must then deal, and each resharing is four times as large |
| Four ceremonies | Each receipt would hold four records of key generation |
| Leave out the ciphertexts that the constraints determine | 11 of 220 |
| Weights from the sample's coin, which would be half as long | t members can foresee that coin, and could then forge a row proof |
| Seven members check each proof of inference | Any quorum then has an honest checker, but four liars could put a false score on the board, where it now takes nine |
| Keep the noise decoded until its coin | 3% of the check, for twice the memory of a waiting tally |

Adding points is still a third of the check, and square roots a seventh. No other function is over 3%.
