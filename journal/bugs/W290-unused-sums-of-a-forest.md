# W290: a forest's unused sums hid the rounding of the one that was read

**Status:** fixed in pass 2

**Found by:** a hostile reading of the fix of W242.

## How it showed
A hostile reading of the fix of [W242](W242-a-huge-score-hides-drift.md) built a forest of 100 sums, and read one. That sum climbs to 512 and comes back, and in a float32 it loses 2,048 small leaves on the way.
The file was proved, and ONNX Runtime gave another class than the integer model to 854 of 2,000 records, none of them a tie. The score was right for the integer model, but promise 130 was broken.

## Cause
Each of a forest's sums was charged the mean of their rounding errors. That is right only if all count alike, so the drift was no worst case for a file that reads few of them, nor was each class's own bound.

## Fix
Each sum is charged its own.

## Tests
`quantize.TestUnusedSumsOfAForestCannotHideTheRoundingOfAnother`, seen to fail without the fix.

## Cost
None was seen. In 2,937 conversions of honest models, no verdict and no integer model changed.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its author's are those conversions and the entries of `make provable`. A second reading found nothing: a forest's sums are consecutive units, so each finds its own charge,
and a forest that is too wide ends as any other refused one does.

In pass 3, 1,500 random files each read one sum from each of up to three forests, of 3 to 100 sums, with large leaves that cancel and up to 400 small ones, in any order. 1,239 were proved.
On 64 records each, ONNX Runtime was never further from the integer model than 0.61 of the drift. The charge follows the trees' order, and admission refuses a file that does not list them in the order of their ids.
