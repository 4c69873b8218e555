# M3: one member's junk had healthy hospitals left out of a large model's score

**Status:** fixed

**Found by:** an independent test of faulty members.

## How it showed
A liar answered pulls of 122 MB with 13 MB of zeros every 6 s. Hospitals stayed with it until their leases ran out.

## Cause
Nothing was checked before the last byte, and a member's rate was the better of its last two trials.

## Fix
A pull of over 8 MiB that lasts a second asks the members for the digest of each MiB, and believes those on which f+1 agree. It leaves a member at its first false chunk, and keeps the chunks that matched.
Such a pull also goes by a member's mean rate, if that is lower. Members' pulls and repairs take the same path.

Judging rates more strictly would not do: a liar can send at full speed, and spoil the last byte.

## Cost
Each member reads such a model through once more, and sends 32 bytes for each MiB. Without f+1 holders of version 3, only the whole is checked, as before.

## What remains
Models of up to 8 MiB are checked only whole. See also [F452](F452-liars-only-prepare-the-largest-model.md).

## True bytes, slowly
4 MiB a second passed for ample at any size, so one liar held a model of 256 MiB for 61 s in simulated time. A rate is now ample only if the rest would take under 20 s. That pull takes 13 s, or 25 with three liars.
On a line that is itself too narrow for that, a pull of over 80 MiB tries up to f other members, once in ten minutes.

## Tests
`link.TestLiarsThatSendTrueBytesSlowlyCannotUseUpAHospitalsTime`, seen to fail, `link.TestLiarsCannotUseUpAHospitalsTimeToFetchAModel` and `api.TestAMemberGivesTheDigestsOfAModelsChunks`.
