# X11: enrolling in only some challenges prints no error as JSON

**Status:** fixed in pass 1

## How it showed
The outside check's *time-and-number* gives one of a hospital's two test sets a bad cell. [api.md](../../docs/reference/api.md#the-command-line) says that a failure prints its
`error` and `reason`, which is part of D72. A script got neither.

## Cause
`hospital enrol` and `hospital check` print what succeeded, and then return the error. A command prints only one JSON value.

## Fix
With `--json`, both print the error and nothing else. No other command joins a result to an error.

## Tests
`e2e.TestEnrollingInOnlySomeChallengesPrintsTheErrorAsJSON` was seen to fail without the fix. It lost its mark, and now tries `hospital check` too.

## Cost
A script learns which challenges did succeed only once all do. The error names those that failed.

## What was tried and failed
Nothing.
