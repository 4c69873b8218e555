# One integer model for all that teams send

**The problem.** Of 26 ordinary entries on real tables, 2 could be proved. The integer model was one of three fixed shapes: linear, one hidden
layer, or a few shallow trees. A spot check makes far larger circuits affordable, but a hospital must then evaluate every record in about a microsecond.

**The design.** A model is a list of values, to which each layer appends: sparse sums followed by a shift, a ReLU, a step or a piecewise-linear table, or a forest.
Convolutions, pooling, shortcuts, one-hot encoders and sets of categories need no kind of their own. Nor will a missing value, which is one more feature of 0 or 1.
A further target would be one more list of scores and cuts: the layers and their circuit know nothing of the outcome.

## What can be proved

`make provable` trains each entry with its library's defaults, on half of a real table, and compares the classes of all records. The tables are the Rotterdam breast cancer
study (2,982 records) and SUPPORT (9,105), each with two classes and with three, on the default scale and on scales that fit. The images are 5,000 handwritten digits.
All 33 entries are proved, within the default limits. The agreement is the worst of those cases, and the bits are on SUPPORT's 35 features at the default scale.

| entry | same class as the library | as its own file | bits for a record |
| --- | --- | --- | --- |
| CNN 16-32-64, max pooling | 100.00% | 100.00% | 813,903 |
| CNN 8-16, average pooling | 100.00% | 100.00% | 360,960 |
| CNN 8-16, max pooling | 100.00% | 100.00% | 407,124 |
| LeNet-5 | 100.00% | 100.00% | 636,825 |
| CatBoost | 100.00% | 100.00% | 208,670 |
| LightGBM | 100.00% | 100.00% | 34,460 |
| LightGBM, 1,000 trees | 100.00% | 100.00% | 306,547 |
| LightGBM with categories | 100.00% | 100.00% | 32,118 |
| PCA, random forest of depth 8 | 99.87% | 99.87% | 37,878 |
| PyTorch, batch normalisation, GELU | 99.99% | 99.99% | 34,117 |
| PyTorch, batch normalisation, ReLU | 99.99% | 99.99% | 7,421 |
| XGBoost | 100.00% | 100.00% | 18,347 |
| XGBoost, 1,000 trees | 100.00% | 100.00% | 155,120 |
| bagging | 100.00% | 100.00% | 10,406 |
| clipping scaler, logistic regression | 100.00% | 100.00% | 4,646 |
| decision tree | 100.00% | 100.00% | 2,151 |
| extra trees | 100.00% | 100.00% | 227,996 |
| gradient boosting | 100.00% | 100.00% | 8,961 |
| histogram boosting | 100.00% | 100.00% | 33,904 |
| linear SVM | 99.97% | 99.97% | 968 |
| logistic regression | 100.00% | 100.00% | 999 |
| one-hot, MLP 64-64-64 | 99.98% | 99.98% | 12,317 |
| one-hot, imputer, logistic regression | 99.97% | 99.97% | 2,615 |
| one-hot, random forest | 99.56% | 100.00% | 122,581 |
| random forest | 100.00% | 100.00% | 117,452 |
| scaler, MLP 100 | 99.96% | 99.96% | 5,807 |
| scaler, MLP 256-256 | 99.98% | 99.98% | 26,614 |
| scaler, MLP of 12 layers of 32 | 99.93% | 99.93% | 25,106 |
| scaler, SGD | 99.98% | 99.98% | 999 |
| scaler, logistic regression | 99.97% | 99.97% | 999 |
| scaler, sigmoid MLP 100 | 99.99% | 99.99% | 20,753 |
| scaler, tanh MLP 64-32 | 99.93% | 99.93% | 19,772 |
| the same at opset 17 | 99.97% | 99.97% | 34,103 |

On four members and six hospitals, seven of these were proved end to end, among them CatBoost and two of the convolutional networks, with receipts of 0.3 to 0.5 MB.
Each exported integer model gave exactly the published matrix in ONNX Runtime.

**What is not proved.** Anything that multiplies or divides two things that depend on the record: LayerNormalization, naive Bayes, AdaBoost, calibrated classifiers.
The table first had SGD with the logistic loss, whose three-class form divides sigmoids by their sum and is refused; it now has SGD's default loss.
The tables are rounded to three decimals first. Without that XGBoost agreed on only 98.4%, since its thresholds are the data's own values, such as a pH of 7.459961.
We could have moved a threshold to the nearest step of the scale, but a team could then build a forest that differs from its file at every split.

The default limits rose from 8 to 16 MiB and from a cost of 60,000 to 150,000: default extra trees took 11 MB, and 1,000 LightGBM trees cost 84,000.

## Evaluating in floating point, exactly

Every sum stays below 2^53, so a vector unit's fused multiply-add is exact in any order. Lanes hold 64 records, and not the units of a layer, so one small kernel serves dense layers,
convolutions and shortcuts alike. Nanoseconds for a record of 32 features, the best of nine runs on a busy machine:

| model | AVX-512 | AVX2 | portable | the benchmark's own evaluator, in int64 |
| --- | --- | --- | --- | --- |
| linear, 10 classes | 28 | 33 | 141 | 190 |
| 32-64-10 | 92 | 137 | 851 | 1,100 |
| 100 trees of depth 6, 10 classes | 422 | 427 | not measured | 1,790 |

Trees are walked to a fixed depth, eight records at a time, and the sandbox's forests now share that walk. We first brought each tree into the cache once for every 64 records. For 100 trees of
depth 12 that took 24 to 50 µs a record on a busy machine; once for 1,024 records, it takes 0.75. Sums take the same time on equal records as on varied ones. Large trees do not quite: up to a sixth longer
on varied records, which we put down to the keys that a walk reads not being in the first cache. A hospital's time slot has to cover that.

## Sharing out 52 bits

An activation's bits and the next layer's weights must fit one sum. We tried three rules for the activations:

| activations keep | result |
| --- | --- |
| 35 bits | A layer of 784 inputs had weights of about 7 bits. Three of four convolutional networks were refused for drift. |
| 16 more than the features have | Those passed. A network with eight shortcuts agreed on 99.1%, and an unscaled MLP on 99.4%. |
| **14 binary places, within 24 to 35 bits** | Both agree on 100.0%. |

Worst cases grow by about three bits in each layer, and usual values do not, so a deep network would run out of bits. Where the worst case is 256 times a layer's usual size, its ReLUs are capped at 16 times that, at
about twice the bits. We guessed that the usual size should allow for half of the inputs being 0. With that, MLPs of 6 to 20 layers ran into their caps, so it does not.

A GELU is a ReLU plus a small dip, so only the dip needs a table. With the dip's 22 bits added straight to ReLUs that could be millions of times larger, its weights were rounded to a few units,
and six layers agreed on 98.6%. Cutting the dip to 10 bits first brought that to 100%.

## Is the published rule exact?

We wrote a second implementation, in Python, following the text of docs/reference/models.md, and it gave the same bytes for all 27 vectors. The text's own author wrote it, so it shows that the two agree, and not that a stranger could follow
the text. The vectors do not cover reordered classes or a regressor.

## Later the same day

The Python package now writes AdaBoost as one ensemble, a sigmoid calibration of two classes with a Sigmoid, and one-against-the-rest with a Normalizer, so all three are proved with no change to the rule.
A calibrated forest behind a scaler agreed least, on about 99.8% of 4,000 made-up records. Files that skl2onnx writes by itself are still not proved, nor is isotonic calibration.
[Sixteen layers with batch normalisation](2027-01-04-deep-drift.md) are now proved too.
