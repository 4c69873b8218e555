# S280: a hospital on a very narrow line is called unreachable while its report arrives

**Status:** fixed in version 2

**Found by:** a new test of the deadline for a report, on real nodes.

## How it showed
A healthy hospital had an uplink of 30 kbit/s to four members. The score was sealed without it after 4.2 s.

## Cause
A member heard only what TLS had decrypted, and TLS hands on nothing of a record until all 16 kB have come. Pings wait behind that record.
By arithmetic, twelve streams that share under about 0.45 Mbit/s each look silent for the 3.5 s that make a hospital unreachable.

## Fix
A member notes when bytes come off the socket, beneath TLS.

## Tests
`e2e.TestAReportThatCrawlsUpANarrowLineMissesNoDeadline` failed before. On the same line, the score now waits 24 s and covers every hospital.

## Cost
One reading of the clock for each read of a socket.

## What was tried and failed
Nothing else was tried.

## Attempts to break the fix
None yet.
