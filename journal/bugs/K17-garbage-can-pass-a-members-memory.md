# K17: the collector's limit can lie above a member's memory

**Status:** open. A member whose live data passes nine tenths of `memory_mib` can grow beyond that setting, so leave the machine some memory to spare.

**Found by:** a review of `3cb015e8`, by reading.

## How it showed
With a `memory_mib` of 1,024, the collector's limit passes that once the member needs 931 MiB. The test is of that rule, and measures no process. Whether it explains the one peak of 1,179 MiB in the test of R73 is not known.

## Cause
`limitFor` always leaves a tenth for garbage, and knows only the ceiling, which is 13/16 of the setting. No fix has been tried.

## Tests
Marked as expected to fail: `heap.TestGarbageTakesNoMemberPastItsMemory`.
