# X11: enrolling in only some challenges prints no error as JSON

**Status:** fixed in pass 1

**Found by:** the outside check.

## How it showed
The outside check's *time-and-number* gives one of a hospital's two test sets a bad cell. [api.md](../../docs/reference/api.md#the-command-line) says that a failure prints its
`error` and `reason`, which is part of D72. A script got neither.

## Cause
`hospital enrol` and `hospital check` print what succeeded, and then return the error. A command prints only one JSON value.

## Fix
With `--json`, both print the error and nothing else.

## Tests
`e2e.TestEnrollingInOnlySomeChallengesPrintsTheErrorAsJSON` was seen to fail without the fix. It lost its mark, and now tries `hospital check` too.

## Cost
A script learns which challenges did succeed only once all do. The error names those that failed.

## What was tried and failed
Nothing.

## Attempts to break the fix
Every place where a command prints its result was read. Four more commands printed one and then failed with no `error`: see [L91](L91-a-result-hides-the-error.md).
