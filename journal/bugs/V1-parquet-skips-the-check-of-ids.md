# V1: a Parquet file skips the check of its ids

**Status:** fixed

**Found by:** a review of assumptions about libraries.

## How it showed
A table with `id` and `patient_id` was refused as CSV and enrolled as Parquet. A withdrawal then matched the visits' numbers.

## Cause
The child that reads Parquet copied a set into its reply field by field, and a later field was forgotten.

## Fix
The reply has the field. Package `crossingtest` fills every field of a struct by reflection, sends it, and names each that does not arrive and is not listed as left out.
It guards the Parquet reader's request and reply, the sandbox's request, a model's summary, a report's form, a set's copy and a model's results. It found no other loss.
Sets that were enrolled through this bug are covered by [N2](N2-withdrawal-of-the-wrong-patient.md).

## Tests
`enrolment.TestVisitsBesidePatientsAreRefusedInEveryFormat`, and `TestNoFieldIsLostBetweenProcesses` in `records`, `sandbox`, `model`, `workerwire` and `recordset`.
