# P1: one record could change every other's result, so a model read a patient through the noise

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With noise and default terms, 12 scores read a patient's feature exactly, and 3 more that hospital's accuracy. `audit` passed.

## Cause
Admission checks the file, but ONNX Runtime ran an optimised graph, in which a tensor could lose an axis. A reduction then ran over the batch, or a division faulted on
chosen records. And a fault failed every record of the hospital.

## Fix
- `ort.NewOptions` turns the optimiser off, for the sandbox, a team's trial and the benchmark's counts in the clear.
- After a crash, the run halves the records in fresh children until it has those that crash alone. Only they fail. The search counts against the run's limit, so a model that
  crashes on very many records is an overrun.
- After a crash or an error, the other records keep their places in a batch of the same size. The runtime rounds by both, and a model could turn a last bit into a class.
- Tables require proofs by default, and unproved models need each hospital's consent ([W6](W6-unproved-scores-win.md)).
- The costs were fitted again ([P11](P11-costs-without-the-optimiser.md)).

The time that a search takes still shows that some record crashed. No admitted model is known to crash, and hospitals that allow unproved models are told of that.

## Tests
These were seen to fail without the fix: `sandbox.TestARecordThatCrashesTheRuntimeChangesNoOtherRecordsResult` and the three `sandbox.TestOneRecord…`.
`e2e.TestWithNoiseNoModelReadsAPatientOrAHospital` is the attack on real nodes, and now reads nothing. `sandbox.TestAFaultChangesNoBitOfAnotherRecordsResult` is new.

`sandbox.TestNoRecordAffectsAnotherInRandomGraphs` is the search: 1,500 graphs in `make test`, over about 80 operators and opsets 9 to 26. 100,000 more found nothing. With the optimiser on, 7 of the 1,500 fail.

Tests that changed:
- `sandbox.TestModelThatCrashesFailsEveryRecord` pinned the bug. It now wants only the record that crashes to fail.
- The runtime that `sklearntest` and the benchmark's `clear` compare with has the same two settings. Comparisons are still bit for bit.

## Cost
On a busy machine, ResNet-18 took 29 ms an image for 20, and two small convolutional networks 1.3 and 2.8 times as long. The benchmark's time in the clear is now without the optimiser too.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading went through the search after a crash, the reading of outputs for numbers, survival and several targets, and the rules on indices and divisors. It found no way for one record
to change another or to fail a run. The search of graphs had only forests of three classes with every weight, so `sandbox.TestNoRecordAffectsAnotherInRandomForests` adds two classes, regressors,
base values and missing weights. 6,000 found nothing, and it fails if admission's rule on two classes' leaves is taken out.

Proved linear models, networks and forests were timed on records of zeros, usual ones and random ones. Each step differed by about 15% at most, on a busy machine and in no steady direction.
A forest of depth 11 would have missed its slot there on all three.

With the fix taken out, along with those of P3 and S5, the test on real nodes read the patient's feature and the hospital's accuracy again, and five of the sandbox's tests, and the one that changed, failed. Tests that would skip on a refusal now fail on one.
The fix brought [P20](P20-constants-in-every-thread.md). Large images, image bombs and files near 128 MiB were not run.
