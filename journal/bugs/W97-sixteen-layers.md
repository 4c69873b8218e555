# W97: an honest network of 16 layers can be refused a proof

**Status:** open. An honest network of 16 layers with batch normalisation is now and then refused a proof, and must be made shallower.

## How it showed
In `make provable`, one of four such networks, on three classes, had a drift of 0.068 on fitted scales and of 0.11 against the rest, where 0.0625 is allowed. The code from before this pass gives
the same figures for the same file.

## Cause
The estimate of what the file's own rounding can do in 32 bits is itself over the limit, at 0.065 to 0.092.

## Fix
None. The refusal now says that fewer layers may help.

## Tests
`quantize.TheDeepestOfTheUsualEntriesIsProvable`, which is marked as expected to fail, and runs only in `make provable`.
`quantize.TestAWideNetworkOfSixteenNormalisedLayersIsProved` is marked too, and needs no PyTorch. Its untrained network, of 128 units and ten classes, gets the same refusal, with a drift of 0.098.
Five of 30 such networks were refused on the default scales, and none of 120 with 64 units and three classes.

**Tests that changed.** That one entry has moved there from `UsualEntriesAreProvable`, with the same checks. The file of entries is named by a variable and not a flag, so that a marked test finds it.
A second reading found the checks and limits unchanged. It ran both tests on a file with a spoilt entry of that name in each of two tables: only the one table's went to the marked test, and the other still failed.
While the mark stands, it also hides any other failure of that one entry.

## Cost
None.

## What was tried and failed
Taking 0.4, 0.3 or 0.25 of the units to be open in the second try gave 0.066, 0.69 and 15. A higher limit would let more two-faced files through.
