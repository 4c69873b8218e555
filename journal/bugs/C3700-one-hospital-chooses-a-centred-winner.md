# C3700: one hospital could choose the winner of a centred round

**Status:** fixed

**Found by:** an independent test of the centred round, before it became a default.

## How it showed
With the template's 10 withdrawals, a hospital could take 8 to 10 whole records' losses off one finalist, which is 6 to 8 deviations of the sums' noise. No coin picked the direction.
Simulated on the real fields, the true second then won every time, and the true sixth 88% to 100% of the time. `tied` allowed for it, but the order did not.

## Cause
Withdrawals were adjustments, as in a score: one for each finalist, bounded and otherwise free. We had narrowed the bound to the top class's length, and expected that to be a quarter of a record. On real fields it is 0.6 to 1.

## Fix
The step's circuit lets a record have one further level, which weighs nothing for any finalist, and the proof counts those records. So a hospital can leave out only so many of its own real patients, and the same for all.
In the same simulation its best choice gives the second 4% to 42%, which is less than in a plain sealed final.

A withdrawal during that proof now begins it again. A step's commitment takes a fresh seed, or two reports would show whether anyone had withdrawn between them.

## Tests
`modelprover.TestAHospitalLeavesOutTheSameFewPatientsForEveryFinalist`, `centred.TestEachDecryptedCountIsTiedToItsTotal`, `worker.TestAStepNeedsNothingKeptAndDrawsTheSameNoiseAgain`.
