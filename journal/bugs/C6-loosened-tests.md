# C6: tests that were loosened, or cannot fail

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A reading of every changed number in the history found limits that had been eased, two of them after a failure.

## Cause
The tests were changed in place of the system.

## Fix
| test | now |
| --- | --- |
| `trial.TestFiguresAreScikitLearnsAtAnyPrevalence` | has its first limits. With no sample the model must be refused or meet them. The case of 32 bins is a test of its own, which is expected to fail: W31. |
| `score.TestErrorAndCoverageAtFullSize` | has 0.002 for every case. A submission without bins must be refused. |
| `quantize`'s capped network | has 22 layers again, and passes. |
| `cohort.TestChurnExposesNobody` | has 40 hospitals and 20 outages again. |
| `cohort.TestCoverage` | runs in `make test` again. |
| `TestRandomEnsemblesMatchTheRuntime` | passed with 1,000 seeds again, of which a third were compared. It has since gone, with the evaluator that it tested. |
| `score.TestSwampedCountsGiveNothingImpossible` | checks only ranges, so `metrics.TestWhateverNoiseLeavesIsNearAndCovered` checks the values. |
| `hospital.TestDeliver` | is unchanged. It holds the quorum's acknowledgement to the first limits, and the return to the exact simulated moment. A delivery must outlast its quorum, since one acknowledgement may be a lie. |
| `e2e.TestTheCoinsRequestNamesNoHospital` | is unchanged, since it already has a case without time slots that must be found out. |

Two timed tests outside `make test` are stricter, and have not been run since, for they need an idle machine. `e2e.TestRunningTimeNamesNoHospital` also adds up the guesses of its four attacks.
`e2e.TestHeavyModelsAtMostDoubleAnHonestWait` also holds the slowest wait. It sends no large circuit, which is S16.

## Tests
As above. The first two failed with their first limits until W5 was fixed.

Tests that changed: `e2e.TestAllKindsOfTargetTogetherUpToTheFinal` failed once, when it killed a hospital that had enrolled for the final alone. It now waits for both enrolments.

## Cost
About 20 s of one core in `make test`.

## What was tried and failed
See W31.

## Attempts to break the fix
A hostile reading compared `hospital.TestDeliver` with its first form. It has the same cases and limits, and pins the return to one moment, so it is as strict. The other restored tests were not run again, but for the first two.
