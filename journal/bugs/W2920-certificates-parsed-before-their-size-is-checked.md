# W2920: a stranger's certificates can take a busy member past its memory

**Status:** fixed in version 2

**Found by:** an attack test, on a busy machine.

## How it showed
`e2e.TestAStrangersCertificatesAndHeadersCannotExhaustAMembersMemory` took a member to 1,041 MiB.

## Cause
TLS parses a caller's certificate before the member can refuse it for its size. One of 9,000 names has 27 kB, and allocates megabytes.

## Fix
Between a caller's hello and the end of its certificate, the listener reads at most 2 KiB. The same test now peaks at about 430 MiB.

## What was tried and failed
A smaller pool for visitors' connections still [left 893 MiB](../2027-01-08-one-bound-on-memory.md).
