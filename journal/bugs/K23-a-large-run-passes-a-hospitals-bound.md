# K23: a large run takes a hospital past `memory_mib`

**Status:** open

**Found by:** a review of the tests that version 2 eased.

## How it shows
With a bound of 1,024 MiB, the heaviest models of every kind at once took a hospital to 1,244. The test's limit had been raised to 1,856 (Y19).

## Cause
A large run, and one that has overrun, are not counted among the heavy models. Nor are a spare prover's tables.

## What was tried
With those runs in the heavy models' queue, the hospital reached 1,016 MiB and the test passed. Each figure is one run on a busy machine.
That was not kept. By reading, such a run can hold the queue for hours, and the hospital would meanwhile be absent from other challenges' heavy models. To end it instead had leaked timing three times (R80, R93, P171).

The lease that now stands still for [F272](F272-a-large-run-drops-a-hospital-elsewhere.md) does not save that queue, by reading: it covers neither a proved model that waits, nor a run that has overrun.

Two more were weighed, and not built.

- **Set part of the bound aside for those runs.** The two take 1,664 MiB, beside 640 for heavy models and 384 for the rest, so no bound under 2,688 could serve an unproved model. From about 5,500 the three eighths that heavy models leave have that room already.
- **Queue only a large run whose public time bound is short.** A team chooses that bound, so it would mend the test and not the bug.

## Tests
`e2e.TestTheHeaviestModelsOfEveryKindAtOnceLeaveAHospitalWithinItsMemory` has its limit of 1,024 MiB back, and is marked as expected to fail. Despite the mark, it still fails from 1,856.
