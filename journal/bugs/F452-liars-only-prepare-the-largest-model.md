# F452: liars that only seem to prepare hold up the largest models

**Status:** open. Three lying members can keep a model of near 1 GiB from a hospital for most of a minute. Give a challenge with such models a `stall` of several minutes.

**Found by:** the work on what was left of [M3](M3-junk-in-bursts-drops-hospitals.md).

## How it shows
In simulated time, three members that are asked first and send nothing cost a pull of 1 GiB over 50 s. The usual stall time is a minute.

## Cause
A member reads a model through before it sends any, so it is not judged for a second per 64 MiB.

## What was weighed
Not built: less patience would leave honest members with slow disks. The cure is for a member to check chunks as it sends them, which changes how it repairs damage.

## Tests
`link.TestLiarsThatOnlyPrepareCannotUseUpAHospitalsTimeForTheLargestModel` is marked.
