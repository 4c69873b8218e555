# An attack on bundles, masks, products, filters and studies

It was an independent attack, on four cores at a load of 30 to 440, in processor time. It found five leaks, all of unproved models, and all are fixed. It found no wrong result.

## As a team

| tried | how | found |
| --- | --- | --- |
| memory that goes by a stay's length | A real child, on two sets that differ in one length | One exact bit, by the runtime's order of nodes ([P580](bugs/P580-a-stays-length-exhausts-memory.md)), and after that fix by the heap's gaps ([P583](bugs/P583-a-stays-length-fragments-the-heap.md)) |
| time that goes by a length | The same, with a graph that is slow to follow | 304 ms against 82 for 40 patients ([P581](bugs/P581-a-stays-length-slows-the-gauge.md)) |
| state between calls | 17,122 random graphs of 43 operators, each on one record after five kinds of other, compared bit for bit | Three sums that went by their input's address ([P582](bugs/P582-a-buffers-address.md)) |
| time that goes by shapes and values | 65 operators, on up to 100 shapes each, with seven kinds of value | A cubic Resize at 30 times its cost, and recurrent layers and softmax at about 10. Sign, LogSoftmax and integer sums were 3 times as slow on NaN, and a transposed convolution 16 ([P584](bugs/P584-nan-slows-a-transposed-convolution.md)) |
| one patient's share of a mask's totals | Six hospitals with exact counts, and images of varying sides. Four models met one marked patient, or none: one found her, one gave infinity and an unknown label, one asked for 4 GB, and one was P580's in small | Nothing. Dice and surface Dice moved by at most 1/600, HD95 by at most its cap over 600, and every hospital reported |
| withdrawal | The same with noise. A model marked ten patients, who then withdrew | Nothing. Sensitivity went from 0.025 to 0, and Dice from 0.993 to 1 |
| the judge's time | Speckled masks of 14 shapes, up to 4,096² and 256³ | At most 1.06 of what it is padded to |

The lesson of the first rows: with fixed sides, a mistake in the model of time or memory is the same on every record, and harmless. Once sides vary, each such mistake is a channel.

For P583 we also tried to keep the rehearsal's heap, and to map only the blocks that do not fit it. That passed the test too. On a chain of 80 MB tensors it took 5.5 to 12 s, where the plain heap took 7 to 11 and
the fix takes 22 to 24. It lets an attacker hold twice the memory and rests more on the C library's ways, so the simpler one stayed.

**What is left.**
- After the rates were raised, a few shapes still took up to 4 times their cost, such as a cubic Resize from 12 × 5 to 1 × 131,072. Max was twice as slow on a mix with NaN, and counts as steady.
- A crafted graph can hold about four times its reckoned peak, where a hospital sets aside a third more. A machine that is short of memory could then fail on one length alone. That was reckoned, and not tried.
- A withdrawn patient counts as a perfect mask. Ten of 1,500 took a Dice of 0 to 0.009, with an interval from 0.003. That is the same for every model, and shows nothing of them. Models still run on their records.
- No time was measured on nodes. Frozen encoders, the rule for stacking, pairs, and withdrawal from a gradient were only read.

## Products and filters

| tried | found |
| --- | --- |
| A forger gave a record the wires and the outcome of another, so that only the product was false: on the largest factors, the greatest shift, a square, and a factor with no bits | Refused each time, in both forms of the circuit. Every number in the constraint has a range, and it stays far below ℓ |
| 300 models whose units share all or the start of their lists, with every coefficient of both forms compared | The same circuit |
| Each weight and bias of a model changed in one unit alone | Another encoding each time |
| A minute of fuzzing the packed form | Nothing |
| 70 files of up to 27 million weights, shaped to defeat the filters | At most 438 MiB allocated, and 0.9 s |

The frozen vectors now have a wide model, pages of 8,192 places, and the size of a page on both sides of each rule. The second verifier lacked the packed form, and the rule for over four million records. With those added from the specification, it agrees.

## Studies

The argument holds as written. Its check was repeated by other means.

| check | δ, as a share of the stated one |
| --- | --- |
| The worst of 15,000 pairs of neighbours, counted by the product with losses, masks, subgroups and withdrawals, in the Gaussian's closed form. 480 cases, with ε from 0.1 to 32, 2 to 1,000 hospitals, and 1 or 15 scores | at most 0.37 |
| Cut draws convolved one hospital at a time, with no theorem, for one table and one score. Five cases | 0.11 to 0.20 |

Two million draws at each of four σ, from the least to the greatest, had the right spread and passed a χ² test.

## Pairs, losses over classes, those who remain, and padding

These came later, and had a trial of their own, at a load of 120 to 540. The three privacy arguments were redone by hand, and hold. Two leaks were found, both in time.

| tried | how | found |
| --- | --- | --- |
| one patient's share of all that is decrypted | 300 drawn terms with every rule, subgroups, withdrawals and studies. Each had 50 patients, counted by the product from extreme answers and bins | Where there are sums, at most 1.00 of the charge for one model, and 0.99 for a pair. Every count kept its bound, and none depended on a withdrawn patient |
| the test itself | Four faults put into the widths and the withdrawn record's constants | It caught three. It missed the loss of a pair's two steps for rounding, which rest on the argument |
| a pair that marks one patient | 40 proved and 40 unproved on five hospitals. She withdrew after 20 | Nothing beyond the noise. Agreements had a σ of 15.0 and 13.8, for 14.1 stated, and sums 770 and 780, for 835 |
| the time of a withdrawal | One during a slot of 8 s | That hospital was 4 s late ([P780](bugs/P780-a-withdrawal-makes-a-report-late.md)) |
| counting a pair within its slot | Two classes, five, and a number, on 200 and 50,000 records | At most 0.63 of the time allowed. Masks take 1.7 µs a patient, which the judge's allowance covers |
| shapes that are slow on one length | 15 graphs in a real child | Broadcasts outran their padding by half ([P781](bugs/P781-uneven-steps-had-no-margin.md)) |
| blank records that go by the records before them | The shortest stays against the longest, seven times each | Medians of 251 and 245 ms, and of 31 and 34 on a small model. At this load a tenth cannot be told from chance |

**Only read.** Surface distances, and the two runs of an unproved pair, showed no step or error that depends on a record. Losses over classes and pairs of masks were not tried on nodes.
A slot allows nothing for blank records. So with no more patients than cores, a model that takes over three quarters of its cost can miss its slot by the sides of the one patient who follows the blank.
