# W400: a heap that the integer model moved was given the risk of an empty bin

**Status:** fixed in pass 3

**Found by:** an independent attempt to break the fixes of W340 to W344.

## How it showed
An attack on [W344](W344-a-heap-in-the-next-bin.md). Two soft votes of a small forest and a steep regression on flchain were stopped for their Brier score. Sent with `force=True`,
one had 0.1908 published for the library's 0.1919. Their trees had the extra weight of [W291](W291-a-soft-vote-of-two.md)'s fix, but any file's heap can be moved.

## Cause
A heap often has a very narrow bin between two wide and empty ones, whose risks are their middles. W344's fix marked the bin to which the heap moved, and left its risk as it was.

## Fix
The integer model's risk for the heap stands for that bin.

## Tests
`binning.TestABinToWhichTheIntegerModelMovesAHeapIsTied` now checks the risks too, and was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its author's. A calibrated tree's Brier score on flchain went from 0.0002 off to under 0.0001, and no model of the search in W344 left its limit. The two votes were run again only without the extra weight.

A hostile reading drew 1,500 challenges of one to three targets: two or three classes, thresholds, numbers and times, with and without noise. It moved heaps at 0, 1 and the threshold up, down, out of range and to NaN,
on 0 to 200 records, and with waived bins too. `MarkMovedTies` never panicked. It changed a risk in 224, and the ledger's check took the bins of all. The changed test asks for all that it did, and more.

In pass 4, calibrated trees, whose heaps the integer model moves, were within their limits on four real tables, and through real nodes as the last of four targets.
