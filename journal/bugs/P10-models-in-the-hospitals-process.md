# P10: unproved models ran in the hospital's own process, with no sandbox

**Status:** fixed in pass 1

**Found by:** a reading of the code.

## How it showed
By reading. Ordinary models were compiled and run by package `native`, partly in assembly, beside the labels. A panic or a bad address there would have stopped every hospital
at once, and again at each start. No member runs that code, so none would have refused such a model first. No such model was found.

## Cause
It [saved starting a process](../2027-01-04-native-models.md) for each score.

## Fix
The evaluator is taken out, and every unproved model runs in the sandbox.

## Tests
`sandbox.TestAnOrdinaryModelRunsInAChild`. It is the opposite of `TestAnOrdinaryModelNeedsNoChildAndPredictsAsInOne`, which passed before the fix. It was seen to fail on the commit before the fix.

Tests that changed: those of package `native` and of `sandbox/native_test.go` went with it, as did the subtests "natively". Two planted bugs moved to `sandbox/session.go`.

## Cost
Not measured again. The evaluator had saved about 39% of the machine in `burst.json`, whose models are unproved, and ran trees up to ten times faster. Proved scores never used it.
Forests of 101 MiB take a hospital and its sandbox 2.1 GiB, as before.
The benchmark's floor for an unproved model is now the runtime. Promises D102 to D105 described the evaluator, and lapse with it, but for D104's time slot.

## What was tried and failed
Moving it into the child was considered, and not built. The hospital needs the compiled program's cost for the time slot, so it would still have compiled the model itself.
And the evaluator copied the rounding of the runtime's optimiser, which is now off.

## Attempts to break the fix
By reading, every model that is not proved reaches `sandbox.Pool`, in a report, an audit and `hospital results` alike. Running models there found [P40](P40-known-by-its-size.md), which the evaluator did not cause.
