# R21: a flood of connections closed those of honest hospitals

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of R3.

## How it showed
A hostile reading of R3's fix found it. With three connections from each of 988 hospitals, a team that also came as a stranger had 1,259 of them closed.

## Cause
All classes shared 5,120 connections, and the class that held most gave way. Among three classes that leaves hospitals 1,706.

## Fix
Members and hospitals have a pool of 4,096 to themselves, and each may have 128. Strangers and teams share 2,048.

## Tests
`link.TestNoFloodOfConnectionsTakesOneFromAThousandHospitals`, which failed without the fix.

## Cost
A connection is a stranger's until its first request. If over 2,048 are in their handshakes at once, some are closed and must dial again.
No consortium of 988 hospitals was run with this.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. Hospitals in league can fill the pool of 4,096, but then give way before one that holds three. A flood can close a connection that is still
in its handshake only if that is over a second old, or comes from the flood's own network. Nothing was found.
