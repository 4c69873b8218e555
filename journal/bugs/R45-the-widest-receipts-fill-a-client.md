# R45: a client reads several of the widest receipts at once

**Status:** open. On a panel of hundreds of hospitals whose receipts have about 100 MiB, a client that hears from slow or lying members reads several at once, and can pass 1 GiB of memory.

## How it showed
[R31](R31-liars-answers-fill-a-client.md) left it. A client asks one more member each time that its delay passes, even while an answer is arriving. Each may send a whole receipt,
which can take three times its size while it is read.

## Cause
The bound is one wide receipt from each member, and there is none for all members together.

## Fix
None yet.

## Tests
`client.TestTheWidestReceiptsThatAClientReadsAtOnceFitInAGibibyte` is expected to fail. It was seen to. A small receipt stands for the widest, so it counts downloads, and measures no memory.

## Cost
None.

## What was tried and failed
No fix was tried. With fewer than f+1 downloads at once, liars that stall could keep the receipt away, so they would have to go to scratch files.
