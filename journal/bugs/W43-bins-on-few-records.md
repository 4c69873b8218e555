# W43: on a few hundred test records, bins can move an AUROC by more than 0.002

**Status:** fixed. A score's figures are exactly those of the step model, on any number of records, and the model without bins gets an enclosure.

**Found by:** the work on the fix of W2.

## How it was closed
By [figures that are true by construction](../2027-01-08-figures-of-the-step-model.md), which changed the promise. `metrics.TestInAnyBinsFiguresAreTheStepModelsAndEncloseTheUnbinned` holds it.
Scores of version 1 keep their figures. The fixes and tests below are those of version 1, and left this: If all the hospitals together have only a few hundred records, or a few dozen of one class, a published AUROC or average precision can miss its limit with no refusal, by the chance order of records within bins.

## How it showed
In the survey for W2, 3 of 37 models on scikit-learn's diabetes table, with 221 test records, were off by 0.0021 to 0.0027. None was on the six other tables.

## Cause
Records in one bin count as tied. What that costs depends on which few records happen to share a bin, and those are the hospitals', so no trial on a sample can tell.

## Fix
In part. If a sample's labels show that the outcome is common, most of the bins that were kept for the highest risks follow plain quantiles. That needs no knowledge of the panel's size.
The figure's own 95% interval is about twenty times as wide as the gap. These are the shares of 4,000 panels, for 160 fitted models at each prevalence, on which AUROC missed before and after:

| records | a prevalence of 30% | of 95% | of 2%, which is unchanged |
| --- | --- | --- | --- |
| 100 | 26%, 21% | 53%, 49% | 48% |
| 221 | 7.4%, 3.8% | 35%, 29% | 39% |
| 400 | 1.4%, 0.3% | 22%, 14% | 27% |
| 1,000 | none | 7.0%, 2.4% | 12% |

So it is the rarer class that counts. At 2%, average precision also missed, on 10% to 22% of those panels.

A challenge whose only target has two classes may now have 128 bins, which is the most that an integer model has. It gets them by default if it has exact counts and no subgroups, and a class has under a tenth of its sample.
These are the shares of 2,400 panels, for twelve made-up models, on which AUROC missed in the program's own bins. The limit was raised to 256 for the measurement alone:

| records | at 2%, in 64 bins | in 128 | in 256 | at 30%, in 64 bins | in 128 | in 256 |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 60% | 44% | 31% | 24% | 6.9% | 1.2% |
| 221 | 51% | 30% | 13% | 4.2% | 0.2% | none |
| 400 | 34% | 13% | 3.3% | 0.2% | none | none |
| 1,000 | 13% | 1.6% | none | none | none | none |
| 3,000 | 1.8% | none | none | none | none | none |

On real nodes, eight fitted models were scored on about 1,000 real patients, of whom 23 died. The worst gap in AUROC fell from 0.0021 to 0.0007.

Since the third pass, it also gets them if the sample has under 300 records, as with the diabetes and breast cancer tables. By the table above, that takes the misses at 30% from 4.2% to 0.2% on 221 records, and from 24% to 6.9% on 100.
At first the rule was that a class has under 200 records in the sample. That changed the default of nearly every ordinary sample, such as a balanced one of 400, and teams' files of 64 bins were refused, so it was narrowed.

## Tests
`test_auroc_is_within_its_limit_on_a_few_hundred_records` has lost its mark, and is otherwise as it was. `trial.TestASamplesLabelsBringASmallPanelsAUROCNearer` was seen to fail with the labels withheld.
`trial.TestNoAUROCMissesItsLimitOnAFewDozenPositiveRecords` is expected to fail. It now has the 128 bins that its challenge would get, and misses on 2% of its panels, where it was 17.5%.
`trial.TestTwiceTheBinsKeepTheAUROCOfARareOutcomeOnAThousandRecords` and `challenge.TestALoneRareOutcomeWithExactCountsGetsTwiceTheBins` are for the finer table. The first was seen to fail in 64 bins.

**Tests that changed.** `target.TestRefusedTargets` has the new limit for a lone target of two classes, and two new cases for the old one.
In the third pass, `TestALoneRareOutcomeWithExactCountsGetsTwiceTheBins` has its case of exactly a tenth on 400 records, where it had 200, and new ones on each side of 300 records. The outside check takes the default for two classes, as it did.

## Cost
At a prevalence of 30%, average precision misses a little more often: on 0.5% of the panels of 221 records, where it was 0.1%, and on 5.5% of those of 100, where it was 3.8%.
A report in 128 bins has 276 ciphertexts in place of 200, and the receipts of those eight models were 20% to 47% larger. The ledger's rules admit such a challenge, which they refused before.

## What was tried and failed
Better fitted bins (W42) moved the gaps about, and did not shrink them. Leaving the figure out whenever bins could hide 0.002 would leave out nearly every AUROC.
The table also gives the standard deviation of the gap, if the order within each bin is random. In a simulation with 48 equal bins, leaving AUROC out once three of those pass 0.002 caught every miss
on 221 records, but left out 99.85% of the figures, of which 2% missed. On 400 records it left out 2%, and caught none of the 0.15% that missed. On 800 none missed. So it is no better than refusing every small challenge.

Finer tables were simulated, 4,000 times each, for a model with an AUROC of 0.84. These are the shares that missed:

| records | today's bins | 64 equal | 128 | 256 | 1,024 |
| --- | --- | --- | --- | --- | --- |
| 50 | 47% | 36% | 18% | 5.5% | 0.2% |
| 100 | 25% | 13% | 1.9% | 0.1% | none |
| 221 | 3.7% | 0.2% | none | none | none |
| 400 | 0.3% | none | none | none | none |

So each size of table has a size of panel on which it misses. A report's size follows its bins and not its records, and is fixed before any hospital enrols, so every challenge would pay for the finer table. Only those of a rare outcome now do.
Equal bins for small panels alone would help on 221 records. But a model's bins would then change as hospitals enrol, and sending it again would no longer be the same submission.

Giving four fifths of the bins to plain quantiles at any prevalence took AUROC's misses on 400 records at 5% from 15% to 6%, and those of average precision from 11% to 22%.

No figure that follows from the table can keep the limit. With 20 records of each class, two bins that each hold one of either give the same table in both orders, and the two AUROCs are 0.005 apart.
Giving fewer digits does not bring a figure nearer. Only leaving it out would do, which takes every rank from a small challenge.
That holds in any number of bins: with one positive record among 100, a single negative one in its bin leaves AUROC open by 0.01. Only a report that grows with the records could avoid it, and that would publish each patient's place.
Leaving AUROC out by three standard deviations was measured again in 128 bins. It caught every miss, but left out 56% of the figures on 1,000 records at 2%, of which 3% missed, and 94% of those on 100 records at 30%.

Looser rules were then measured in the program's own bins, each on 1,000 panels. The variance is that of the order within bins, and a figure whose worst case is within the limit is kept:

| panels | missed | left out at 1, 2, 3 and 4 deviations | still missed |
| --- | --- | --- | --- |
| 100 records at about 4%, in 128 bins | 422 | 584, 740, 740, 740 | 61, 0, 0, 0 |
| 500 | 14 | 0, 66, 788, 990 | 14, 10, 0, 0 |
| 1,000 | 1 | 0, 0, 9, 477 | 1, 1, 1, 0 |
| 100 records at about 30%, in 64 bins | 201 | 65, 991, 1,000, 1,000 | 183, 0, 0, 0 |
| 221 | 27 | 0, 114, 1,000, 1,000 | 27, 22, 0, 0 |
| 400 | 1 | 0, 0, 88, 1,000 | 1, 1, 1, 0 |

Panels that miss have about the variance of those that do not, so a rule only chooses a size below which nobody has an AUROC. None was kept. From three deviations on, it leaves out figures that
`TestTwiceTheBinsKeepTheAUROCOfARareOutcomeOnAThousandRecords` asks for, and the open test counts a figure that is left out as a miss. A score also does not say who chose its bins, and those that a team supplied must still give a figure.
Every such AUROC already comes with a bound that holds, under `bins_could_hide`.

**No fix that ends it is left to try.** A figure can only be made nearer or be left out. An integer model has at most 128 bins, and in those the diabetes table, with 221 records, still misses on one panel in 500, which no table tells from the others.
So a floor on records that ended the misses would take the AUROC from that table, which must have one, and from bins that a team supplied, which must give one too. A lower floor is the rule of two deviations above:
it takes every rank from a challenge of 100 records, and leaves the misses on 221 and 500.

## Attempts to break the fix
On real nodes in 128 bins, a linear model, trees and a network were proved, each within 0.0004 of the library's AUROC, and the browser's verifier passed their receipts. The tests of a final with subgroups and of proved inference also passed in 128 bins.
A team's file of 64 bins is refused with the number that it needs. `target.TestRefusedTargets` was read against its earlier text, and is as strict.
With the narrowed rule of the third pass, the outside check's scenario *calm* held with the default bins.
A third reading found that the narrowed rule gives 128 bins to every sample that had them after the second pass, and that its test holds both sides of each bound. It measured no panels.

In pass 4, an overfitted network's AUROC was published 0.00201 too low on 1,095 real patients, with a common outcome and default terms. In the bins that followed [W430](W430-bins-for-risks-that-nobody-has.md)'s fix it was 0.0006.
