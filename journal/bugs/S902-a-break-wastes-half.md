# S902: each break of a narrow line wasted half of what had crossed

**Status:** fixed

**Found by:** the outside check's `breaking-line`.

## How it showed
A receipt took 1.5 to 2.06 times its size, where promise 350 says 1.3.

## Cause
The member sent as far ahead as TCP let it, and all of that was lost with the connection.

## Fix
The client [asks in parts](../2027-01-08-bulk-transfers.md#a-breaking-line).

## Tests
`link.TestLittleIsLostWithEachBreakAfterTheFirst`.
