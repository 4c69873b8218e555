# S51: one training job could fill every member's disk

**Status:** fixed in pass 1

**Found by:** a hostile reading.

## How it showed
A hostile reading found it. A member with a disk of 32 MiB took a job whose reports need 60 MB. The largest job at 40 hospitals stores 5.6 GB on every member,
and each team may start five a day. Members whose disks are full must stop, and they all store the same.

## Cause
[R7](R7-disks-fill-together.md) asked only that the reserve was untouched when a job started. Its rounds then follow by rule, and nothing holds them back.

## Fix
A member takes a job only if its rounds, and those that running jobs have left, would fit twice beside the reserve. So jobs leave as much for submissions as they take.
A submission must leave room for the running jobs too.

## Tests
`e2e.TestMembersTakeNoJobThatWouldFillTheirDisks`, seen to fail without the fix.

Tests that changed: `startTrial` was split, so that a test can change a node before it starts.

## Cost
A job that would just fit is turned away, and its team is told why. At first only the member that a team asked made this check, so one with more room
than the others could still start a job for all ([S65](S65-one-member-starts-a-job.md)).

## What was tried and failed
Nothing.

## Attempts to break the fix
On real nodes, one member with more room started a job that the others could not hold, and they then refused a small submission. That is [S65](S65-one-member-starts-a-job.md), which is fixed.
`startTrial` does what it did before.
