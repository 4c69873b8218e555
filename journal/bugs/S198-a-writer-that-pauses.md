# S198: a running node can enrol the first part of a file whose writer pauses

**Status:** open. If a records file is written in place while the node runs, and its writer pauses for over 3 s or dies, its first part can be enrolled, and an open challenge freezes that.

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
It is what remains of [S195](S195-a-file-that-is-still-being-written.md). If an export to the listed path stops for over 3 s at a point where the file can be read, the node enrols what is there. An open challenge freezes that.
The hospital then does not report until the file is cut back to those records.

## Cause
Nothing in a CSV file says that it is whole.

## Fix
None. The node would have to enrol only on its operator's word, which changes how a hospital joins. The guide says to write under another name, and to rename, which avoids it.

## Tests
`hospital.TestAFileWhoseWriterPausesIsNotEnrolled`, marked as expected to fail.

## Cost
None.

## What was tried and failed
Nothing was built. Any wait is too short for some writer, and none helps if the writer has died.

## Attempts to break the fix
There is no fix to break.
