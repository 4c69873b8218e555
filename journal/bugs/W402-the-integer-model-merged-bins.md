# W402: the integer model tied records that the file ranks, and an AUROC was 0.011 off

**Status:** open. Fixed in part in pass 3. If a soft vote's small forest was fitted on the sample, and its other member ranks records only by differences that are too fine for the integer model or the bins, AUROC can miss its limit with no refusal.

## How it showed
A soft vote of four trees and a very strongly penalised regression was fitted on the public sample of flchain. With default terms and exact counts, its AUROC was published as 0.774 for the library's 0.786, with no refusal.
A vote of two trees and a steep regression lost 0.003, and 0.012 of average precision. Both were so before this pass too.

## Cause
The regression ranks the records of each of the trees' heaps, by less than a step of the integer model. The trees know the sample by heart, so its labels do not show what that order is worth.
Nor do labels that are drawn from the model's risks, since those are all but equal.

## Fix
In part. The trial stops a model if what is scored ties over 5% more of all pairs than its own risks do in the same bins. That needs no labels. Both votes above are stopped.
The first, fitted on the Rotterdam table, is not, and loses 0.0023 of AUROC.

## Tests
`test_a_vote_with_a_very_flat_curve_is_stopped`, in `python/tests/test_tables.py`. Without the fix, its vote was seen to be published with the figure above.
`test_a_vote_with_a_flat_curve_is_stopped_or_right` is marked as expected to fail.

## Cost
A model is stopped even if the order that it loses is worth nothing. `--force` still sends it.

## What was tried and failed
A limit of 2% stopped that vote on only one of two samples of the Rotterdam table, and stopped another that was within its limits. Counting every pair that changes from two bins to one, and not the net share,
did not stop it at 5% either. Only labelled records that the model has not seen would show what such an order is worth.

## Attempts to break the fix
Its author's. Models of the search in [W344](W344-a-heap-in-the-next-bin.md) were run again on six of its tables, with one or other of those stricter rules. Only that one vote was stopped though it had been within its limits, and it ties 3%.

A hostile reading ran trees, forests, boosting, logistic regressions and a small network through a real client's `check`, on breast cancer, flchain and the Rotterdam table, with exact counts or the bins for noise,
on the whole sample and on 30 records. None of 73 checks with two classes was refused, nor any of nine with three on the whole sample. On 30 records those nine were stopped, before and after, since they knew their classes only by number.
By reading, `mergedInScoring` is called only for a table of risks, indexes what `lostInScoring` does, and gives 0 for no records. It was not run with several targets or waived bins, and no figure was held against the library's.
Of the two Python tests that changed, that of a steep curve no longer accepts a refusal, and passes. That of equal weights is weaker: it has [W291](W291-a-soft-vote-of-two.md)'s mark, and no longer asks that the vote is left unchanged.
