# K6: the sandbox's arithmetic differs from a plain runtime's in three rare cases

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. A file that relies on such a case is stopped only if the sample shows it.

**Found by:** a review of the journal.

## How it showed
An unproved ONNX file that relies on numbers under 10⁻³⁸, on an index outside its axis, or on dropping a NaN after a transposed convolution of a volume was scored otherwise than it runs elsewhere, with no refusal.
All three were reproduced, and the first on a mask too.

## Cause
Each guard keeps a run's time from telling of the records. A trial took the guarded run for the team's own model, and so compared it with itself.

## Fix
The trial also runs the file without the guards (`model.Model.Unguarded`), in the sandbox or in Python, and stops it if any record of the sample gets another answer. Python's guarded run now flushes denormal numbers too, where ONNX Runtime can.
No hospital can run that form, since no summary carries it.

## Cost
A trial runs an unproved model once more on its sample, which doubles its time for images. A file that leaves an index to be clamped on the sample now needs `--force`.

## What is left, and why
A file may meet such a case only on records unlike the sample's, or have no sample.

- To run it unguarded at a hospital gives up promise 100.
- To refuse every graph that could meet one refuses every softmax, whose exponentials underflow harmlessly, and every table of embeddings.
- To fail each record that meets one changes those softmaxes' right answers.

## Tests
`trial.TestAFileThatTheSampleShowsToRunOtherwiseAtHospitalsIsStopped` and `trial.TestAMaskThatHospitalsWouldDrawOtherwiseIsStopped` failed without the fix. `trial.TestARiskThatOnlyUnderflowsIsNotStopped` holds the other side.
`trial.TestAFileThatRunsOtherwiseOnlyOnRecordsUnlikeTheSampleIsRunAsElsewhereOrRefused` is marked as expected to fail.
