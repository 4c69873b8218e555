# W530: Python's `sample()` made one number of two categories

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
A challenge had the categories 250.1, 250.10 and 428.0. Its sample had 925, 1,475 and 600 of them, and `sample()` gave 2,400 of 250.1, with no warning.
On those records, `check` gave an exact AUROC of 0.701 for a true 0.897. The published AUROC stayed right.

## Cause
pandas guessed each column's type, and we matched names to numbers even where two names had the same one.

## Fix
Categories and classes stay text if two of them would become one number. A team may still merge them with its own `read_csv`, so a sample or an encoder
that has such a number is refused, with the advice to read the column as text. Names that stay apart are read as numbers, as before, so 038.9 is then 38.9.

## Tests
`test_names_that_are_one_number_stay_apart` in `python/tests/test_tables.py`, seen to fail without the fix. The first case was run again: the counts were the file's, and `check` gave 0.897.

## Cost
A model that was fitted on the merged numbers must be fitted again.

## What was tried and failed
Keeping the text was not enough. A model that was fitted on the merged numbers then got only a warning about spelling.

## Attempts to break the fix
An independent attempt on real nodes used classes and categories such as 1.1 and 1.10, 1 and 01, 1E1 and 10, and codes of 18 digits. `sample()` kept them apart, and four kinds of model were published within 0.0002 of their true AUROC.
Models and samples with merged numbers were refused. So is such a sample for a model that does not use that column.
