# W171: whole numbers that were all rounded down took an error past its limit

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W105.

## How it showed
On ages in whole years or months, MAE and RMSE were given up to 3.4% too high. A made-up model of blood pressure that was a little high lost 3.5% on 50,000 records.

## Cause
A truth half way between two rows always goes to the lower. That shifts every miss one way, and the estimate of [W105](W105-errors-of-very-good-models.md) took no account of it.

## Fix
The estimate counts how far each row's truths lie from its value, in the direction of each miss.

## Tests
`metrics.TestTruthsThatAreAllRoundedDownTakeNoErrorPastItsLimit` was seen to fail without the fix.

## Cost
Of 613 errors that 600 models on real columns had, 23 more are left out, all at an R² over 0.85.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only, which found nothing.
