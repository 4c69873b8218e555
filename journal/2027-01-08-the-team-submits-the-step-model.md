# The team submits the step model

## The problem
We counted one predictor and promised the figure of another. Between a library's model and the published table lay four lossy steps: float32,
the features' scales, integers and bins. Models with different figures can give the same table, so each rule that guessed the loss either
missed some (W242, W402, W461, W462, W480, W481, W490) or refused honest models (W97, W222, W243, W291). It could also be gamed: leaving
out the `tied` marks raised one published average precision from 0.156 to 0.172.

## The choice
The team's client converts the model, and submits the integer model with integer cuts. That *step model* is what is proved, scored, ranked and
exported. Poor bins cost a team points, and cannot make a figure false.

[The figures](2027-01-08-figures-of-the-step-model.md) have their own entry, with the options that keep the old promise. This one is about the model.

## What is sent

| question | options | choice |
| --- | --- | --- |
| Where do the cuts go? | in the file, or in the signed bins | In the bins. Anyone can then see which bins hide no order, one file serves the leaderboard, the final and a refit, and no stored file is sent twice. |
| What is `model_sha256`? | the ONNX file's hash, as the team states it, or the integer file's | The integer file's. Members never see the ONNX file, so a team could name anyone's. This breaks programs that compare it with their own file's hash. |
| Can a small model be guessed from that hash? | no salt; a random one; one from the ONNX file | From the file. A random one would make each resend another submission. |
| How is it encoded? | the encoding that proofs hash; that, compressed; shared lists | Shared lists. A convolution is multiplied out, and sharing makes one over 50 times smaller. A compressor's bytes can change with its library, and the hash with them. |
| What bounds a stranger's file? | its bytes, or a stated size | A stated size, since 9 kB can stand for half a million weights. A large one is turned away at once, and a false one runs out of room. |

Seven hostile shapes at the limit of a small admission allocated 25 to 68 MiB in all, garbage included, where a member sets aside 40. Reading the compiler for this found that it copies a head's first score
once for each other class, so the size counts that. It also found that the limit on a model's running cost had only ever been applied to the ONNX file. The integer model has its own, at four times that.
An independent reading found one more: a weight of 0, or one on a constant, has no bits, and the prover still multiplies by it. A file of 32 kB took 450 times its estimate. Each operation is charged 2 ns.

A deep network had two conversions, and its drift chose between them. Choosing by agreement on the sample would need a runtime, which the Go package lacks, and `verify --model model.onnx` would have to
try both. So the finer one is taken if no capped unit reaches its cap on 32 fixed records, and the file alone decides its integer model. W97's network then gave its library's class to 100.00% of the records.
Every entry of `make provable` is proved, and the least agreement is 99.56%.

A number's score is its prediction in steps of the target's scale, already clipped. Members check that by the bounds which they work out anyway, and append one unit for the score less the truth.
The other way, a second head in the team's model, would have let the counted errors differ from the exported prediction.

## What had to stay
We meant to freeze version 1's converter without its drift, and to try both conversions against the ledger's digest. But a training job's file divides its logits by the least power of two
that the drift allows, so old jobs' receipts need every verdict. All of it is in `internal/eval/v1`, and a job states its version.

## Placing the cuts
Average precision takes each bin as one step, so bins cost more than they did with interpolation. These are models that moved by over 0.002 of AUROC or 0.01 of average precision, in 128 bins, of 240:
three seeds of 40 models, each with samples of 2,000 and of 200 records. Nearly all are strong models at a prevalence of 0.5%.

| rule | misses | worst in average precision |
| --- | --- | --- |
| quantiles 1 − (j/k)², a quarter even in risk, 8 beyond the sample, up to 42 heaps | 28 | 0.028 |
| the cube in place of the square | 15 | 0.018 |
| 48 to 80 cuts along an exponential tail from the 90th percentile (strong models only) | 20 to 35 | 0.015 to 0.020 |
| the cube, an eighth even, 12 beyond, and at most 8 heaps (strong only) | 12 | 0.019 |
| that, with half of the records left unswapped (strong only) | 35 | 0.026 |
| that, all swapped, with half of the cuts by expected recall (strong only) | 5 | 0.019 |
| **the fourth power, half by recall, and the sample once beside 4,000 swapped records** | **4** | 0.019 |

The last row was chosen among six near it, which had 4 to 8 misses, on these same models. So its count is a little too kind. On six real tables that had no part in that choice, none of 60 models missed with either sample, and the worst gaps were 0.0011 and 0.0071.
A labelled sample also gives the share of positives, which was not measured apart.

The first refit made discrete features worse, from 0.589 to 0.575: a bin with room for one integer hides nothing, so it got no weight and was merged. It keeps those bins.

| case, five seeds | average precision lost at first | after one refit |
| --- | --- | --- |
| W480, two clusters | 0.012 to 0.023 | 0.004 to 0.006 |
| W490, a hard end | 0.014 to 0.045 | 0.004 to 0.007 |
| W481, uneven steps | at most 0.0003 | 0 |

Integer cuts can also be too fine. A soft vote of two trees and a very steep curve had the risks 0.3333333 and 0.3333334 for its library's one third, and that false order cost 0.01 of AUROC.
So no cut parts sums of votes that are within a leaf's rounding. Another such vote changed its accuracy from 0.59 to 0.83, because a hidden sigmoid ended at 0.99994 and broke every tie. The drift had refused it.
The table is exactly 0 and 1 from where a float64's sigmoid is.

## What remains
In W402, W461 and W462 the order is lost before any bin, so the score is true of the export and still differs from the library's. Python used to refuse some of those models, and lets them through.
The one check in the client is for a gap far larger than theirs.
