# C52: the test of strangers' rate lost its link under the race detector

**Status:** fixed in pass 4

**Found by:** a run of `make test`.

## How it showed
`api.TestStrangersAreReadAtOneRateOverAllTheirLinks` failed after 45 s in `make test` at d2d1d5a, on a machine with a load of 100 to 300: `http2: client connection lost`.

## Cause
A caller gives a link up after five seconds of silence, and this test does not dial again. It sends 96 MiB under the race detector, and we infer that the member in it went that long without a core.
The failure was not seen again. Ten copies on one core had not ended after 45 s.

## Fix
The test is unchanged. It now runs with the heavy tests, after the others and without the race detector. Ten copies on one core then all passed, in under 8 s. Its limit is a least time, so a faster run is no easier.

## Tests
That test.

## Cost
The race detector no longer sees this case.

## What was tried and failed
Nothing.

## Attempts to break the fix
An independent reading on 2027-01-06 found the test **no less strict, and in practice stricter.** Its text is unchanged, and `make test` still runs it, through `test-heavy`.
It then took away the strangers' rate in `pacedAs`, and ran the test three times each way on a busy machine.
Without the race detector it failed each time, having read 96 MiB in under 0.8 s. With the detector it passed each time, in 9 to 11 s, so there it was too slow to see the bug.
With the rate in place, it passed three times without the detector. The lost link was not seen again, so its cause is still inferred.
