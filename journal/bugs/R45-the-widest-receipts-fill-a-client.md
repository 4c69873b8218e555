# R45: a client reads several of the widest receipts at once

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of R31.

## How it showed
[R31](R31-liars-answers-fill-a-client.md) left it. A client asks one more member each time that its delay passes, even while an answer is arriving. Each may send a whole receipt,
which can take three times its size while it is read. Eight calls for a receipt of 80 MiB, to twelve members that were slow to send its end, took a process to 3,797 MiB.

## Cause
The bound was one wide receipt from each member, and there was none for all members together.

## Fix
A wide receipt goes to a scratch file. At most f+1 members send one at a time, so one of those is honest. One receipt at a time, for all of a client's calls, is read into memory and checked.
The same calls now take the process to under 700 MiB, of which 160 are the test's members. That receipt was false, so no whole check of the widest was measured.

## Tests
Its test was seen to fail without the fix. Receipts now travel in pieces, with no temporary file, and `client.TestAClientHoldsOneWideReceiptAtATime` has taken its place.

## Tests that changed
That test lost its mark, and runs in parallel with others, since it now waits for its whole minute. The helper `UncheckedReceipt` reads the scratch file.

## Cost
A receipt of over 8 MiB, its reports aside, needs a temporary folder with room for f+1 of them. An audit checks such receipts one by one.

## What was tried and failed
Nothing.

## Attempts to break the fix
A missing temporary folder made a call go on without end, and Windows kept the files: [R71](R71-no-room-for-a-wide-receipt.md). A reading found no deadlock among the tokens.
The formerly marked test keeps its bound and its workload.
