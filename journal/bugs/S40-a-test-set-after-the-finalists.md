# S40: a hospital fetched the finalists, and then chose its test set

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of W71.

## How it showed
An attack on [W71](W71-a-finalist-before-the-test-set.md) found it. A hospital with a seat only in the final fetched a finalist after the close. It then enrolled a test set, made a cell with four
latecomers, and held over half of the records on which that model's pending score was counted. The threat model said that it could.

## Cause
Only a seat in the final was refused to a hospital that might have seen the models.

## Fix
Once there are finalists, a hospital with a seat in the final gets a new test seat only while the test panel has no cohort, or a submission on it is held.

## Tests
`ledger.NoHospitalChoosesItsTestSetOnceItHasTheFinalists`, seen to fail first. It did not run on real nodes.

## Cost
A hospital that joins a held final after the close has its test set refused, unless that is needed too, and its node says so. One that does rescue a held score may know the model, as in [W19](W19-records-after-the-close.md).

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: a test seat under an earlier key, a second revision, and the two seats in the other order are each refused elsewhere. A score that is held only for a moment also lets the test set in, which is within the cost above.
