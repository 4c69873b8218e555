# R25: one hospital's short messages could each hold 8 MiB

**Status:** fixed in pass 1

**Found by:** a hostile reading.

## How it showed
A hostile reading found it. A hospital sends a request of 8 MiB, announces a short one on another stream, and stalls. The short one is charged
128 KiB, and gets the long one's buffer. By estimate its credit allows 768 MiB of those.

## Cause
Streams shared one pool of buffers, of any size.

## Fix
A buffer of over 256 KiB is not kept.

## Tests
`link.TestAShortMessageHoldsNoLongOnesBuffer`, which failed without the fix. The attack was not run against a member.

## Cost
Each longer message has a buffer made for it. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
Streams held. But the library that serves all other calls recycles buffers of up to 8 MiB in the same way, and a test showed a stranger's stalled request holding one: R32.
