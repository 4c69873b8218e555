# F521: the benchmark's operators could never sign a plan that gave blocks up

**Status:** fixed

**Found by:** an independent reading of the fix of [F360](F360-nothing-lost-against-a-witness.md). No run was seen to stall for it.

## How it showed
They always said that nothing was lost, which members refuse if any knows of a later block. The ledger would then stay stopped to the end of the run.

## Cause
They signed without reading the plan.

## Fix
They read it first, as the guide says, and leave the flag out if it shows a later block. The checker is unchanged.

## Cost
Hospitals then retire each challenge with a pending score, so such a run still ends with scores pending. Its log gives both heights.

## Tests
`e2e.TestTheBenchmarksOperatorsSignAPlanThatGivesBlocksUp`. On the same folders, `TestWitnessesRefuseAFalseWordThatNothingWasLost` shows that their old request is refused.
