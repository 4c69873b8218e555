# Admitting a model

Twelve members and forty hospitals must reach the same verdict on a file that anyone may have written, and a model that
passes must load, finish in a known time, and judge each record by itself. Figures are from ONNX Runtime 1.31.1 on one core
of a shared 32-core machine, where the time of one model varied by up to a factor of two between runs.

## Our own shape inference

Loading the model in the runtime and timing it would be the least code. We did not try it: members would disagree near the
limit, and each would have to run hostile files through a large C++ library. So `internal/eval/model` infers every type and shape
itself, in Go and in integers, with the number of records as the one unknown. The allowlist began with the operators that
real exports use. The runtime gets a file rebuilt from the nodes and attributes that a rule has read.

Rebuilding had a gain that we had not expected. The runtime refused 26 of our scikit-learn exports with `float64` input as
skl2onnx wrote them. With ZipMap removed and the outputs declared by their inferred types, all 26 run.

Of 122 real exports (scikit-learn, XGBoost, LightGBM and both PyTorch exporters):

| | count |
| --- | --- |
| admitted, with outputs equal to the original file's, bit for bit | 87 |
| admitted and run, though the runtime refuses the original | 26 |
| refused for a type error, and the runtime refuses them too | 6 |
| refused for cost (convolutions of 32 and 64 channels on 28×28, at 153,000) | 3 |

The first version also refused LightGBM with categorical features, whose trees share branches. We expected nested sharing to
make the runtime's loading exponential. It does not (2 ms at 26 levels), so that one pattern is now allowed.

## Keeping records apart

The invariant is that a tensor has at most one axis over the records, and slice i depends on record i alone. Reductions and
reshapes are the obvious ways to break it. There are three less obvious ones.

- The size of the batch can be read from a shape. It may go into Reshape and ConstantOfShape, and into no arithmetic.
- An error fails a whole batch, so an index taken from one patient's data could change 1,023 other predictions. Admission
  follows the range of integer tensors, and allows only indices that cannot be out of range.
- A two-class tree ensemble whose leaves name different classes leaves one score unwritten. In our test a record got the
  score 0.6 that the record before it had left in the buffer. Such ensembles are refused.

## Checking against the runtime

A script grew random graphs one node at a time, over opsets 9 to 26. For each node that admission accepted, it required the
runtime to load and run the graph, give the inferred type, shape and integer range, and give a record the same result in a
batch of seven as alone. About 62,000 admitted graphs, over 84 operators, found:

| finding | what we did |
| --- | --- |
| LayerNormalization with an omitted last input crashes the runtime as it loads | such inputs are removed |
| in `float64`, Clip after Relu fails to load, in an optimiser | Clip takes `float32` only |
| in `float64`, LogSoftmax of a row with a NaN gave 46.05 in a batch and NaN alone | LogSoftmax takes `float32` only |
| with NaN or infinite values, ReduceMin, MatMul and LinearClassifier each once differed between a batch and alone | not fixed |

The last is a limit of the claim. A record's result can depend on the size of its batch and its place in it, in rounding and
in how NaN spreads, so a hospital must batch in a repeatable way. It did not depend on what the other records hold: in a
further 11,400 graphs, replacing all the others, NaN and infinities included, changed no result.

The optimiser's failure turned up once in 36,000 graphs, so there are probably more like it. Whatever runs a model must
still expect that an admitted one may fail to load.

## Parsing

The schema has no recursive message, since subgraphs are refused anyway. A limit on the file's size is not enough with Go's
protobuf decoder, which copies a list for each packed piece of it. A pass over the encoding now comes first:

| file | decoder alone | with the first pass |
| --- | --- | --- |
| one list in 25,000 pieces (75 KB) | 1.5 s, 2.4 GiB allocated | refused in 0.2 ms |
| one list in 50,000 pieces (150 KB) | 5.6 s, 9.5 GiB | refused in 0.5 ms |
| four million empty tensors (8 MiB) | 1.8 s, 1.1 GiB | refused in 17 ms |

Admission takes 0.2 to 0.6 ms for a linear model or a network, 7.5 ms for 100 full trees of depth 6 and 10 classes from our
builder, 19 ms for such a forest from skl2onnx (1 MB), and 70 ms for 600 trees (4 MB).

## Cost

Each operator has a rate for each element and row of its largest tensor; products count multiply-adds, and trees their
costliest path. Our first guess, one rate for each kind of operator and twice that in `float64`, was too low by 5 times for
Sigmoid in `float64`, 7 for AveragePool over three channels, and 8 for Gather. We timed about 130 single nodes and fitted
again; the worst of them then took about 3 times its cost.

| model | cost | measured, ns |
| --- | --- | --- |
| logistic regression, 32 features, 10 classes | 133 | 82 |
| network of 32-256-256-10 | 2,689 | 1,359 |
| XGBoost, 20 rounds, 10 classes | 8,790 | 7,735 |
| 100 trees of depth 6, 10 classes | 5,733 | 11,212 |
| 600 trees of depth 8, 2 classes | 33,323 | 40,577 |
| convolutions of 8 and 16 channels on 28×28 | 30,463 | 27,538 |
| convolutions of 16 and 32 channels | 53,983 | 25,733 |

Over the 113 admitted exports, cost divided by time ran from 0.49 to 5.6, with a median of 1.35. The default limit of 60,000
lets all of these through, and is about 30 s for 500,000 records. It is an estimate, not a guarantee: this processor has
AVX-512, and we did not measure older ones or denormal numbers.

The bound on memory assumes that no tensor is freed. For nine models at 1,024 records it was 1.5 to 7 times the growth of
the resident set. For the small convolutional networks it is 500 to 800 MiB, so images need smaller batches.
