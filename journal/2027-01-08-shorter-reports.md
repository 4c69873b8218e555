# Shorter reports

## The problem

Members' cores limit the rush, and a receipt of 250 hospitals had 10.7 MB against a target of 7. The aim was a third fewer bytes and 0.6 of the time to check, with no promise weaker and the prover no slower.
**Both are missed: reports are 12% to 20% shorter, and their check takes about 0.9 of the time.**

An average report of the 250 had 14.1 kB of ciphertexts, 5.0 of row proof, 1.3 of coin and signature, and a proof of inference of 9.4, 12.5 or 19.6 for a linear model, a network or 100 trees.
In the rush, adding points to buckets was 16.5% of a member, square roots 6%, and the rest of the reports' check 17%, in which no step was over 3%.

## What each step gained

These are all the reports of a score in kB, from `proving.BenchmarkTally` and `BenchmarkNetwork`, for those three models.

| | 40 hospitals | 250 hospitals |
| --- | --- | --- |
| before, `21530e00` | 1,488; 1,774; 2,536 | 7,443; 8,226; 9,995 |
| [halve](../docs/reference/protocol/primitives.md#halving) the row proof's response, which then takes half the rows | 1,351; 1,637; 2,399 | 6,674; 7,457; 9,226 |
| and every opening's answer, with fewer blocks and wider strips | 1,225; 1,447; 2,153 | 6,144; 6,812; 8,125 |
| and pages twice as long, `6a8bfdd3` | 1,124; 1,385; 2,091 | 5,902; 6,677; 7,990 |
| **kept:** halve only the answers of wide strips, at the earlier widths, `394e1ac0` | 1,191; 1,502; 2,118 | 6,419; 7,269; 8,700 |

Long pages also halve the enrolments in a receipt's state proof. An enrolment cannot change, so only challenges that version 2 admits have them.
In a short run on the rush's hospitals, the largest receipt had 2.28 MB, where the rush's had 2.8.

Times are CPU ms on one core with IFMA, under a load of 150 to 550, with the builds run at once. They move by a third between runs, so each is the best of three, and small differences mean nothing.
A member's time is for 40 reports in batches of eight, up to the sum. A hospital's is the mean of ten of the 250.

| | a member | its worst run | MB allocated | a hospital |
| --- | --- | --- | --- | --- |
| before | 53; 62; 87 | 101; 81; 120 | 18; 20; 27 | 9.7; 12.9; 28 |
| both halvings | 53; 56; 85 | 75; 94; 130 | 19; 21; 28 | 11.4; 15.3; 33 |
| and long pages | 46; 57; 81 | 67; 77; 111 | 18; 21; 28 | 11.7; 16.5; 34 |
| and one hash for a challenge, transposed loads and reused vectors, `eee5e727` | 40; 49; 73 | 68; 76; 112 | 13; 15; 18 | 11.4; 15.2; 31 |
| before, in a later set of runs | 58; 62; 87 | 67; 66; 90 | 18; 20; 27 | 10.7; 19.4; 48 |
| kept, in that set | 56; 59; 82 | 59; 61; 83 | 13; 15; 18 | 12.1; 18.5; 48 |

The three changes of the fourth row were too small to time apart here.

**The wrong guess was that halving the answer would cost a prover nothing.** It needs g(x), which was to replace the multiplication in its own check. But that takes 57 additions for each generator in place of 33,
the rounds take 1 to 3 ms, and the layout then chose wider strips. In a consortium of 60 hospitals with 1,200 records each, provers took 26% more time and 7 MB more each, and members no less.
So narrow strips send their answer whole. By counting, a report now costs its hospital 0.4 ms more, and 3 ms more if its strips are wide. At ten of the rush's hospitals the medians rose by 3% to 10%.

## How it was checked

The row proof's lying provers run against both forms. Four more fit v or a halving's point to a challenge, and each fools a verifier that leaves it out of the hash.
An independent reading of the specification and the code, before `394e1ac0`, found no flaw. The Python verifier of the proof of inference was changed together with the code, so it is no independent check of these steps.

## What lost, or was not built

| option | why not |
| --- | --- |
| Add two sets of eight points at once, with their products interleaved (`caf822a3`) | 77 ns against 83 at best, and 104 against 94 on a busy machine. Reverted |
| Sort the points by bucket, for windows of 11 bits | By counting, 10% to 18% of a multiplication of 8,000 to 32,000 points. A member's batches have about 3,000 |
| Scalars of 128 bits for the ciphertexts | Each report needs a private weight, or colluders' errors cancel, and the product is long again. A multiplication for each report would save at most a sixth of the additions |
| One combination of the ciphertexts for both proofs | The verifier multiplies each once already. It would save 128 bytes |
| No ranges for counts whose inference is proved | Whoever lacks the model's file checks only the row proof |
| Two counts in a ciphertext | Their logarithm has 42 bits |
| No A in a receipt | t members could then make the sum decrypt to anything |
| The sharing's other coefficients as further keys | Each lowers the threshold of privacy by one |
| Keep the noise decoded until its coin | By counting, 1% of the check, for twice the memory of a waiting tally |
| Each coin's shares once in a receipt; one sumcheck for the three | Each would save about 1.1 kB for a hospital. Not built |

Half of a report is now its 220 ciphertexts. Only [four keys](2027-01-08-four-keys.md) would shorten those, by 1.3 MB at 250 hospitals. With the last row too, the largest receipt would have about 7.3 MB.
