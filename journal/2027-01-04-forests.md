# Forests

> This evaluator was replaced by [one for all ordinary models](2027-01-04-native-models.md), and [has been restored](2027-01-08-tree-walker.md).

In the rush, forests are 15% of the models and were over 80% of inference. ONNX Runtime takes 5 to 8 µs a record for 100
trees of depth 6. At the peak the largest hospital (470,000 records, 8 cores) gets 11.7 models a second, so forests alone
ask for 4 to 7 of its cores. `internal/eval/forest` now does those trees in 0.5 µs, with the same bits.

All figures are from ONNX Runtime 1.31.1 on a shared 32-core machine at a load of 85 to 400, where one measurement could
differ from the next by a factor of two. Unless it says otherwise, each is the best of several runs on one thread, and the
forest has 100 full trees of depth 6 over 32 features and 10 classes. Compare figures within a table.
`go test -run - -bench Forest ./internal/eval/sandbox` times the same steps.

## What the runtime offers

| option | µs a record | same scores |
| --- | --- | --- |
| as it was, batches of 1,024 | 13.8 | |
| batches of 16, 128 and 16,384 | 9.2, 13.9, 13.8 | not compared |
| `TreeEnsemble` of opset 5, whose leaves hold one weight, so each tree is there ten times | 53.9 | yes |
| the same for one class of the ten | 5.7 | yes |
| rewritten as Gather, Greater and ReduceSum, a level at a time | 12.9 | 22% of them |

None comes near what we need. The runtime takes one record at a time down a tree, each step waiting for the last, and adds
a leaf's weights one by one through a list.

## Our own evaluator

Features become integer keys that order as the numbers do, with NaN put at one end. Every mode of branch is then one or two
tests of "is the key above the threshold?", and the answer is added to an index. Eight records walk at once, a leaf leads to
itself, and an unbalanced tree ends when all eight have arrived. 128 records go through a tree before the next tree starts,
so each record's sums are added in the runtime's order.

| µs a record | 10 classes | 2 classes |
| --- | --- | --- |
| the runtime, over four runs | 5.1 to 8.7 | 4.1 to 6.3 |
| Go, unrolled by hand | 1.4 | 0.7 |
| assembly (chosen) | 0.51 to 0.57 | 0.50 to 0.52 |
| Go, as plain loops (its portable twin) | 2.1 | 2.8 |

We had expected Go alone to be enough. Its compiler spilled the eight walks to the stack, and adding the leaves one number
at a time took longer than finding them. The assembly is about 100 lines, takes five instructions for a step, and needs only
AVX. The twin is kept plain, since it is also the explanation. We did not build a walk over features quantised to bytes,
which might be several times faster again, because loading a forest now costs the consortium as much as running it.

| µs a record | the runtime | ours | `UsualCost` |
| --- | --- | --- | --- |
| 600 trees of depth 5, 27 classes | 58.9 | 3.2 | |
| scikit-learn's random forest, 10 classes | 9.2 | 1.1 | 0.75 |
| the same with 600 trees, 2 classes | 32.9 | 3.8 | 4.2 |
| scikit-learn's gradient boosting, 10 classes | 1.2 | 0.43 | 0.25 |
| XGBoost, 10 classes | 8.3 | 1.3 | 1.2 |
| LightGBM, 10 classes | 8.7 | 1.9 | 1.8 |
| LightGBM with categories, 2 classes | 1.3 | 0.45 | 0.28 |
| one decision tree, 2 classes | 0.12 | 0.18 | 0.03 |

Hospitals schedule by `UsualCost`, which counts trees at an eighth. Admission still limits the full cost, since a model can
always make a hospital fall back to the runtime.

## The same bits

The graph is cut at the ensemble. A scaler before it and casts after it stay with the runtime, as two small models. We copy
the operator's own last steps, and call the same `expf` of the C library as it does.

The runtime keeps whatever we cannot match for certain: `float64` features, several ensembles (AdaBoost, bagging), values
that go around the ensemble (voting), a score that some record may get no weight for, repeated or infinite weights, a
threshold of NaN, unusual base values with two classes, leaves that would be mostly zeros, and trees of over 32,769 leaves.

We wrote the first version from an older release's source, and a test on random ensembles showed where that was wrong:

| what the runtime does | what we did |
| --- | --- |
| with two classes, no negative weight and LOGISTIC, it transforms the sum as a margin but takes the label at 0.5 | copied |
| a regressor's target that got no weight does not get its base value, and a class keeps a base value of -0 | declined |
| a regressor of one target adds 0, which turns a mean of -0 into 0 | copied |

The runtime also merges tests for equality in a row whose branches seem alike to it. We decline those that differ. With that
check removed, 600 random seeds still passed, so the case has a test of its own.

After these, 20,354 random ensembles matched in every bit (NaNs count as alike), 3,176 of them in the portable twin. They
have every mode, missing values, infinities, both zeros, denormals, ties and shared branches. So did the predictions of the
20 real exports that the evaluator takes, on 20,480 records each. The tests export scikit-learn's models afresh; XGBoost's
and LightGBM's were compared by hand, as the test environment does not have them.

As a second defence, each child runs 128 of the hospital's records both ways, and keeps the runtime if any label or any bit
of a score differs. That would catch another release of the runtime, though not a difference in one rare leaf.

## What is left

A child's whole CPU time in ms, over three runs, with its start and the pool's spare child:

| records | the runtime | ours |
| --- | --- | --- |
| 1 | 96 to 145 | 86 to 156 |
| 12,000 | 189 to 220 | 95 to 149 |
| 50,000 | 501 to 565 | 151 to 196 |
| 470,000 | 3,539 to 4,073 | 664 to 913 |

Each hospital still pays 5 to 9 ms for admission, 4 to 9 ms for our tables, and 13 to 21 ms for the runtime to load the
forest. We cut none of these.

- The runtime's load is the price of the second defence, and we keep it. Without the optimiser it took 15.4 ms for 18.7, but
  the reference would no longer be the stock runtime.
- Of admission, 53% is the protobuf decoder, 20% the pass that guards it, 17% encoding and 7% our checks of the trees. Half of
  building the tables is the decoder again. A decoder of our own would save a few ms, and would be the first code to read a
  hostile file.
