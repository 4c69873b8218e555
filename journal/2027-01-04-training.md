# Joint training

The step and its defaults are superseded by [calibrated-training](2027-01-08-calibrated-training.md).

The aim was training with the same proofs and no second protocol. A round became a tally on a second panel, and members needed
only a few lines: they do not know that a count is a gradient. The decisions were in the arithmetic, the first weights and the
budget. Timings are from a shared 32-core machine that was busy. [docs/reference/training.md](../docs/reference/training.md) has the main tables.

## Clipping that still holds after rounding

The noise is sized for a bound on one record's pull, so a bound that is nearly true is no bound. Rounding each record's clipped
gradient to the report's grid would either break the bound (to nearest) or erase small gradients (towards zero). We did not
build that. A layer's gradient is an outer product, so we scale only its short side, towards zero, against a norm rounded up.
Hospitals then add exact products and round once, which costs √d on top of 2,048 in the sensitivity: about 2% at the largest
model. A property test checks the bound with big integers, on weights and features at their limits. A twin in Python on
unbounded integers gives the same weights, so nothing overflowed there; it has the same author, so it is no independent review.

## The step

Accuracy without noise after 40 rounds, as the mean of five splits. Pooled scikit-learn has 96.6 and 96.4 on digits.

| learning rate, momentum, clip | digits, softmax | digits, network | synthetic, network |
| --- | --- | --- | --- |
| 1, 0, 1 | 92.0 | 87.0 | 92.3 |
| 2, 0, 2 | 95.0 | 93.9 | 94.5 |
| 1, 0.8, 1 | 94.9 | 94.2 | 94.3 |
| **2, 0.8, 2** (the default) | 96.3 | 95.5 | 95.3 |
| 2, 0.9, 2 | 96.1 | 94.9 | 95.0 |
| 1, 0.8, 8 | 96.1 | 96.0 | 96.4 |

**A wrong guess.** Our first default was 1, 0.8, 1, which left the network 2.2 points short on digits. The larger steps have
a price with noise on small sets: digits at ε = 4 fell from 88.3 to 76.0. On 37,800 records at ε = 1 they gain half a point.
We chose for the sets on which noise is practical at all. The defaults were picked on the same splits that the tables report.
On the large set the network stays 3.3 points behind scikit-learn. We did not try Adam.

## The first weights

The plan was a seed from the ledger's history. It does not work: on an idle ledger a team can foresee the next block's time and
proposer and is the only one with an entry in it, so it can grind its entry offline. Randomness from members leaves the last of
them a choice. But a tally is already a beacon, since reports are encrypted until the cohort is sealed. So round 0 sums random
lots. It costs one round and a few lines, and the receipt checks it like any other.

## Where the budget lives

In a file at the hospital, a budget dies with the disk. And the rules would not know who declines, so each job would wait out a
stall of 60 s. So the policy and the spending are on the ledger, and the hospital checks both again before it reports.
Charging round by round would let a second job starve the first halfway, so a job takes its cost at the start and gives back
what is never opened. Costs are zCDP in billionths, which add as integers. Converting to ε needs logarithms, which may differ
between processors, so the ledger never does it: a job states its cost, and everybody derives ε from that.

A restored hospital may report twice on one round. Only one report is opened, but fresh noise would help colluding members, and
noise fixed by the round alone would be worse, should two versions ever compute different gradients. The seed covers both the
round and the gradient.

## The sampler and the accountant are our own

We wanted Google's differential-privacy module for Go. It was not available from our module registry, and we left it at that.
Reports hold integers, so we wrote the exact discrete Gaussian of Canonne, Kamath and Steinke, in 60 lines, and test it by
chi-square from σ = 1 to 2^18. Our ε is within 0.1% of dp-accounting's Rényi accountant at six points, and never below it. It is
4 to 12% above the exact figure for a Gaussian, which is the price of costs that add.

## A liar's pull

A proof bounds each count, not their norm. With the natural bound, a liar could pull √d times as hard as an honest hospital, which is 45
at the largest model. Hospitals therefore cut their sums to a box that holds this to 4. The cut costs no privacy. We did not
measure accuracy without it, but the tables include it. The room for noise, 14σ in each count, remains, and only a proof of the norm would close it.
A coin has since taken the choice of its direction away: [P8](bugs/P8-training-noise.md).

## Opening

Counts carry an offset, so they sit near the middle of their range, and the search for logarithms began at 0. It now walks
outward from a hint. One core, with counts spread by 3% around the middle, one run each:

| counts | middle | from 0 | from the middle |
| --- | --- | --- | --- |
| 330 | 4.3 · 10⁷ | 43 ms | 7.5 ms |
| 2,000 | 9.3 · 10⁷ | 458 ms | 48 ms |
| 31 | 1.1 · 10¹⁰ | 785 ms | 27 ms |

## What it came to

`workloads/training.json` took 0.90 s a round against a limit of 3 s, in its one run. Its scores were all right, but their slowest
wait was 8.0 s. The machine's load average went from 17 to over 100 during the run, so we cannot say how much of that was training.

We had two things wrong at first. The job's receipt lived in package `receipt`, and a test there showed that it drew the ONNX writer
into the score checker, which must stand alone. And the cause of a stop was stored as a sentence, on which two versions could
have disagreed.

Rule 6 is harsher here than for scores. Declining is normal, and each refusal splits a cell for good, so ten hospitals of which one
declines train as five. With noise the rule adds little, and lifting it for such jobs is the first thing that we would look at next.
