# R43: the largest models take a hospital past 1 GiB

**Status:** open. Where a challenge allows the largest forests or circuits, one team's model can take a hospital past 1 GiB of memory, and several to about 2 GiB.

## How it showed
Under any attack a hospital is to stay under 1 GiB. Three forests of 101 MiB took one to 2.1 GiB, and a circuit near the limit of what can be proved to 1.4 GiB
([the runs](../../docs/performance.md)). [The guide](../../docs/guides/hospital.md) asks for that much memory.

## Cause
A hospital holds a large file, admits it at several times its size, and then has a sandbox load it. It proves a circuit in one piece. The challenge's limits bound each, but not to 1 GiB.

## Fix
None yet.

## Tests
`e2e.TestTheLargestForestLeavesAHospitalWithinItsMemory` is expected to fail. It was seen to, with one forest, and stops once the hospital and its sandboxes pass 1 GiB.

## Cost
None.

## What was tried and failed
No fix was tried. Lower limits would refuse honest models, and proving in parts is a change of design.
