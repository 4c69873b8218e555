# P43: eight small files could take 6 GiB on a hospital with many cores

**Status:** fixed in pass 1

**Found by:** an attempt to break the fix of P20.

## How it showed
In an attempt to break the fix for [P20](P20-constants-in-every-thread.md). A model that computes large constants took 819 MiB with six threads, and 217 MiB with one. Eight such runs may go at once.
The figure for eight is their sum, and was not run.

## Cause
The bound was for each run.

## Fix
A run whose threads each need over 64 MiB, by admission's reckoning, is a long one. Those go one at a time.

## Tests
`hospital.TestRunsThatComputeLargeConstantsGoOneAtATime`, seen to fail without the fix.

## Cost
Such a model waits for other long runs, and yields to short ones.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only. Such a run changes its tier once, and stops giving way before the hospital would look stalled.
