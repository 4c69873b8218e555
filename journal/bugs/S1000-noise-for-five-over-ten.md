# S1000: a study's score over ten hospitals had the noise of five

**Status:** fixed

**Found by:** the outside check's *studies*, with seed 30034. It is also known as K31.

## How it showed
A study's only score spent 0.444 of its budget, so its noise was 1.5 times what it needed, for good.

## Cause
Half of the hospitals were down, and the noise was widened for the rest. They were back before the new reports were in, so the seal was over all ten. A width could only rise.

## Fix
Under rules 3, a study's tally whose cohort needs a tenth less noise asks for its reports again, at most twice.

An earlier fix was taken back for two flaws. A narrowing and a recovery each raised `asked_again` by 1, so reports from lost blocks could count again, and one set was decrypted over 20 hospitals and over 15. A recovery now passes every attempt that those blocks can have made. And it narrowed without limit, ten times for thirty hospitals that returned in pairs.

To seal over the five that the noise suits would throw half of the patients away, and to wait before widening only moves the moment at which a return is too late.

## Cost
Up to two more rounds of reports. After that the noise stays. Finals, and challenges of 16 scores or more, are not narrowed.

## Tests
`ledger.TestAStudysNoiseIsNarrowedWhenItsHospitalsReturn`, `TestARecoveryTakesNoReportThatAStudyAskedForInLostBlocks` and `TestHospitalsThatReturnInPairsDoNotHoldAStudy`.
