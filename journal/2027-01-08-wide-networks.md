# Proofs for wide networks, colour images and signals

## The problem

[Small images were proved](2027-01-08-proved-images.md), but a network of 32 and 64 channels on 28 × 28 digits was refused, and so was any record of over 4,096 values.
PyTorch's own example for MNIST has 15 million weights once it is multiplied out. At 52 bytes each, its circuit would take 780 MB at every party.
And 100,000 ECGs need 1,200 packs on each of 25 pages, which is five times what an enrolment holds.

## Commitments: longer pages

We had planned a commitment to each record under a Merkle root, and three days for it. That was a wrong guess. A page may be as long as a strip, and a wide network's strips have 32,768 entries anyway.
With pages that long, 100,000 ECGs take 4,804 points of the 6,144. Pages grow past 4,096 only where an enrolment would be refused, so no stored one changes, and there is no new argument.
The frozen rules of version 1 call the same code, so `Schema.Wide` keeps their limits.

## Circuits: the same one, kept as filters

| option | |
| --- | --- |
| A sumcheck for each convolution, as in zkCNN | A new argument. It would save little, since the prover's cost is in each ReLU's bits and not in the weights |
| A layer of convolutions in the integer model | A second format, with padding, strides and groups for every verifier to get right |
| **Find the filters in the packed model** | Chosen. Units already share their lists of weights there. Constraints weigh powers of one challenge, so a filter's rows are added up once for all its windows |

A proof made with either form of a circuit passes with the other, and a test holds that. Only a wide model's digest differs, since its encoding would take 100 MB.

Each row is one step by itself, for PyTorch's example unless it says otherwise.

| step | before | after |
| --- | --- | --- |
| filters, with channels varying fastest | over 15 million coefficients | 9.0 million, still refused |
| a max pool's units keep their window, and have only their last few inputs to themselves | 9.0 million | 1.8 million |
| the export keeps the filters (Keras's example) | 27 MB | 1.6 MB |
| a sampled record's sums in vectors, by the evaluator's kernel turned round | 53 ms a record | 30 ms |
| an activation's bits balanced against the weights that read it, and a narrower default scale (ECG) | logits off by 0.09 | 0.002 |

**Fewer bits everywhere lost.** Six fewer in each weight and activation saved 23% of the example's bits, and took its worst logit from 0.0002 off to 0.013.
So a network gives up bits only if it would not fit.

## Where it stands

These are networks from PyTorch, briefly trained on enlarged digits, on one core of a machine with a load of 50 to 150. A member's check is for one report.

| record | channels | bits | records in a report | running, ms a record | proving, ms a sampled record | a check, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 28 × 28 | 32 and 64, each pooled | 1.0 million | 7,000 | 0.2 | not timed again | 32 |
| 28 × 28 | PyTorch's example | 2.5 million | 3,000 | 0.9 | 30 | 75 |
| 3 × 64 × 64 | 16 and 32 | 4.0 million | 1,900 | 0.6 | not timed again | 120 |
| 12 × 1,000 | 32 and 64 | 3.6 million | 2,100 | 0.6 | not timed again | 96 |

The example's roofline is about 7 ms a sampled record: 3 for 420,000 additions of points, and 4 to read and write the fold's 120 MB at 60 GB/s. It takes 7.5 and 9 for those two, and the fold is on one core.

On real nodes with no special setting, the colour network scored 136,360 images, 100,000 of them at one hospital, under a load of 150. Starting and enrolling took 75 s, and the score 163 s.
Every count was that of ONNX Runtime on the team's file. The largest hospital's report had room for one record in 53, so the bound was 1.06% of the records. Signals were scored on 597 records, and only their enrolment's size was tested at 100,000.

## What is missed

- 32 channels at the full 64 × 64 pixels are 131,072 units in one layer, which is too many. Stride or 16 channels fit.
- A hospital keeps each value of a proved large record as 4 bytes on disk beside its packs, even if it is a pixel.
- A hospital needs up to 1.1 GiB to prove the largest of these. While it committed to 100,000 images its node peaked at 1.4 GiB, which we take to be mostly pages of the mapped file. Members peaked at 1.1 to 1.4 GiB.
