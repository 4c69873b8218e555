# L91: four more commands failed with no error in their JSON

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of X11.

## How it showed
In an attempt to break the fix for [X11](X11-partly-enrolled.md). With `--json`, a failed `doctor`, `audit` or `bench`, and a `train` whose job stopped early,
printed a result and ended with 1. [api.md](../../docs/reference/api.md#the-command-line) says that a failure prints its `error`.

## Cause
A command prints only one JSON value, and these had printed theirs.

## Fix
Each has the error beside its result, as a rejected receipt has.

## Tests
New lines in `profiles.txtar`, for `doctor`, and in the test of a stopped job in `e2e/training_test.go`, were seen to fail without the fix. So were
`cli.TestAFailedAuditHasItsErrorBesideItsResult` and `e2e.TestAFailedBenchmarkHasItsErrorBesideItsResult`.

## Cost
A failed `doctor --json` prints an object with its checks under `findings`, where it printed their list.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: none of the four results has an `error` or a `reason` of its own, or an encoder that would hide them, and nothing in the repository reads the list that a failed `doctor` printed.
