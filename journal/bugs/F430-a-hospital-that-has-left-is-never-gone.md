# F430: a hospital that had left a challenge was never gone for long

**Status:** fixed

**Found by:** an independent test of hospitals that leave.

## How it showed
A hospital that had retired a challenge went on posting its memo. After each, scores waited for it again, and it was no longer gone.

## Cause
A memo comes in a sign of life, which ends a hospital's silence on every panel.

## Fix
A hospital is absent from a challenge while its last memo says that it has retired that. A final still waits out its patience, as it does for a silent hospital, since it cannot be run again.

## Cost
A hospital can be left out of a score at once by its own word, where silence took it 4 to 10 s.

## Tests
`ledger.TestAHospitalThatHasRetiredAChallengeIsNotWaitedForAndIsGone`, seen to fail without the fix.
