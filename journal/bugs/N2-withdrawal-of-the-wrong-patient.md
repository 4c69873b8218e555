# N2: `hospital withdraw` takes out the wrong patient

**Status:** fixed

**Found by:** an independent test of a hospital's node.

## How it showed
A set was enrolled under `id`, which numbered its rows, and `id_column` was then set to the patients' column. Withdrawing patient 160 left out row 160, who was patient 10.

## Cause
If today's reading missed the commitment, the file was read as version 1 did, under `id`. Withdrawals were then looked up there.

## Fix
A set now knows when another column may hold the patients' ids: the one that the settings name, or one that is named like `patient_id` while they name none. It reads that column too.
If either has the id, `Set.Locate` says that it cannot tell. The command refuses, the node stops that set, and `check` and `enrol` warn. A running node reads a set again when its `id_column` changes.
The other column never chooses the row, since the commitment does not cover it.

## Cost
One more reading of such a file.

## Tests
`enrolment.TestAWithdrawalTakesOutJustThatPatientOrStopsTheSet`.

**Upgrade:** If an enrolled file has `id` beside a column such as `patient_id`, or `id_column` names another column than it was enrolled under, write `id_column = "id"` in its table if that holds the patients' ids. Otherwise a withdrawal stops that set.
