# Cheaper proofs

2027-01-04

## The problem

With proofs and noise on, the rush saturated its members, and one machine without IFMA could not keep up with the desk. We wanted a member's arithmetic
at a half or a third, and the hospitals' as low as it would go. We first wrote `proving.BenchmarkTally`, which does what 40 hospitals and one member do for one
score of `rush-private.json`, and profiled it. No step was more than a quarter of a hospital's time. A member's was mostly two things: multiplying points, and decoding them.

## The result

**We did not reach a half.** The machine was so busy that one benchmark's processor time varied twofold from minute to minute. So the old and the new program ran at the same time on the same core.
These are the new time over the old, in two such runs, for ten classes. The member takes its reports in batches of eight, and checks every proof.

| | | linear | 32-64-10 network | 100 trees |
| --- | --- | --- | --- | --- |
| with IFMA | one member | 0.83, 0.76 | 0.83, 0.76 | 0.76, 0.70 |
| | all 40 hospitals | 0.69, 0.74 | 0.75, 0.69 | 0.84, 0.80 |
| | the smallest | 0.70, 0.64 | 0.74, 0.75 | 0.75, 0.74 |
| | the largest | 0.64, 0.68 | 0.70, 0.72 | 0.91, 0.90 |
| without | one member | 0.86, 0.78 | 0.77, 0.80 | 0.77, 0.86 |
| | all 40 hospitals | 0.80, 0.72 | 0.73, 0.71 | 0.78, 0.79 |
| | the smallest | 0.72, 0.67 | 0.67, 0.65 | 0.65, 0.64 |
| | the largest | 0.71, 0.69 | 0.68, 0.69 | 0.84, 0.80 |

**For a while we believed in a half.** In single runs when the machine was nearly idle, a member's linear score went from 85 ms to 56 and a network's from 110 to 64, and the hospitals' linear score from
3.1 s to 1.1. But that first run also built the tables that a process builds once. And several of the gains only fill a core's idle cycles, which are probably not idle when its other thread is busy.
A saturated machine is the case that matters, so the table above is the one to trust.

What is left is mostly the count of points. A report with noise has 440 in its ciphertexts alone, and each takes a square root and 32 additions. We found no sound way round either.

## What was kept

The kernels' figures are the best of 25 short runs, old and new in turn, on a shared Zen 5, so they are those of an idle core. The others are single runs. The sizes follow from the layout's rule.

| change | measured |
| --- | --- |
| Vectors of scalars in eight lanes with IFMA. They were a quarter of proving | an entry of a scaled sum took 15.8 ns and now 3.1; of a dot product, 14.2 and now 1.4 |
| Square roots of 32 points in turn, since each squaring waited for the last | decoding a point: 390 ns, then 250 |
| Buckets filled in one loop of assembly, with a product of fewer steps | a point among 4,096: 550 ns, then 460 |
| Commitments to bits take six at a time and not four, from tables of signed halves. Multiples of a fixed point use the same code | an entry of a mask: 650 ns, then 430; without IFMA 3,190, then 1,930 |
| A report's two proofs are checked together. Both combine the same ciphertexts, which were decoded and multiplied twice | 8,000 fewer points for a score of ten classes |
| A circuit's forms are added up in assembly, and a large circuit's record is reused | with the row above, a member's score of 100 trees: 138 ms, then 108 |
| Transcripts use SHA-256, which processors have instructions for. SHA-512 was a tenth of a member's time | 5% of a member's time |
| Workers load chunks and pages while the last is folded | the largest hospital's proof of 100 trees on four cores: 243 ms, then 204 |
| A large circuit's messages weigh more in the choice of layout | 40 proofs of 500 trees: 2.35 MB, then 1.80; of 100 trees, 1.46 and 1.28 |

Checking the proofs together needed no change of format. The proof of inference leaves its two equations about the ciphertexts to the batch of row proofs, where they are only
further factors on points that are there already. The other way was for the prover to send the combined ciphertext. That would have kept the checks apart, but added a message to argue about.

**Faster code broke the time slots.** A hospital scales all its estimates by one rehearsal of the prover. Once the prover was faster, the slot for running a model, which was not,
shrank too, and its end showed the records' time. [That is mended](2027-01-04-tests-that-could-not-fail.md), and the estimates were fitted again, by least squares on 42 proofs.

## Without IFMA

On 32 Zen 3 cores, `desk-private.json` still took 20.6 CPU-s a score after most of the changes above, and 70% of that was curve arithmetic with AVX2.

**A wrong guess.** We expected to gain from adding whole points in one call, with no carry after a sum. The first version was 10% slower, because it finished one half of the lanes
before it began the other. With the halves in turn it gained 7%. The integer product was simply 266 instructions.

[Doubles had been refused](2027-01-04-arithmetic.md#the-field), because five limbs left no room for sums, and because integers would have been kept beside them for secrets. Six signed limbs have room for a
product 13 times as large, so the formulas need no carry, and a product is 179 operations. Adding eight pairs of points took 396 to 422 ns, and now takes 319 to 322. A squaring gained nothing.
Whole scores gained 7% to 13%. That is from a Zen 5 with IFMA turned off: Intel's older processors add doubles on the ports that multiply them, so we expect no gain there.

The doubles replaced the integers, for secrets too. Processors take longer only on subnormal numbers, and every value here is 0 or at least 2^−255. Welch's t between all-zero and random scalars, in 20,000 runs without the slowest tenth:

| | doubles | IFMA |
| --- | --- | --- |
| multiples of a fixed point | 1.0 | 0.3 |
| multiples of any point | −1.6 | 1.9 |
| a variable-time multiplication, as a control, in 4,000 runs | −182 | −166 |

## What was not built

| option | why not |
| --- | --- |
| Windows of 11 bits with IFMA, now that buckets are fetched ahead | 920 to 1,150 ns a point among 20,000 on a busy machine, against 900 to 980 |
| Shorter strips, since the last argument and the masks are most of proving | By the fitted costs, half the weight on messages saves 6% to 19% of those steps, and makes proofs up to 30% longer. Strips are no shorter than a page |
| Shorter pages | What the masks save, weighing more pages' buckets costs again, and members pay for every page |
| Batch weights of 64 bits, or none | The factors hold 1/(x − i), so they are full size whatever the weight. Without weights, two reports can trade errors |
| Masks made in idle time | A saturated machine has none, and they are secrets that must never be used twice |
| Masking only a few entries | The last argument would then run on secrets, in constant time, at twice the cost |
| Leaving out the prover's check of its own proof | It is 5% of proving, and it is what keeps a false proof from showing its error |
| AVX-512 without IFMA | The machines that we have without IFMA have no AVX-512 either |

## Signs for each hospital

One coin used to mirror the whole cohort's noise, so [colluding hospitals' pushes added up](2027-01-04-spot-check-review.md). Now each hospital's signs follow from the coin and its own key. The same simulation as before:
the best of 600 tries on 2 million records and ten classes, as the median and range of nine.

| hospitals of 40 that lie | gain in accuracy, in points: one sign | signs for each |
| --- | --- | --- |
| 0 | 0.21 (0.18–0.24) | 0.21 (0.17–0.26) |
| 3 | 0.39 (0.37–0.44) | 0.28 (0.23–0.32) |
| 10 | 1.13 (1.08–1.27) | 0.42 (0.38–0.51) |
| 40 | 4.54 (3.83–4.94) | 0.71 (0.64–0.87) |

A member still sums all noise as it comes. It also keeps each report's noise encoded, and after the toss decodes only the half that is mirrored. That costs 1.4 ms a score, and 64 bytes for each noised count of each
report until the score is published: 256 kB for the rush's, and 6.3 MB with 988 hospitals. Sharing signs among groups of seats would cap that memory, but the hospitals of a group would again push in step.

What remains is that a liar's noise has 12 times the variance of an honest hospital's. The [threat model](../docs/explanation/threat-model.md#noise) says so.

## How we know that it holds

Every kernel runs against `math/big` or the library, with limbs at the edges of their range, with IFMA and without. We planted six faults: the further claim left out, its weights shared with
the row proof's in two ways, the hospital left out of its signs, the old layout, and doubles too large for their room. A test failed for each.
