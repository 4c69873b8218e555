# Small images are proved by default

## The problem

Small convolutional networks could be proved, but no challenge on images did so unless its organiser asked, and chose a scale.

## The choice

An enrolment has room for 6,144 points. For 100,000 records that is 244 packs, or 2,440 values on the usual scale of 24 bits, and more bytes than a proof has room for.
So proofs are required by default wherever that many records fit, and pixels are bytes if all of the sample's are. All values share one scale: one for each pixel would have narrowed the scale of a dark corner.

`"provable"` as the default would have refused no model. But every hospital would still have had to allow unproved models.

Networks from PyTorch, briefly trained on scikit-learn's digits, with no setting but the shape, the sample and no noise:

| pixels | channels | cost of a proof, ms a record | |
| --- | --- | --- | --- |
| 8 × 8 | 32 and 64 | 2.3 | admitted |
| 28 × 28 | 8 and 16 | 5.8 | a proved score on 160,000 records, 100,000 of them at one hospital, in 32 s on six busy cores |
| 64 × 64 | 8 and 16, with strides | 7.2 | the same in 49 s. One process of that consortium peaked at 5.1 GiB |
| 28 × 28 | 32 and 64 | | **refused** |

## What is missed

- The last network is over the default cost of a model, and with that raised it is too large for an integer model. It needs convolutions that a verifier takes as tensors.
- Colour images of 64 × 64, and signals of 12 × 1,000, have over 4,096 values. They need a commitment to each record under a Merkle root, which is not built.
