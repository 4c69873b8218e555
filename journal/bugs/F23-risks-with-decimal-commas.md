# F23: --risks read a decimal comma as two numbers

**Status:** fixed

**Found by:** an independent test of the clients.

## How it showed
Bins were fitted to numbers such as 0 and 317906, and a C-index fell from 0.655 to 0.627.

## Cause
The numbers were counted for the whole file, and not by line.

## Fix
Each line must have one number for each output. NaN is refused, and a byte order mark is dropped.

## Cost
None.

## Tests
`teamcmd.TestEachLineOfRisksHasOneNumberForEachOutput` was seen to fail without the fix.
