# S198: a running node can enrol the first part of a file whose writer pauses

**Status:** fixed in version 2

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
It is what remains of [S195](S195-a-file-that-is-still-being-written.md). If an export to the listed path stops for over 3 s at a point where the file can be read, the node enrols what is there. An open challenge freezes that.
The hospital then does not report until the file is cut back to those records.

## Cause
Nothing in a CSV file says that it is whole.

## Fix
A node enrols nothing. Only `hospital enrol` does, and it refuses a file that changes while it runs. See [enrolment by command](../2027-01-08-enrolment-by-command.md).

## Tests
`e2e.TestOnlyTheCommandEnrolsAndItsListOfTeamsHoldsWhenItReturns`.

## Cost
None.

## What was tried and failed
Nothing was built. Any wait is too short for some writer, and none helps if the writer has died.

## Attempts to break the fix
An operator who runs the command on an unfinished file still enrols that. It prints the number of records.
