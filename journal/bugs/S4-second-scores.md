# S4: second scores filled the queue, blocked each other, stalled an honest hospital, or were dropped

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. One hospital that claims an overrun on the second score of an unproved model keeps that model unranked. The rules and tests below have since given way to [epochs](../2027-01-10-epochs.md).

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
One hospital's claims began 2,000 second scores, and every team was turned away. One withheld report stopped all others. An old second score made a busy hospital stalled.
With no budget to spare at that moment, a submission left the queue for good.

## Cause
A second score that was "stuck" took no room, and nothing bounded those. A stalled hospital allowed only one. Reports on newer work counted as passing one over. The budget was asked after the queue had been shortened.

## Fix
At most eight collect on a panel, whatever they wait for. No report passes over a second score. A submission stays in the queue while no budget is spare, until the challenge has closed and nothing is reserved.
A second score that can no longer be wider, or that needs a hospital which has used up its coin, is dropped, with a status of its own.

## Tests
Seen to fail first: `OneHospitalsClaimsBeginNoMoreThanEightSecondScores`, `OneWithheldSecondScoreDoesNotHoldUpTheOthers`, `ASecondScoreThatWaitsItsTurnStallsNoHospital`,
`AScoreIsScoredAgainOnceTheBudgetHasSomeToSpare`, `ScoresThatWereRankedApartAreScoredAgainOnceTheCloseFreesTheBudget` and `tallies.OneHospitalsClaimsTurnNoSubmissionAway`.

Tests that changed:
- `audit.SecondScoresSpendOnlyWhatIsSpare` wants the rest in the queue, where it wanted the queue empty.
- `ALiarOwesASecondScoreOnlyIfItCanDoWithoutItsCoin` wants a liar asked again after a false report, and the tally dropped after two commitments.
- `rescoring.txt` begins the next second score while a hospital is barred.
- The simulation and the history checker allow a queue with no budget to spare. The checker allows a dropped second score only with two commitments on record.

## Cost
A hospital that withholds eight second scores still stops its panel's, as it could by withholding all. One that is too large to prove every record can get each dropped, and goes on record each time.

## What was tried and failed
Requiring a second cohort to hold the first: after a revocation there may be none.

## Attempts to break the fix
A hostile reading found no way past the limit of eight, or to lose a place in the queue. On shared records a second score could be no wider than the first: see [S32](S32-second-scores-on-shared-records.md).
The changed tests are as strict.

## What is still open
The fault in the title was fixed in pass 1. One of ten hospitals claimed an overrun on one team's second score, and reported on all else. After a week of the ledger's time, most of it in jumps of a day, that team shared no cohort with the other. Without the lie it did.
A hospital that withheld eight second scores of one team's unproved models did not hold up another team's. Proved models were not tried.
`ledger.TestOneHospitalCannotKeepATeamRankedApart` shows it, and is marked as expected to fail.

The status of such a second score now says who can end its wait: the hospital's operator, or the members by revoking it.
No rule can do so for an unproved model. The ledger sees the same entries whether the hospital lies, or the team built a model that fails there. To rank that team with the others, every team would have to move to a cohort without the hospital.
In the second case that leaves a healthy hospital out at one team's wish, against promises 14 and 102. Proved models are not covered by this argument, and no fix was tried for them.

In the marked test the hospital has already reported on that model's first score, so its claim could be refused. That was not built: a team can make a model that finishes there only now and then, and would have a healthy hospital stalled.

That was then built as a trial, which refused a claim on a second score from a hospital in the first one's cohort. The marked test still failed: the submission's latest second score had no seal after the week. With the cost above, it was undone.
