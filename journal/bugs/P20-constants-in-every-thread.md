# P20: a file of 1 kB could take 10 GiB on a hospital with 64 cores

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of P1.

## How it showed
A graph that computes 160 MiB of constants was given a thread for every core. The figure is the constants' size times the threads, and was not run.

## Cause
With the optimiser off ([P1](P1-one-record-changes-others.md)), each thread computes the constants for itself. The bound on a run's threads counted only what depends on the records.

## Fix
It counts computed constants too. Admission is unchanged.

## Tests
`sandbox.TestThreadsThatComputeLargeConstantsKeepToTheMemoryOfARun`, seen to fail without the fix.

## Cost
A model that transposes or casts large weights runs on fewer cores. Not measured.

## What was tried and failed
Nothing.

## Attempts to break the fix
A graph with large constants was run with a thread for each of 64 cores, and got six, which took 819 MiB. But eight such runs could go at once: see [P43](P43-bulky-runs-together.md).
