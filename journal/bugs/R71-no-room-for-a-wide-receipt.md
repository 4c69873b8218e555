# R71: with no temporary folder, a wait for a wide receipt never ended

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R45.

## How it showed
An attempt to break [R45](R45-the-widest-receipts-fill-a-client.md)'s fix set `TMPDIR` to a missing folder. The client fetched 8 MiB from each member again and again, for as long as its caller let it,
and then said to check that the members were running. A reading also found that on Windows every such scratch file stayed behind.

## Cause
A failure to make or to write the scratch file counted as the member's, and those are tried again. Windows removes no file that is open.

## Fix
Once the answers of f+1 members have met that failure, the call ends and says which variable to set. One is not enough, since a liar can make any receipt seem wide.
The file is removed again once it is closed.

## Tests
Its test was seen to fail without the fix. Receipts now travel in pieces and need no temporary file, as in `client.TestTheReceiptOfAWidePanelWithManySubgroupsComes`.

## Cost
None. On Windows, a client that is killed still leaves the files that it had open.

## What was tried and failed
Nothing.

## Attempts to break the fix
Its test was run again with a folder that exists, and a limit of 50 bytes on any file, as in a full one. The call ended with the same advice, and one liar alone did not end it.
