# N1: a withdrawal misses a second challenge on the same records

**Status:** fixed

**Found by:** an independent test of a hospital's node.

## How it showed
A second challenge had the same patients in a file without ids. `hospital withdraw` succeeded, and every later score of that challenge counted the patient. A review found the same, as V2.

## Cause
A set without ids answered that the patient was not there, where it could not tell.

## Fix
One function, `holding.leaveOut`, answers for the command, for enrolment and for the node. A set without ids lacks a patient only if a set on the same records shows that by its ids,
or if there is no such set and `one_row_per_patient` says that its patients are in no other. Otherwise the command refuses and names the set, and a node whose list has the patient stops reporting on it.
An id that a set has only in another case or spacing is refused too.

## Cost
Such a set can honour a withdrawal only by `report = false`. Matching the row by its features was not built: two patients can have the same, and an audit would then need the other file.

## Tests
`enrolment.TestAWithdrawalTakesOutJustThatPatientOrStopsTheSet` and `enrolment.TestAnotherSpellingOfAnIDIsNotPassedOver`.

**Upgrade:** Once any patient has withdrawn, a set without ids needs `one_row_per_patient = true`, and one on the same records as that patient's stops reporting.
