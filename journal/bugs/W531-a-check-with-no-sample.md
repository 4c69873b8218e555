# W531: Python's `check` crashed on a challenge with no sample

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
It raised `AttributeError`, for a file and for a fitted model. Every error should be a `TallyboardError`, and this case is no error.

## Cause
`model check` passes with a warning and `"trial": null`, and Python took the trial for an object.

## Fix
With no trial, the result has no figures and no bins.

## Tests
`test_a_model_is_checked_where_there_is_no_sample` in `python/tests/test_client.py`, seen to fail without the fix. The first case was run again, and both checks passed with the warning.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes checked a fitted model and a file with no sample, and both passed with the warning. `submit` and `sample()` raised errors of the package's own.
