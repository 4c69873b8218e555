# C4: a signal that came as a node started was lost

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed

14 of 150 members ran on after a SIGTERM in their first 15 ms, and the lab could wait for ever for a node to pause.

## Cause

`tallyboard` caught SIGTERM, and then replaced itself by its sibling, which never heard of it. Linux also drops a SIGSTOP that comes during that replacement.

## Fix

A program catches no signal if the command is a sibling's, and replaces itself from the thread that signals go to. The lab repeats SIGSTOP until the node has stopped.

That left a narrower race. On busy cores Linux gives the signal to another thread, which the replacement could end before Go's handler had ended the process.
So `become` first leaves SIGTERM and Ctrl-C to Linux itself, and waits until each other thread has been seen asleep.

## Tests

`TestANodeEndsOnASIGTERMJustAfterItStarts`, which is new, and `TestANodeCanBePausedJustAfterItStarts`. Both failed without the fix.
The first, unchanged, also showed the narrower race, once, on a machine with six times as much work as cores. It seldom can: with twelve starts at a time on four busy cores,
7 of 55,025 signals were lost before the second fix, and none of 59,222 after it.

## Cost

None.

## What was tried and failed

Nothing.

## Attempts to break the fix

Under another namespace's /proc, the second fix waited ten seconds for its own thread: [L81](L81-waiting-for-its-own-thread.md). A reading found no way left for SIGTERM or Ctrl-C to be lost.
