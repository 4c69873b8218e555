# W660: a member that was slow to store a snapshot cut off honest sources

**Status:** fixed.

**Found by:** `make bench-age` at 500,000 scores, on four cores of a machine with a load of 400.

## How it showed
A member with a lost disk began its snapshot eight times in six minutes, and threw each away.

## Cause
A source's time ran on while the member checked and stored each part. So a member that stores less than 10 MiB a second blamed every source, until the allowance had doubled often enough.

## Fix
Only the wait for a part counts.

## Tests
`recovery.TestAMemberWithASlowDiskCutsNoSourceOff`.

## What stays
On a line of less than 10 MiB a second, a large snapshot is still begun again f+1 times: see [K18](K18-a-slow-return-from-a-lost-disk.md).
