# R27: a connection to the web pages failed after 32 KiB of requests

**Status:** fixed in pass 1

**Found by:** a hostile reading.

## How it showed
A hostile reading found it. On one connection, as a browser or a proxy keeps, the eighth request of 4 KiB got "400 Bad Request".

## Cause
The pages' server never told its listener that a handshake was over, so the bound on a handshake held for the connection's whole life.

## Fix
It does now.

## Tests
`web.TestAConnectionToThePagesOutlastsManyRequests`, which failed without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. The count of unused bytes starts again with each request, and the pages read no bodies. Nothing was found.
