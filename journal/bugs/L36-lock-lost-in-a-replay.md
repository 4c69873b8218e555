# L36: a restart could forget a lock that rested on a liar's second vote

**Status:** fixed in pass 1

**Found by:** a reading of the code.

## How it showed

Reading found it. A member locked on a quorum of prevotes, of which one was a liar's second. After a restart it was locked on nothing, and so could
have helped to decide another block.

## Cause

CometBFT counts a second vote only after a peer has claimed a quorum for its block, and does not log such claims.

## Fix

The log holds only votes that were counted, and a replay counts them all.

## Tests

`TestARestartKeepsALockThatRestsOnADoubleVote` failed without the fix.

## Cost

None.

## What was tried and failed

Nothing.

## Attempts to break the fix

A hostile reading looked for a vote that a replay counts and the live run did not, or the reverse. It found none from a peer. Nothing was run for this.
