# From an ONNX file to an integer model

> **Superseded.** There is now [one integer model](2027-01-04-one-integer-model.md) for every kind of model.

A proof of inference is about integers, and teams send floating point. Twelve members, every hospital and a browser must
turn one file into the same integers, and the result must predict what the team's model does.

## Tracing formulas, not matching patterns

We first listed what skl2onnx writes for fourteen common pipelines. A two-class MLPClassifier alone is 18 nodes: two casts,
Mul, Add, two MatMul and Add, Relu, Sigmoid, then 1 − p, Concat, ArgMax, ZipMap, a look-up in the list of classes, a Reshape and
two more casts. A pattern for each exporter would break with each release. So package `rounding` works out a formula for
each number that the graph computes, starting from the outputs: a weighted sum, the logistic function of one, a share of a
softmax, or the place of a greatest. Scalers, PCA and batch normalisation fold in with no code of their own beyond one line
of arithmetic. Trees came as one more kind of layer. It runs on the graph that admission has checked, so it trusts shapes.

One of the fourteen is not followed: a multi-class SGDClassifier, whose probabilities go through Exp, Reciprocal and a mask.

## How many bits

A proof pays for every bit of every sum, and a sum must have room for the worst record on the scales, not a usual one. We
measured the worst agreement in class with scikit-learn over six linear models and two networks, on four real tables
(diabetes in two forms, breast biopsies, wine), each with 4,000 mixtures of its records added. Features had 23 bits.
"Given" scales allow ten times a column's greatest value; "default" is −8,000 to 8,000 in thousandths.

| bits in a sum | linear, given | network, given | linear, default | network, default |
| --- | --- | --- | --- | --- |
| 31 | 77.76% | 97.88% | 38.09% | 48.47% |
| 35 | 98.67% | 99.77% | 36.64% | 76.17% |
| 39 | 99.95% | 99.98% | 87.94% | 90.28% |
| 43 | 99.98% | 100% | 99.52% | 99.28% |
| **47** | **100%** | **100%** | **99.58%** | **99.67%** |
| 55 | 100% | 100% | 99.56% | 99.65% |

Our first choice for networks was 43, which missed 99.5%. Past 47 nothing is gained, because what is left is the rounding
of features: some of the biopsies' measurements are near 0.002, and the default scale keeps one digit of them. There only
86 to 90% of records stay in the same one of 64 bins of risk, against 99.9% or more with scales given. So an organiser should
give scales, and `model check` shows both figures. The rule is 24 bits more than the features have, not a flat 47, so that
narrow scales make cheaper proofs.

Each hidden unit has its own exponent, which a ReLU lets through. That costs nothing in the proof.

## The same bits everywhere

- Go may fuse a product and a sum on arm64, and on amd64 with GOAMD64=v3, unless the product is converted first. Every
  product is.
- The only function from libm that is needed is the logarithm of 1 to 63, for the edges of bins. We round it to 24 binary
  places, and a test shows that none is within 0.001 of a tie, which is some ten million times any library's error.
- The 40 scikit-learn models gave the same integers on amd64, with GOAMD64=v3, and in WebAssembly under Node. The code
  compiled for arm64 has no fused instruction; we did not run it there.
- The ledger holds a digest of the result. If two builds did differ, a submission would not be saved, or a hospital would
  refuse it; no wrong count could follow.

## Surprises

- A forest of ten trees has leaves of 0.1, which as a `float32` is a little over a tenth, so five votes against five would
  win. Leaves are multiplied by the number of trees before they are rounded, and ties stay ties.
- The risks of a two-class linear discriminant fell in scikit-learn's bin for 2% of records. The rule was right: skl2onnx
  writes a softmax over −z and z, which doubles the logit. The test now takes risks from the exported file.
- We first scaled by powers of two alone, and passed every test above. Then we ran the tests on real processes with proofs
  switched on, and their counts were off by about 1%. Their models are like a clinical points score: whole features, round
  weights, and many records exactly on the threshold. A weight of 1 on thousandths is not a binary fraction, so rounding broke
  those ties either way. Sums are now multiplied by the scales' power of ten first, which costs nothing and keeps such models exact.
- The demo showed the jointly trained logistic model as not proved. Its file clips each scaled feature, as training does. A clip is
  the difference of two ReLUs, so it is now proved as a network, at a network's cost. A trained network has two such layers, and is not.
