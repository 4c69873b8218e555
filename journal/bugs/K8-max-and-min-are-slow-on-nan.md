# K8: the time of Max and Min shows what records hold

**Status:** fixed

**Found by:** a review of the known limits.

## How it showed
Sixty nodes ran on 1,024 values, on a busy machine. These are microseconds for a record, the best of seven runs.

| operator | rows | cost | no NaN | half NaN | all NaN |
| --- | --- | --- | --- | --- | --- |
| Add | of 2 | 329 | 450 | 368 | 428 |
| Max | of 2 | 329 | 337 | 859 | 341 |
| Min | of 2 | 329 | 347 | 990 | 347 |
| Max | of 1,024 | 22 | 26 | 25 | 26 |

So on short rows a record could take three times its cost, where a slot allows 1.5, and nothing padded it. Long rows, doubles in long rows and a scalar operand showed nothing.

## Cause
The timings suggest that the elements which a row's whole vectors leave over take a branch on NaN.

## Fix
A model has a surcharge of 12 ns for each such element, up to 32 in a row. Its slot and its padding include that. Its cost is unchanged, so all versions admit the same models, and the fix needs no switch.
Shapes that are slow whatever their values, such as one Resize at four times its cost, were not timed again.

## Cost
In an unproved model, each Max or Min is given 3 times as long on rows of 2, and 20 times on rows of 32. A child that is taken over can claim a surcharge of 64 times the cost, and so a longer slot.

## Tests
`sandbox.TestMaxAndMinArePaddedToTheirTimeOnNaN`.
