# Padding by measurement, and steps that need none

> **Superseded in part.** Where sides vary, every patient now has [the same shapes](2027-01-08-the-same-shapes.md).

## The problem
A large model should take at most 1.5 times the runtime's processor time. One on varying sides took 2 to 10 times what the runtime takes at the greatest sides, and a U-Net with surface scores about 1.7.
In both, work whose time could depend on the records was padded to an estimate of its worst case. Times below are processor time, at a load of 100 to 300 on 32 cores.

## The U-Net
MONAI's, on 4 × 240 × 240 × 155, takes the runtime 2.3 to 2.7 s. It had three uneven parts, and now has none, so it is not padded at all.

| part | before | now |
| --- | --- | --- |
| Surface distances | 0.03 s on balls and 2.4 on speckle, padded to 2.7 | 0.9 to 1.2 s on any masks |
| PRelu, on 8 million values | 5 ms on zeros and 45 on random signs | 5 ms as LeakyRelu, if it has one slope |
| A transposed convolution with 28 million products | 55 ms, and 270 if one result is not finite | It is given zeros and a bias of NaN in that case |

**Distances.** The lower envelope of parabolas branches on every voxel. But along a line, the nearest point never moves back. So 16 places are measured against the whole line at once, and then 16 between each two against only the points between their nearest.
Each round is one pass, whatever the line holds. With masks from empty to full, the medians for 12 planes were 50 to 57 ms with AVX-512, and 65 to 67 with AVX2. Without vectors they were about 430, which is three times the old padding: **arm64 pays more than it did.**
A team's own trial also loses the quick case.

| option, by arithmetic | why not |
| --- | --- |
| Every place against every point, in vectors | A line of 4,096 would take ten times the old bound |
| 32-bit floats | Five voxels of 0.6 mm lie exactly between two floats, so a tolerance of 3 mm could count otherwise than in MONAI |

**The transposed convolution** now gives NaN throughout where the runtime gives it in one window. A mask of scores fails either way, but a graph that went on to drop the NaN would differ. Keeping it local needs a Where on every value, which is uneven itself,
and writing the node as plain convolutions would round otherwise than the file. Signals are left as they were, since they often have gaps.

## Varying sides
To pad only to a blank patient's time is unsafe: Resize, a reduction or a broadcast can be quick at the greatest sides and slow at others. So operators are in two classes. We timed 6,800 random shapes against shorter ones:

| | the most that shorter sides took, over the greater |
| --- | --- |
| MatMul, Gemm, LSTM, global pooling | 1.2 |
| Conv, instance normalisation | 1.3 |
| Softmax, layer normalisation, on rows just short of a whole vector | 1.7 |
| Transpose | 3.0 |

The first two rows are left to the blank patients, as are steps that go element by element, which we did not time. Their work for each row, and every other operator, is still padded by its cost.
A margin of 1.1 gave 1.3 to 1.9 times the runtime's time at the greatest sides. But an independent review found a product that takes 1.32 times as long with 1,024 columns as with 1,040, which random shapes miss. So the margin is 1.5.
One blank as the model loads said too little, since a busy neighbour can double a core's time. So one now goes with every 16 patients, beside the other threads.
A graph is followed at all its possible sides as it loads, if those are few. That had been most of a small LSTM's cost, and had hidden that a Max of 1,024 operands takes 0.7 µs for each. P581's test caught that, and operands are now charged.

**This still misses the target against patients' own sides,** since each takes the time of the greatest.

| option | why not |
| --- | --- |
| Wait out the slot, and burn nothing | Once other programs slow the run past its slot, the extensions show the total length. It would also gain nobody any time, since the cores are kept until the slot ends |
| Wait while the machine is idle, and burn otherwise | Quotas and a hypervisor do not show as load, and a rule that goes by lateness lets one long stay decide for all after it |
| Pad to a noisy total of the lengths | It spends privacy, and tells hospitals apart |

## Admission in a child
A hospital now has a sandbox child admit an ONNX file, and gets back a summary and the runnable file. That child is not the one that runs the model, which may wait long for its turn.
Proved models never took this way. The largest forest took a hospital to 840 MiB, from 669, and with millions of records to 842, from 830. A file of 1,008 MiB took it to 4.2 GiB, from 3.2.
Light unproved scores beside masks, side by side at a load of 650, took at worst 5.6 and 2.3 s with the child, and 6.3 and 2.5 without. The parent still walks the file's fields, without decoding any, to set memory aside.

## Keras's ConvNeXt
It exports from the PyTorch backend once the first side is fixed at 1, and is then admitted. TensorFlow's file has neither its depthwise convolutions nor its normalisation's numbers, so nothing could run it.
