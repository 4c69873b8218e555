# V1413: a peer's unknown fields and pings went round its rate

**Status:** fixed

**Found by:** an independent review of what the code assumes of its libraries.

## How it showed
A message of 4,010 bytes counted as 4, and a ping as nothing.

## Fix
Messages count as they came. A link with over 1 MiB of anything else is closed.

## Tests
`consensus.TestALinkKeepsToItsRateWithoutTheTimeOfDay` and `consensus.TestALinkIsClosedOnlyIfItsBytesAreNoMessages`.
