# W344: the integer model moved a heap of equal risks out of its tied bin

**Status:** fixed in pass 3

**Found by:** an attempt to break the fixes of W222, W243 and W291.

## How it showed
The votes of [W343](W343-a-weight-that-ranked-ties.md) were sent with their weights as they were. Two had their average precision published 0.019 and 0.021 too high, with their AUROC exact.
Nothing was refused, since the trees knew the sample by heart. A warning said to rely on the interval.

## Cause
Bins are fitted to the file's risks, which gave over half of the records exactly 0, and that bin was marked as tied. The integer model's sigmoid stops just short of 0,
so hospitals counted those records in a later bin, where average precision takes them to be ranked.

## Fix
A bin is also marked as tied if most of the records that the integer model puts there have one risk in both models, and the file would put them in another bin. No edge changes, and no rule of the ledger.

## Tests
`test_a_vote_with_a_very_steep_curve_is_scored_as_it_predicts`, in `python/tests/test_tables.py`, was seen to fail without the fix where unproved models are admitted too.
`binning.TestABinToWhichTheIntegerModelMovesAHeapIsTied` holds what must not be marked.

## Cost
Fitting a proved model's bins runs its integer model on those records too.

## What was tried and failed
Nothing. Fitting the edges to the integer model was not built, since they would then part the records that it ranks and the library ties.

## Attempts to break the fix
Its author's. All six such votes were then published within 0.0004 in AUROC and 0.0002 in average precision.

A hostile reading held trees, forests, boosting, calibrations, regressions, networks and votes against scikit-learn on seven real tables, before and after, with the bins for exact counts and for noise.
No model that had been within its limits left them. Calibrated trees that had been stopped were now scored rightly. But the marked bin kept a risk that was not the heap's ([W400](W400-a-moved-heap-had-another-risk.md)),
and one vote that the old error had stopped by chance was now published wrongly ([W401](W401-a-sixth-of-the-records-tied.md)). Both are fixed.

In pass 4, calibrated trees, whose heaps the integer model moves, were within their limits on four real tables, and through real nodes as the last of four targets.
