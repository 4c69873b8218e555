# C4: a signal that came as a node started was lost

**Status:** fixed in pass 1

## How it showed

14 of 150 members ran on after a SIGTERM in their first 15 ms, and the lab could wait for ever for a node to pause.

## Cause

`tallyboard` caught SIGTERM, and then replaced itself by its sibling, which never heard of it. Linux also drops a SIGSTOP that comes during that replacement.

## Fix

A program catches no signal if the command is a sibling's, and replaces itself from the thread that signals go to. The lab repeats SIGSTOP until the node has stopped.

## Tests

`TestANodeEndsOnASIGTERMJustAfterItStarts`, which is new, and `TestANodeCanBePausedJustAfterItStarts`. Both failed without the fix.

## Cost

None.

## What was tried and failed

Nothing.
