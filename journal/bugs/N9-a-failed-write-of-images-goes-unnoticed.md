# N9: after a failed write of images, a ready hospital reports nothing

**Status:** fixed

**Found by:** an independent test of a hospital's node.

## How it showed
Thin storage was full for seconds while a node wrote its copy of 400 images. The node was ready, and every run failed until a restart.

## Cause
That copy was flushed and never synced, and nothing made a copy again.

## Fix
It is synced, so the reading fails and is tried again. A copy that cannot be read later is made again too: see [F40](F40-a-damaged-copy-publishes-a-wrong-score.md).

## Cost
A start waits for that sync.

## Tests
`recordset.TestDamageToAnyFileOfASetIsFoundOnTheNodeAndOnAWorker` covers the second part. The sync was checked on a loop device, which needs root and is not among the tests.
