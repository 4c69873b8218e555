# S195: a running node enrolled a file that was still being written, and an open challenge froze that part

**Status:** fixed in pass 4

**Found by:** an independent test of the hospital's node, on real nodes.

## How it showed
An operator wrote a corrected export to the listed path, over 20 s. The node enrolled the first 1,308 to 5,788 of 20,000 records, and then refused the whole file as another set. With five hospitals, every score stayed pending.

## Cause
The node read the growing file five times a second, and enrolled it as soon as it ended with a whole line.

## Fix
A running node enrols a set only once its files are 3 s old, and have not changed since it read them. It waits for no older file. `hospital enrol` never waits, and only refuses a file that has changed since it was read.
The guide says to write under another name, and to rename.

## Tests
`hospital.TestAFileThatGrowsIsNotEnrolled`, seen to fail without the fix, and `TestOnlyAFileThatWasLatelyChangedIsWaitedFor`. The first case was run again on real nodes: all 20,000 were enrolled, and the score was published.

## Cost
A new or corrected file is enrolled up to 3 s later, so a correction must come that much sooner before the opening. The lab dates the records that it lays out a minute back, so its consortiums start as soon as they did.

## What was tried and failed
Nothing.

## Attempts to break the fix
By its author. A writer that pauses for longer, or dies, is still taken to have finished: see [S198](S198-a-writer-that-pauses.md). So is any writer, if a file server's clock is over 3 s behind the node's.

An independent attempt on real nodes saw all 20,000 records of the first case enrolled. It found that after its wait the node looks again at neither the settings nor the teams that have joined:
see [P261](P261-a-withdrawal-during-an-outage.md) and [P265](P265-a-latecomer-and-a-team-that-has-joined.md).
It now does: see [P273](P273-an-enrolment-on-old-settings.md) and [S221](S221-a-team-joins-while-a-latecomer-waits.md).

An independent reading found that the lab's backdating changes only the files' times, before a node starts, and no test's limits or checks. The rewritten `TestAFileThatGrowsIsNotEnrolled` is as strict, and was seen to fail without the wait, or without the look that ends it.
Neither its old nor its new form reaches the second look, just before the enrolment is sent.
