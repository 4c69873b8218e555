# K13: a hospital's identity key opens its past noise

**Status:** open. Whoever steals a hospital's key can work out its share of the noise in past scores and read its enrolled counts, so guard the key like the records.

**Found by:** a review of the known limits.

## How it showed
Whoever has the key can draw the noise for any guess at a past report's counts, and open the enrolled counts.

## Cause
Both derive from the key, so that a hospital which has lost its disk draws the same noise again, and can still prove against its enrolment.

## Fix
No whole fix is possible. A hospital must be able to do both from its backup, which is its key and its records. So a thief of that backup can too. Noise from a secret that is erased would be drawn twice after a lost disk, and two draws can be averaged.
Mixing a hash of the records into both secrets would stop a thief of the key alone. That changes every enrolment and audit, and was not built.

## Tests
`enrolment.TestAStolenKeyDoesNotGiveAHospitalsPastNoise` is expected to fail.
