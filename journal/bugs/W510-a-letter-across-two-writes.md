# W510: a leaderboard's CSV spoilt letters outside ASCII

**Status:** fixed in pass 4

**Found by:** an independent test of the clients and the readers of files, on real nodes.

## How it showed
In 5 of 36 boards, `leaderboard --csv`, and so Python, gave a Japanese title with three marks of a bad byte in it. No figure was touched.

## Cause
The CSV is written in blocks of 4,096 bytes, and the filter that keeps hostile text from a terminal decoded each block by itself.

## Fix
The filter keeps the first bytes of a letter until the rest come.

## Tests
`cli.TestALetterMaySpanTwoWrites`, seen to fail without the fix. The first case was run again: none of 36 boards was spoilt.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent attempt read the filter, and ran the first case again on real nodes. None of 36 boards was spoilt.
