# A patient withdraws

## The problem

Records are frozen at the opening, so a hospital whose patient withdrew could only leave. With six sites there is one cell, and one revocation stopped every score.

## The options

Only the last was built. The others were judged on paper.

| option | verdict |
| --- | --- |
| Enrol again, with a proof that the commitments differ in a few places | The only one that lets the row be erased. But the entry says which hospital and when, which no budget covers: whoever knows that Ada asked on Tuesday learns that she was there. It also tells every team which scores to subtract, and whose records the difference is. Rare records lie in the front, so a place gives away an outcome. Receipts would need every revision of an enrolment. |
| Replace her by a copy of another record | Doubles what that patient can move, so four times their privacy cost. |
| A hidden flag for each record, inside the proof of inference | Changes the proof that is hardest to review, and does nothing for unproved models. |
| Subtract her in the noise | The coin mirrors the noise, so half the time she would count twice. |
| **A bounded adjustment beside each noised count** | Enrolments, the proof of inference and the ledger's state stay as they are. Every report has them, so nothing shows a withdrawal. |

**Erasure is not offered.** A hospital opens its commitment to a page of records in every proof, so it needs every row. Changing the commitment is a public act, with the leak above.

## Subtraction

Two scores differ by the records withdrawn between them. For one patient that is covered: a withdrawn record is one more value that a replaced record can take, so the cost of a score is the same,
and the budget was always for all scores and anything computed from them. With exact counts the difference would be her row, so those allow none.

It is not covered for a hospital. At ε = 8 all scores together give a count to about ±1, so to ±2 across a moment. Someone who knows that all the withdrawals were at one hospital gets a model's result on those patients there.
With 1% of 500,000 records that would be the hospital's accuracy to ±0.7 points. So a share is no bound, and there is a number too: the terms allow at most 100 (±5 points), and the template 10 (±16).
The node also keeps to a hundredth of its set, or twenty records would be a small hospital's whole result. A withdrawal is for good, since otherwise the same ten could be spent on one group after another.

The noise derives from the counts that remain. Had it followed the whole counts, a report made again after a withdrawal would have had the same noise over other counts.

## What a hospital can bend

It can choose other records for each model, and even take from an empty cell, so the bound is on any W records missing from each table. That is the leeway of W misreported records for a mean over all or over a class,
and is taken twice for figures that depend on the classes' sizes, which misreporting cannot change. That factor is tested and not proved. On six kinds of target, the worst choice from one cell used 0.99 of the stated bound for accuracy,
0.95 for the Brier score, 0.41 for AUROC, 0.42 for kappa and 0.24 for the C-index.

## A wrong guess

It seemed that readers needed no change. But they made the counts add up to the enrolled records, by sharing the difference among all cells. Each withdrawn patient would have come back as half a positive record of any risk:
with 1% positives, withdrawing 0.1% of the records adds 5% false ones. Where withdrawals are allowed, tables are now read as a subgroup's are, and their intervals allow for that.

## The divisor of a sum

A summed loss was at first divided by the enrolled records, which was [W720](bugs/W720-a-withdrawn-patient-counts-as-perfect.md). The number that remain is secret, so it needs noise.
These are the factors on a figure's noise, by arithmetic, for one sum with nine parts beside 16 cells:

| divisor | at a mean of 0 | 0.2 | 0.5 | 1 |
| --- | --- | --- | --- | --- |
| the table's total | 1 | 3.5 | 8.5 | 17 |
| the sum of the loss plus that of its complement | 1.41 | 1.17 | 1 | 1.41 |
| a sum of its own, with a withdrawn record at the middle of the range | 1.15 | 1.06 | 1 | 1.15 |
| **the same, with it at a fifth** | 1.05 | 1 | 1.12 | 1.67 |

The last two cost no budget. Replacing a record moves the loss by its whole range and the number not at all, so a withdrawal that moves the loss by less has room to move the number.
Holding the number between its possible ends would bias every score in which nobody has withdrawn, so it is used as it is.
With `withdrawals = 10`, three runs of `examples/support/ranking.py` gave τ = 0.45, 0.49 and 0.51 on the board, and 0.66, 0.57 and 0.59 in the final.

## What it costs

The adjustments take the place of lanes, so the template's report still has 200 ciphertexts. With 32 bins it has 213, and if the lanes are kept, 65 more than without.
On `BenchmarkTally`'s linear model with two classes, three alternate runs on a machine under a load of over 100 showed no difference beyond their scatter. These are processor times for one score, in ms:

| | all 40 hospitals | one member |
| --- | --- | --- |
| no withdrawals | 914, 1,014, 1,044 | 96, 86, 73 |
| 10, with the lanes kept | 1,057, 1,110, 898 | 76, 101, 93 |
| 10, with 16 lanes | 1,026, 896, 882 | 105, 79, 80 |

## The list

The ledger cannot keep it, so it is in two places, beside the settings and in the data folder. The settings name the first, and without it the node reports nothing.
Going back to a backup of both, from before a withdrawal, brings that patient back until the command is run again.
