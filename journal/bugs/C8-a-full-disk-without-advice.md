# C8: a node could stop on a full disk without saying what to do

**Status:** fixed in pass 1

**Found by:** a run of `make test`.

## How it showed

`e2e.TestAFullDiskStopsANodeUntilThereIsRoom` failed once, on busy cores. The hospital stopped as it should, but with only the system's words.

## Cause

The advice was given at each write that could stop a node. The fixes of [P7](P7-budget-spent-again.md) and [P42](P42-spent-records-after-a-fork.md) added writes without it, and one of those came first.

## Fix

Every program adds the advice in one place, to any error that a full disk or a spent quota caused.

## Tests

`cli.TestWhicheverWriteMeetsAFullDiskSaysWhatToDo` was seen to fail without the fix. The test that showed the bug is unchanged.

## Cost

None.

## What was tried and failed

Nothing.

## Attempts to break the fix

Its test was run again, and passed. By reading, the advice is added before both a node's last line of log and a command's JSON. No real disk was filled.
