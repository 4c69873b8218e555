# C7: the Python tests crawled on busy cores

**Status:** fixed in pass 1

**Found by:** a run of `make test`.

## How it showed

Beside other work that kept every core busy, `make test` spent twelve minutes in the Python tests and had not finished them, with ten cores spinning. A slower machine could have passed CI's limit.

## Cause

LightGBM takes one thread for each core unless it is given `n_jobs`, whatever `OMP_NUM_THREADS` says. Its threads spin while they wait for each other. One function of the tests gave none.

## Fix

That function asks for one thread, as the others do.

## Tests

The fixture `one_thread` fails any fit of LightGBM in the Python tests that does not ask for one thread. It was seen to fail with the fix taken out. The tests that use it fit the same models to the same records.

## Cost

None.

## What was tried and failed

Nothing.

## Attempts to break the fix

By reading only: every fit of LightGBM and CatBoost in the tests, the examples and the scripts that make test data asks for one thread. Some of XGBoost do not,
and rely on `OMP_NUM_THREADS=1`, which the Makefile sets. The change alters no assertion.

All the Python tests then passed with that fixture. One fit of CatBoost does ask for four threads, in `entries.py`, but only `make provable` runs it.
