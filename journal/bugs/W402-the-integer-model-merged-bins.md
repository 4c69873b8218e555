# W402: the integer model tied records that the file ranks, and an AUROC was 0.011 off

**Status:** fixed. The figure is exactly that of the model that was submitted and is exported. It can still differ from the library's by as much as before.

**Found by:** an attempt to break the fixes of W340 to W344.

## How it showed
A soft vote of four trees and a very strongly penalised regression was fitted on the public sample of flchain. With default terms and exact counts, its AUROC was published as 0.774 for the library's 0.786, with no refusal.
A vote of two trees and a steep regression lost 0.003, and 0.012 of average precision. Both were so before this pass too.

## Cause
The regression ranks the records of each of the trees' heaps, by less than a step of the integer model. The trees know the sample by heart, so its labels do not show what that order is worth.
Nor do labels that are drawn from the model's risks, since those are all but equal.

## Fix
Since pass 3, the trial stops a model if what is scored ties over 5% more of all pairs than its own risks do in the same bins. That needs no labels. Both votes above are stopped.
The first, fitted on the Rotterdam table, was not, and lost 0.0023 of AUROC. Others lost up to 0.006.

Pass 4 measured that share for votes of 2 to 20 trees and ever flatter curves, and for ordinary models, on samples of 1,500 from four real tables. The limit became 1.5%. These had not been stopped at 5%:

| models | how many | the share that they tie | stopped at 1.5% |
| --- | --- | --- | --- |
| votes that missed a limit | 12 | 2.2% to 5% | 12 |
| such votes that did not | 58 | up to 4.8% | 7 |
| ordinary ones | 89 | up to 1.3%, for a calibrated forest | 0 |

The limit is measured, and is no bound. The worst of those votes that it lets through was 0.0016 off.

The limit was then lowered again, to 1%. Of 240 fresh votes of 2 to 5 trees, on samples of 300 or 1,500 from five real tables, 113 passed at 1.5%, and 12 of those missed, by up to 0.003 of AUROC or 0.02 of average precision.
At 1%, 4 of the 12 are stopped, and 5 of the other 101. Among 180 more votes, one that it lets through was 0.0041 off.

## Tests
`test_a_vote_with_a_very_flat_curve_is_stopped`, in `python/tests/test_tables.py`. Without the fix, its vote was seen to be published with the figure above.
`test_a_vote_with_a_flat_curve_is_stopped_or_right` was seen to fail at 5%. It has lost its mark, and is otherwise as it was.
`test_a_flat_vote_that_ties_just_under_the_limit_is_stopped_or_right` was marked until the fix of [W481](W481-ties-in-a-whole-numbers-tail.md) moved its bins. Its vote is now stopped, so it has lost its mark, and is otherwise as it was.
The bug remains: of 25 votes like it, 23 were stopped and 2 missed. One of those, published as 0.5723 for 0.5746, is `test_a_flat_vote_with_three_trees_is_stopped_or_right`, which is marked as expected to fail.

`test_a_flat_vote_that_ties_over_one_pair_in_a_hundred_is_stopped_or_right` ties 1.3%. At 1.5% its vote was published as 0.7794 for 0.7819.

## Cost
A model is stopped even if the order that it loses is worth nothing. `--force` still sends it.
On a small sample, chance can take a calibrated forest past 1.5%. With those samples cut into parts, that was so for 3 of the ordinary models' 1,335 parts of 100 records, 17 of 4,450 of 30, and none of 300.

The limit of 1% newly stopped 2 of 87 sound calibrated forests, and none of 30 ordinary votes. Nor did even 0.7% stop any of the 1,398 models on fresh seeds in [W480](W480-a-feature-in-two-clusters.md), 936 of them on real tables.

## What was tried and failed
In pass 3, a limit of 2% stopped that vote on only one of two samples of the Rotterdam table, and stopped another that was within its limits. Counting every pair that changes from two bins to one, and not the net share,
did not stop it at 5% either. Only labelled records that the model has not seen would show what such an order is worth.

A limit of 0.7% was built and undone. It stopped 11 of those 12 votes, the marked test's, and 13 of the other 101, but also the sound model of `test_a_frozen_model_can_be_calibrated`, which ties 0.8%.
One of 0.5% would stop no more of the 12, and 6 of the 87 calibrated forests. One calibrated forest that tied just under 0.5% missed, by 0.0033 of AUROC.

## Attempts to break the fix
Its author's. Models of the search in [W344](W344-a-heap-in-the-next-bin.md) were run again on six of its tables, with one or other of those stricter rules. Only that one vote was stopped though it had been within its limits, and it ties 3%.

A hostile reading ran trees, forests, boosting, logistic regressions and a small network through a real client's `check`, on breast cancer, flchain and the Rotterdam table, with exact counts or the bins for noise,
on the whole sample and on 30 records. None of 73 checks with two classes was refused, nor any of nine with three on the whole sample. On 30 records those nine were stopped, before and after, since they knew their classes only by number.
By reading, `mergedInScoring` is called only for a table of risks, indexes what `lostInScoring` does, and gives 0 for no records. It was not run with several targets or waived bins, and no figure was held against the library's.
Of the two Python tests that changed, that of a steep curve no longer accepts a refusal, and passes. That of equal weights is weaker: it has [W291](W291-a-soft-vote-of-two.md)'s mark, and no longer asks that the vote is left unchanged.

In pass 4, four targets went through real nodes: a number, two labels and three classes. A flat vote was stopped in the place of either label, by that label's name. With ordinary models, all five tables of risk were within their limits.
Waived bins crashed the trial, though not in this rule ([W431](W431-empty-bins-crashed-the-trial.md)). The limit of 1.5% was first tried by its author:
on seven other samples, it stopped all 3 votes that missed, 4 of 64 that did not, and none of 19 ordinary models. One vote that it let through was only just within 0.002, so a rare miss is not ruled out.

**An independent attempt then broke it.** It tried 348 flat votes of 1 to 10 trees on real tables, with exact counts. Of the 315 that could be proved, the trial stopped 198. Four of the other 117 missed, by an AUROC from 0.0021 to 0.0024 off, and tied from 1.3% to 1.45%.
Two of the four went through real nodes. One was stopped there, and the other was published as 0.5727 for 0.5748; it became a marked test. No lower limit was tried then, since ordinary models reach 1.3%.
The limit of 1.5% was kept then. Among the 604 ordinary models in [W430](W430-bins-for-risks-that-nobody-has.md), each in two kinds of bins, it stopped two that 5% had not. Both are calibrated forests, and both would have missed.

The limit of 1% newly stopped none of the 419 files in [W480](W480-a-feature-in-two-clusters.md)'s independent attempt, in either kind of bins, and none of the 120 fitted models in [W461](W461-an-order-in-the-last-bit.md)'s.
Those had 12 calibrated forests and 24 soft votes. Two votes of a forest and a regression were stopped, but they tie 3.1% and 12.6%, which is over the old limit too. No flat votes were tried.

## How it was closed
What was left after the above: Fixed in part in passes 3 and 4. If a soft vote's small forest was fitted on the sample, and its other member ranks records only by differences that are too fine for the integer model or the bins, AUROC can miss its limit with no refusal.
It was closed by [scoring the step model that the team submits](../2027-01-08-the-team-submits-the-step-model.md).
