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

Not tried: to set part of the bound aside for those runs, and refuse a challenge whose largest model does not fit there. The least bound could then serve no unproved model.

## Tests
`e2e.TestTheHeaviestModelsOfEveryKindAtOnceLeaveAHospitalWithinItsMemory` has its limit of 1,024 MiB back, and is marked as expected to fail. Despite the mark, it still fails from 1,856.
