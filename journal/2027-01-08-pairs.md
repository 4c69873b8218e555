# Pairs

## The problem
Two scores say nothing of how the models' errors go together, so their difference has the interval of two unrelated samples. Of 28 pairs of models on SUPPORT, a paired test of AUROC separated 17, and an unpaired one 6.

## The first design
The team's program joins two integer models into one, whose bin is the two classes that they give. The usual table then is McNemar's, for each outcome.
Reports, proofs, noise and the budget did not change. The ledger has one new flag, which keeps a pair out of the final, and readers give it no rank. The team needs both files, so nothing of another team's model is touched.

That gives exact differences in accuracy, sensitivity and specificity. **It does not give the paired test of AUROC that showed the problem,** nor one of the Brier score.

These options were judged by arithmetic, and not built.

| option | why not |
| --- | --- |
| An interval from two scores that exist | Their histograms bound the covariance only by the worst coupling, which is wider than no pairing at all |
| A joint table of risks in the usual bins | 32 bins leave five levels for each model. What those hide of AUROC differs between models, by about as much as the differences that matter |
| Bins that cluster the pair of risks | The difference in the Brier score is then biased within each bin, and on a large set the bias passes the interval |
| Round at random, by a hash of the features | It is unbiased only if records seldom repeat, and categorical ones do |
| Two tallies, one for the difference in loss under each outcome | It is sound to the width of a bin, but takes two scores, and a reader must join two rows |
| A pair has a layout of its own, with all 32 × 32 joint bins proved, and only sums of the difference and its square decrypted | This is the way to Brier and log loss, and with exact counts to DeLong's test. It makes a report's shape depend on the submission, which members, hospitals and the audit all take from the challenge |

Unproved models are refused, since joining two ONNX graphs would need a merge of their operator sets, inputs and forms of output.

## What we nearly missed
With free cuts, a team could have put chosen records in a fifth bin, which the comparison does not read. The cuts are fixed by the rules, and no score can pass the fourth.

## A layout of its own
Small challenges rank by the Brier score, so the last option above was then built, and the first design deleted. The file now holds both models as they are, and the layers that join them follow from the terms.
So a team cannot shape the joint table, and unproved models need no merging: a hospital runs one and then the other.

| question | options | choice |
| --- | --- | --- |
| How do the joint bins reach a sum? | Weights inside the proof of inference need no ciphertext for a cell. But they change that proof, round each record with exact counts too, and give no AUROC | Cells in the report: 128 in a small challenge's 8 bins, and 2,048 in 32 |
| Which sums? | The difference alone has twice a loss's range. Both losses apart give it the same noise, and show each model | Both, and the square of the difference, which turns out to cost no privacy |
| How many steps? | Terms without a loss let a hospital enrol 20 million records, so 204 at most, and a latecomer can be asked for a pair that is saved. Rounding each record to those would bias a difference by up to 0.005 | Round each hospital's total to 64ths of a record. It adds 3% to the noise |
| Who pays where the terms name no loss? | Noising the joint table itself gives a difference about 4σ in 8 bins and 17σ in 32, by arithmetic | Half of the cost for the agreements and half for the sums: 2σ. Accuracy has √2 times the noise that it had |
| A number's error? | 32 by 32 columns are too coarse, and a proof tells only 1,024 apart | Count the difference itself, in the columns of errors. Neither model's own figure is then known |

With noise there is no paired AUROC, which is no mean over patients.
A pair's score no longer has the first model's own figures. They pooled the noise of empty bins, and so disagreed with the comparison beside them.

**A wrong guess:** that a pair's 32 bins could be placed as exact counts' 128 are. Those crowd the highest risks, for average precision, which no pair has. Placed as for noise, they moved 12 models' figures less, at prevalences from 50% to 4%:
AUROC by at most 0.0010 where it was 0.0032, log loss by 0.0006 for 0.0015, and the Brier score by 0.0002 for 0.0004.

On 500,000 records at ten hospitals in 32 bins, a pair's receipt has 1.6 MB and one model's 0.3. Three alternate runs at a load of 750 took 4.3 to 6.6 s for a pair, and 3.0 to 8.7 s for one model.
