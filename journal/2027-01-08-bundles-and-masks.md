# Bundles and masks

## The problem
Of 20 real studies, 16 needed a patient who is more than one row or one image, and FeTS needed a score for a mask. Two images of one patient were two records, so ε covered an image.
One BraTS sequence was over the limit on a record.

## A patient is one call
The terms name each input, with the least and the greatest of each side. A model gets one patient for each call, so it does its own pooling over views or hours, and a patient is one record by construction.

| option | why not |
| --- | --- |
| Pad to the greatest shape, and give a length | An ordinary `out[:, -1]` would read the padding, and get a wrong score with no error. The time must be padded either way |
| Run each view, and pool by a rule in the terms | A second list of rules, and no model could attend across views |
| Read DICOM, NIfTI and WFDB in the node | The libraries that define those values are Python's. The node reads only `.npy`, PNG and JPEG |
| Pin the converter by its hash | Nothing could check that it was the one that ran |

The node decodes a set once, into a file without a name, in the narrowest of four types that holds each array. So the commitment depends on the values alone. Masks go in a second file, which no sandbox is given.
A BraTS patient took 0.7 s of processor time to convert from NIfTI, and about 1 s to read its inputs at a start, with a load near 500 on 32 cores.

## A mask's scores are sums without cells
A [summed loss](2027-01-08-summed-losses.md) is a table's cells times public weights. A Dice has no cell.

| option | ciphertexts for three regions with three scores | |
| --- | --- | --- |
| A column for each integer | 90,009 | too many |
| A table for each decimal digit | about 370, in 36 tables | proves no more than a range does |
| **A total beside a table of one cell** | 12, or 33 with noise | the row proof's own bound is the range |

With noise each total is one of the existing sums, so the widths, the budget and withdrawals are as they were. Gains round down, as losses round up.
For 41 models on 2,625 patients at ε = 8, noise adds 0.0034 to the mean Dice with all three scores. The earlier estimate of 0.002 was for Dice alone.

## The time of scoring
A model chooses its mask, and so how long the distances take: 0.03 s for two balls in a BraTS volume, and 2.5 s for speckle. That is a channel past the noise.
So the distances come from a transform whose worst case is linear, and every patient is padded to a bound of 0.1 µs for each voxel of each region, on a busy core.
**That costs 2.7 s for a BraTS patient,** beside 3.7 s for the example's small U-Net in ONNX Runtime. Dice alone costs next to nothing.

We tried a transform with no branch on a voxel, but in its envelope. These are seconds of processor time in `BenchmarkJudge`, alternately, at a load of about 240:

| masks | as kept | with fewer branches |
| --- | --- | --- |
| half the voxels | 2.46, 2.50, 2.46 | 1.88, 1.61, 1.73 |
| a fiftieth | 2.12, 2.07, 2.06 | 2.33, 2.44, 2.18 |
| four fifths on a fiftieth | 2.27, 2.37, 2.36 | 1.96, 2.12, 1.96 |

Only the worst row matters, and it hardly moved, for twice the memory. It was reverted.

## Wrong guesses
- **We took PyTorch to rank a percentile in 32 bits.** That missed MONAI by just over a step in 2 of 2,620 random cases. In 64 bits none misses.
- **We took PyTorch's masks for the reference.** On 40 × 40 × 26 they agree to half a step, but at full size the Dice was 3.5 steps apart. ONNX Runtime's instance normalisation over millions of voxels is off by 0.012
  from 64-bit arithmetic, against PyTorch's 0.00004, which changed 22 voxels of one patient. The file is what is scored, so the example now gives MONAI the runtime's masks.
- **A second rehearsal in one folder kept the first one's challenge,** so a run meant to be exact had noise. The comparison caught it.

## Not built
Enhanced multi-frame DICOM. Lesion-wise scores. [A log loss over more than two classes](2027-01-08-losses-over-classes.md) and [a paired test](2027-01-08-pairs.md#a-layout-of-its-own) came later.
MONAI 1.6.2 does not import under PyTorch 2.16 until `torch.jit.interface` is put back, which the example does in one line.
