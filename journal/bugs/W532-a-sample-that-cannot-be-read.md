# W532: a sample that Python could not read raised another library's error

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
`submit` of a fitted model with a mistyped `sample=` raised `FileNotFoundError`. Every error should be a `TallyboardError`.

## Cause
Nothing caught the errors of pandas and NumPy as they read the file.

## Fix
Any such error becomes a `SetupError`, which names the file and says what to give.

## Tests
`test_a_sample_that_cannot_be_read_is_a_setup_error` in `python/tests/test_client.py`, seen to fail without the fix for a missing file and two empty ones. The first case was run again, and raised `SetupError`.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt on real nodes gave twelve odd samples, such as a folder, UTF-16 and a broken archive, with a fitted model and with a file. Every error was a `TallyboardError`.
With a fitted model, a file whose name ends in `.CSV`, in capitals, is taken for Parquet, and refused.

The ending may now be in capitals, as it may for the command line (`test_a_samples_ending_may_be_in_capitals`).

An independent attempt on that read the change and ran its test, and found no fault.
