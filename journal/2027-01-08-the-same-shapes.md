# The same shapes for every patient

## The problem
A model ran at each patient's own sides. Five leaks came of that (P580, P581, P583, P700 and P781), and each fix added a mechanism: following the graph again for each patient, a rehearsal, a resident arena,
two classes of operator, and a margin of 1.5 on measured padding. A shape that beat its cost was still a channel. With all that, such models took 1.9 to 2.7 times the runtime's processor time at the greatest sides, for a target of 1.5.

## The options
Only the last was built.

| option | why not |
| --- | --- |
| Keep the cores for the slot, but rest | A long run goes on with all its threads once it has one core back, so light runs share cores with it. A team's own, at the edge of its slot, would show when it began to rest. Other programs would also stretch the work and not the rest, [as they did](2027-01-04-running-time.md) |
| Rest for as long as the work was seen to be stretched | The first of those remains |
| Time a blank patient at every length, and pad to the slowest | It is more measurement. An image has tens of thousands of sizes, and a shape can be slow only while all threads want memory |
| The terms state how many patients may be long | Four classes of length, with room for hospitals to differ and the margin, come to about 1.9 by arithmetic. A hospital with long stays could not enrol, and shapes would still differ |
| Admission adds masks to the graph, as XLA's dynamic padder does | Each of 120 operators needs a rule, and a mistake is a wrong score |
| **Pad to the greatest sides, and give the model `NAME_valid`** | Chosen. Sides become values, like any others, and no estimate of time or memory has to hold across shapes |

We had [turned that down](2027-01-08-one-record-a-call.md) because `out[:, -1]` would silently read padding. So a model that does not take the further input is refused, and is told what to add.
That is the price: a team changes a line or two, as it does to train in batches, and a bidirectional layer must be written as two. A convolution near the edge of an image also sees the padding's activations.
In return, a U-Net that needs multiples of 16 now runs on any sides.

Masks are packed and judged on the greatest grid, with no region on the padding. MONAI's cases give the same scores so, and the judge's own padding went.
Only reading a patient from the file still goes by the sides, and that is padded to a bound. A frozen encoder keeps each note's own length, since nobody sees its time.

| processor time over the runtime's, in three runs at a load of 230 to 870 | LSTM of 256 units | LSTM of 32 | a small BERT | ResNet-18 | nnU-Net |
| --- | --- | --- | --- | --- | --- |
| at the greatest sides, before (one run) | 2.1 | 1.9 | 2.7 | 2.0 | |
| now | 1.03 to 1.40 | 1.16 to 2.10 | 1.13 to 1.31 | 0.82 to 1.12 | 1.06 to 1.13 |
| against an unpadded run on sides drawn evenly, before | 3.6 | 3.8 | 4.5 | 4.0 | |
| now | 2.2 to 2.7 | 1.8 to 3.7 | 1.9 to 2.4 | 1.5 to 2.1 | |

The LSTM of 32 takes 0.08 ms a patient, so reading and the call itself weigh more. Nine more runs of it gave 1.10 to 1.58, with a median of 1.49.

## The floor
Whoever shares a machine with a run can see how much processor time it takes. So that must be the same for all sets of a given size that the terms allow, and one of those has only patients of the greatest sides.
No design that hides the sides can therefore take less than the runtime does on that set. Against an unpadded run, the floor is the greatest work over the mean: 2 for lengths drawn evenly.
Only the organiser can lower it, by a smaller `shape`.

## Attention
PyTorch follows each attention's softmax by Where(IsNaN(x), 0, x), which counted as uneven. We had found no operator that turns NaN into 0 on every processor, but ThresholdedRelu does by its definition, and with a threshold of −1 it keeps every softmax.
It took 0.22 to 0.24 ns an element on zeros, on numbers, on NaN and on a mix, where the pair took 0.8 to 1.0. ViT-Base is then not padded at all.

## Also
- **Recurrent layers** took a tenth of their cost, so a slot was 15 times the work. On one series, layers of 256 to 512 units took 56 to 110 ps a step for each weight, and of 2,048 up to 260, where the cost had 625. It now has 225, unless several series go together.
- **The judge** was 0.4 of a U-Net's time, and the ratio came to 1.41 and 1.55 in two runs. Four of its loops are now in vectors, which took a BraTS patient from 0.87–1.05 s to 0.62–0.91, in alternating runs at a load of 300.
