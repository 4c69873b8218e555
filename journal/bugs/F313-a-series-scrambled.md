# F313: the converter scrambled a series

**Status:** fixed

**Found by:** an independent test of models and records.

## How it showed
An AUROC of 0.618 was published for 0.940 where half of the patients' DataFrames had their columns in another order, and 0.515 where a step was `[None, None]`.

## Cause
Columns were saved by place, and a row of gaps was dropped.

## Fix
A column that has two places among an input's tables is refused, since nothing says which is the challenge's. A row of gaps gives NaN.

## Cost
**Upgrade:** convert again any series that were given as DataFrames or lists of rows.

## Tests
`test_a_series_keeps_its_steps_and_its_columns`. It has not been run without the fix.
