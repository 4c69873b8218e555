# X11: enrolling in only some challenges prints no error as JSON

**Status:** open. If `hospital enrol --json` fails for one challenge and succeeds for another, it exits with 1 but prints only the successes, and the error goes to stderr.

## How it showed
The outside check's *time-and-number* gives one of a hospital's two test sets a bad cell. [api.md](../../docs/reference/api.md#the-command-line) says that a failure prints its
`error` and `reason`, which is part of D72. A script got neither.

## Cause
`hospital enrol` and `hospital check` print what succeeded, and then return the error. A command prints only one JSON value.

## Fix
None yet.

## Tests
`e2e.TestEnrollingInOnlySomeChallengesPrintsTheErrorAsJSON` is expected to fail. It was seen to.

## Cost
None.

## What was tried and failed
No fix was tried. With `--json`, those two commands could return the error and print nothing else.
