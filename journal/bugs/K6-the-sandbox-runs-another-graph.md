# K6: the sandbox's arithmetic differs from a plain runtime's in three rare cases

**Status:** open

**Found by:** a review of the journal.

## How it showed
An unproved ONNX file that relies on numbers under 10⁻³⁸, on an index outside its axis, or on dropping a NaN after a transposed convolution of a volume can be scored otherwise than it runs elsewhere, with no refusal.
The first was reproduced: a file that gives back 0.75 elsewhere gives 0. The others were only read.

## Cause
Each keeps a run's time from telling of the records.

## Fix
None yet. Privacy comes first, so the arithmetic stays. A trial could run the team's own file without those guards and compare, but the sandbox runs only admitted graphs.

## Cost
None.

## Tests
`trial.TestAFileThatPassesThroughDenormalsIsRunAsElsewhereOrRefused` is marked as expected to fail.
