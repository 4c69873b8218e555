# New proofs, receipts and sums, checked independently

## The proof of inference with pads
A prover's own tests share its reading of the specification. So [a second verifier](../internal/crypto/inference/testdata/twin.py) was written in plain Python from the specification and RFC 9496, before any of the code was read.

| trial | result |
| --- | --- |
| the 109 vectors | The same result and reason for each, at the first run. This is now a test |
| 20 proofs from four real receipts, with noise and a front, and strips of 512 to 16,384 entries | All pass. The product took their statements out of the receipts |
| an honest proof from a prover that was also written from the specification | The product takes it |
| six lies, each plain and with 15 ways to cover it up | All 96 are refused by both, for the same reasons |
| 130 proofs in which that prover changes one message, and carries on from the new challenges | The same |

The arguments for soundness and hiding were worked through again. Both need N′_0 not to be 0, which the specification did not say. It is not, for any κ from 4 to 128.
The folded vector is now secret. A reading found no branch on it. The last stage has no time slot, so it was timed in turns on ordinary records and on zeros, 60 times each, for three models with IFMA and without.
The medians differed by under 5%, well inside their quartiles, on a busy machine that would hide a smaller leak. None of this is peer review.

## Receipts at the seal
Ten real receipts, exact and with noise, gave the same score as their published forms. All 593 doctored ones were refused: with counts moved or raised by 2³² and more,
a second plaintext, every mixture of two receipts' parts, shares dropped or doubled, or one bit changed.

## One noised sum
The argument for privacy held for whole budgets. Two faults were found in the draft.

**Rounding to the nearest step let a team flatter its loss,** by choosing each bin's risk so that both of its losses round down. These are for 32 bins at a prevalence of 1%, before noise:

| loss | steps | honest: published, real | chosen: published, real |
| --- | --- | --- | --- |
| Brier | 1,000 | 0.00955, 0.00960 | **0.00937**, 0.00985 |
| log loss, clipped at 10⁻¹⁵ | 10,000 | 0.0490, 0.0490 | **0.0475**, 0.0492 |
| the same | 100 | 0.0389, 0.0490 | **0.0171**, 0.1793 |

**The ε that a first score states was too low** at a budget of 32 and δ = 10⁻⁸: its true δ was up to 1.9 times that.

Losses are now rounded up, and a first score is charged more. On real nodes, 14 scores with the most flattering risks were 0.00004 worse than their real log loss of 0.0497, on average.
A regression with an MAE of 1.123 was given 1.127 in fitted bins, and 1.129 in bins on the grid.

In a challenge from version 1, errors are instead defined on the grid. By the formulas, in 24 by 16 cells, that puts an MAE below the export's against exact truths by 1% at an R² of 0.5, by 4% at 0.92 and by up to 18% at 0.99.
It was at most 0.5% below that of the model without bins, and the enclosure held both.

## Eight proofs at once
The vector machine gave the plain scalars on 120,000 chained steps at its limits: one sign throughout, the greatest coefficients, and up to 3,000 terms.

## Signatures from tables
A prepared Ed25519 key gave the standard library's verdict on 160,000 signatures with every part of small order in the key and the nonce, and on 762 in which the signer chose S.
