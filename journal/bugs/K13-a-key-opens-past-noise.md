# K13: a hospital's identity key opens its past noise

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. Whoever steals a hospital's key can work out its noise and enrolled counts from before rules 3, and with its records the later ones too, so guard the key like the records.

**Found by:** a review of the known limits.

## How it showed
Whoever had the key could draw the noise for any guess at a past report's counts, and open the enrolled counts.

## Cause
Both derived from the key, so that a hospital which has lost its disk draws the same noise again, and can still prove against its enrolment.

## Fix
In part. From version 3, the noise of scores and rounds, and the randomness of enrolled counts, take a digest of the records as well as the key.
Noise goes by the tally's own version, so no upgrade has it drawn twice and older reports pass their audits. For an enrolment, its ciphertexts show which secret it has.
In the test, the key alone gives the noise and confirms the enrolled counts in versions 1 and 2, and does neither in version 3.

No whole fix is possible. What is published cannot be drawn again, and a hospital must get the same noise from its backup, which is its key and its records. Noise from a secret that is erased would be drawn twice after a lost disk, and two draws can be averaged.

## Cost
Each reading of a set also hashes its labels and up to 4,096 records. The lab's checks rebuild noise from the key and their own copy of the records.

## Tests
`recordset.TestAKeyWithoutTheRecordsGivesNeitherNoiseNorEnrolledCounts`. `enrolment.TestAStolenBackupDoesNotGiveAHospitalsPastNoise` is expected to fail.
