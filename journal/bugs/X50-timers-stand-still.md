# X50: one slow clock stops every timer while f members are away

**Status:** fixed in pass 2

**Found by:** a reading of the uses of the time.

## How it showed
Reading the uses of the agreed time for [X31](X31-a-day-behind.md) found it. With that bug mended alone, a score would wait for a silent hospital until the slow clock had caught up with the ledger.

## Cause
Votes carried the slow clock's time, so each block was a millisecond after the last, and timers count the ledger's time.

## Fix
A member carries the ledger's time forward by its monotonic clock, and never votes with less. That cannot pass the true time unless the ledger had. It is also capped by the time that all but the f slowest
clocks have reached, so a ledger that has run ahead still waits for them.

## Tests
`e2e.TestOneSlowClockStopsNoTimer` was seen to fail without these fixes, though already at its submission, by [X31](X31-a-day-behind.md). `clock.TestTheLedgersTimeRunsOnBehindASlowClockButNeverPastTheOthers` uses what the fix added.

## Cost
None. Until the clock is set or the absent are back, the ledger's time stays late by as long as the members were down.

## What was tried and failed
Nothing.

## Attempts to break the fix
A second reading looked for a way to push the time ahead, and found none. A block's time lies between two honest votes, and each of those is at most the time carried forward, or an own clock within 5 s of it.
