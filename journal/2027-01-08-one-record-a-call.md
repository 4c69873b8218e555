# One record for each call

> **Superseded in part.** Where sides vary, every patient now has [the same shapes](2027-01-08-the-same-shapes.md).

## The problem

Of 27 usual PyTorch models, admission took 8. It followed a batch axis through every operator to show that no record could change another's result,
and attention, recurrent layers and several views of one patient all fold that axis into others. It also refused whatever might fail on one record, such as an embedding's lookup.

## Admission

It now follows one record, so every shape is plain numbers, and no operator's rule knows of a batch. Sizes are followed as small tensors of any type, since exporters compute them in floats too.
That took 26 of the 27. The other draws a mask, and is admitted by a challenge that asks for one.
Of 17 Keras networks, 16 are admitted from one backend or the other. ConvNeXt is not: TensorFlow leaves its own operators in the file, and the PyTorch backend cannot export it.

Each rule is held against the runtime on random graphs. Of 8,000, that found two mistakes of mine: a transposed convolution with both `auto_pad` and `output_padding`, whose shape the runtime infers in one way and computes in another, and an empty slice.

| option for an index that comes from the record | why not |
| --- | --- |
| Refuse it, as before | No text model is admitted. |
| Let the record fail | It then takes almost no time, so every text model would have to be padded to its whole cost. |
| **Clamp it, as XLA does** | Chosen. No admitted model fails by a record's values. |

## One record a call is not enough by itself

The runtime's arena hands the last call's memory to the next, and some kernels leave part of a result unwritten. With one that admission refuses, a record read the value of the record before it.
So the arena is off, and the C library fills each block as it hands it out. `TestAnUnwrittenResultShowsNothingOfEarlierRecords` fails without that. It costs large networks up to 30%.
At first the library gave large blocks back to the kernel after each use, and fresh pages took a Keras U-Net to 2.3 times the runtime's time. Keeping them brought that to 1.3, and three of MONAI's 3-D networks to between 1.0 and 1.2.

## Plain models are still stacked

The plan was to delete batches altogether. Processor time for each of 50,000 records of 8 features, with the child's start, at a load of about 110:

| model | stacked | one a call |
| --- | --- | --- |
| imputer, PCA and logistic regression | 0.40 µs | 14.5 µs |
| perceptron | 0.41 µs | 15.6 µs |
| boosted trees | 0.38 µs | 6.9 µs |
| naive Bayes | 0.58 µs | 21.0 µs |

On two million records that is 30 s of processor time for a score that took under 1. So `stack.go`, of 70 lines, recognises a graph in which every node goes row by row, and refuses nothing.
Bagging, voting and stacking from scikit-learn put the records on a middle axis, and `x.view(x.size(0), -1)` reads their number. Those now run one a call, at about 20 µs a record more. To follow them would bring the old analysis back.

## Sides that vary

Padding each series to the greatest length would make every shape fixed, but `out[:, -1]` would then read padding, silently. So a model gets the true sides.
Its cost at the greatest sides is then no bound: a graph can compute a size from the length, and ask for gigabytes on a stay of exactly 17 steps, which would silence the hospital that has one.
So the child follows the graph again at each patient's sides, and fails a patient who would cost more. The run is padded to the cost at the greatest.
Admission's reckoning alone [was not enough](bugs/P580-a-stays-length-exhausts-memory.md), so the child also measures a blank patient of the greatest sides.
Padding only to that, as below, would save half of that, but a graph could be quick at the greatest sides and use its whole cost at one length.

## Padding a transformer

A model with any step whose time depends on the values was padded to 1.5 times its whole cost, which is about three times what the runtime takes. That included ResNets, for one mean.
Sums, slices and transposes do not branch on values, so they no longer count, and convolutional networks are not padded at all.
PyTorch's attention has a Where on NaN in each layer, which is 6% of ViT-Base's cost.

| option | why not, or what it cost |
| --- | --- |
| Ignore an uneven share under some threshold | It would show whenever a slot is missed. |
| Rewrite that Where without a branch | No operator turns NaN into 0 on every processor. |
| **Time a blank record while loading, and pad to 1.1 times that and the uneven steps' cost** | Chosen. Margins of 1.15 and 1.5 took ViT-Base to 1.69 times the runtime's time on 16 records. |

The slot is unchanged, at 1.5 times the cost. What is left: if the machine slows after the rehearsal by more than the margin, and so far that the slot is missed, the uneven steps' time can decide an extension.

## Also found

The runtime's time to load grows with the square of the nodes: 8 s for a Keras LSTM unrolled into 5,644. The limit on loading allows for that, and such a model counts as long.
An attack found kernels that took up to 30 times their cost on odd shapes (cubic Resize, narrow recurrent layers, a softmax across rows), and three whose time depends on the values (Sign, LogSoftmax, sums of integers). Their rates were raised from its figures, and not timed again.
TopK was admitted for an hour, and taken out: NaN breaks the order that its sort relies on.

## Files of 1 GiB

Parsing no longer copies long tensors, and a member maps such a file where it lies, so admission takes it little heap. Hashing it a second time had still made 1.1 GiB resident. A hospital and its child hold about five copies, which no default can assume,
so it needs `allow_large_models`. So do records of over 2²⁰ values, whose activations are as large. An amendment cannot cross that line, since enrolled hospitals have not agreed to it.
