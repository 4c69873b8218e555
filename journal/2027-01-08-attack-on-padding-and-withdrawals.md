# An attack on padded records, late withdrawals and the faster prover

It was an independent attack, on four cores at a load of 200 to 800. Times are the least of several, in processor time, unless they are of nodes. It found two faults, both fixed, and no wrong result.

## The same shapes for every patient

| tried | how | found |
| --- | --- | --- |
| masks' scores | Four members, five hospitals and 300 patients, with exact counts. A volume and an image with every side varying, from one voxel up and across whole words, with empty, full and overlapping regions, and one of the label 0 | Dice, surface Dice and HD95 were MONAI's on the unpadded masks, to 3·10⁻⁵ of their range |
| drawing on the padding | A label, unknown labels, NaN, infinity and flags there | The same figures |
| gaps | An LSTM on stays of 1 to 48 steps, with up to every value missing | PyTorch's class on the unpadded stay, for all 300 |
| a failure | NaN and an unknown label on the one stay of 17 steps | Her mask's figures moved by about 1/300, and every hospital reported |
| time on nodes | Sines of huge numbers on no stay, on that one, and on the longest, seven times each, twice | Medians of 2.17, 2.13 and 2.19 s, and of 1.94, 1.92 and 1.91 |
| reading | Seven shapes, at the least sides and the greatest | Within 3% in time, and 2 MiB |
| operators | 67 graphs, on one step, on 512, and on 512 with gaps | Padded ones were within 1%. Steady ones differed by up to 1.4 in either direction, as they do by chance here, and took at most half of their bound |
| the judge | Five shapes, with seven pairs of masks, a one-voxel patient and a failed model among them | 0.29 to 0.45 of its cost, and within 17% on each shape |
| packing a mask | 21 kinds of output | Up to 11 times the bound ([P980](bugs/P980-a-masks-cost-ignores-its-regions.md)). After the fix, at most 0.77 |

**What is left.** At this load a third cannot be told from chance in a step that is not padded. The trial on nodes had no noise and no bound on memory, and timed whole scores.
A model that takes one input's validity is admitted, though it cannot tell another's padding. `sandbox.TestARunTakesTheSameTimeAndMemoryOnAnySides` only guards against sides coming back, since its models read `Shape`.

## Withdrawals
Three patients withdrew, one in the run and two while a report waited. That was done for proved and unproved losses and for masks, with subgroups, alone and in pairs, on the node and over a worker's link, and for a round of training.
Each report was that of a set which never had them, and its proofs held. Four faults that were put in were each caught.

- One member could see every withdrawal ([P981](bugs/P981-a-member-that-never-answers-sees-each-withdrawal.md)).
- A withdrawn record still reaches workers and models, as the guide says. Its gradient is now worked out and taken off.
- No randomness serves for two counts or two places. But a report that is made again repeats the first one's proved ciphertexts and its proof of inference. So "never reuses randomness" now holds only in that sense,
  and a member that gets both can tell a withdrawal from a restart.

| replaced test | as strict? |
| --- | --- |
| the coordinator's recall | No: the dispatcher was no longer in it. A new test has it |
| a withdrawal starts no run over | Yes, and it also looks at the streams |
| the two with a worker | Yes. They no longer expect the set twice, and a set is still seen to be dropped |
| the fresh seed | Not for a lent job, which a new test covers |
| `rushOnEightCores` | No: its work was a ninth lighter, so the p99 grew by 1.37 and not 1.58, against a limit of 1.7. The old work passes too, and both now run |
| the witness, and `SetInts` | Yes. Each compares exactly, after one invertible factor |

## The faster prover
600 drawn models for each of four builds (all instructions, no IFMA, no AVX-512, and `purego`) gave the values of plain arithmetic. They had lone leaves, chains, about 255 and 510 stumps on one value,
a forest on a forest, and the greatest thresholds and leaves, with records on and beside the thresholds. Another 24 were committed to and proved in each.

**Only read.** Evaluating, filling the buckets, the sparse sums and handing back the outcomes are all within slots. A task's weight and its cores follow from the ledger and the queue. Outside a slot are the opening, the encryption,
the noise, and now the taking off of at most 100 withdrawn records, which reads addresses that go by their outcomes.
