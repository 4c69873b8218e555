# K17: the collector's limit can lie above a member's memory

**Status:** fixed. Live data that passes the bound is [R101](R101-a-long-queue-outside-the-budget.md).

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
With a `memory_mib` of 1,024, the collector's limit passes that once the member needs 931 MiB. The test is of that rule, and measures no process. Whether it explains the one peak of 1,179 MiB in the test of R73 is not known.

## Cause
`limitFor` always left a tenth for garbage, and knew only the ceiling, which is 13/16 of the setting.

## Fix
A member tells the collector its setting too. The room for garbage shrinks, down to a thirty-second of what is live, to keep the heap under 31/32 of that.

## Cost
A member that needs 902 to 992 MiB of 1,024 collects up to three times as often. That was not timed.

## Tests
`heap.TestGarbageTakesNoMemberPastItsMemory` was seen to fail without the fix. No member was measured.
