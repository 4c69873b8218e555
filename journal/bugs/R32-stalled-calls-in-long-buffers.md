# R32: a stranger's stalled calls could each hold 8 MiB

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of R25.

## How it showed
An attempt to break R25's fix found it. A stranger sends a long request, begins another, and stalls. In a test the second, which had sent nothing and was charged
48 KiB, held a buffer of 4 MiB. By estimate the strangers' pool allowed over 1 GiB of those. An answer that nobody reads, and a liar's stalled answer, could hold one too.

## Cause
Connect keeps buffers of up to 8 MiB for later calls, and a call was charged only for its own bytes.

## Fix
- A request arrives in buffers of its own, and Connect sees it only once it is whole.
- Messages are never encoded into a kept buffer.
- An answer that is being read is charged for the buffer that it was given.

## Tests
`api.TestAStalledRequestHoldsNoLongOnesBuffer`, `link.TestNoMessageIsEncodedIntoARecycledBuffer` and `link.TestAStalledAnswerPaysForTheBufferThatItWasGiven`
failed without the fix. The attack was not run against a member's process.

## Cost
Each request is copied once more, and each answer has a buffer made for it. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: a gathered body is still charged as it arrives, timed, and cut off at its call's limit, and only `Upload` streams its request. Nothing was found.
