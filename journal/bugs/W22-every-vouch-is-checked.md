# W22: a busy member vouched for a proof that it had not checked

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A busy member vouched for a report whose proof of inference was the words "no proof at all". A false score took f+1 lying members where it
should take a quorum, and a false report could escape the record.

## Cause
To save cores, only f+2 members checked each proof of inference, and members on standby acknowledged reports unread.

## Fix
Both are deleted, with `ReportRef.inference_unchecked`, `Candidate.checkers` and their three metrics. A member checks every proof of a
report before it vouches, and a report counts at a quorum of vouches. A report that is in a seal already gets no vouch, so a member that
comes late checks only its row proof before it adds it to the sum.

## Tests
`tallies.TestABusyMemberTakesNoFalseProofOfInference` failed without the fix.

Tests that changed:
- That test's `MakeBusy` was ported to the present measure of load.
- Deleted with what they tested: `TestEveryTallyHasAQuorumThatIsNotOnStandby`, `TestNobodyStandsByInThePlaceOfAMemberThatIsAway`,
  `TestAMemberOnStandbyStepsInAndChecksWhatItStored`, `TestAnUncheckedVouchBringsNoLiarBack`, and three planted builds that edited the deleted files.
- `TestAMemberStepsInForLateCheckers`, `TestAnUncheckedReportKeepsNoOtherOut` and `TestAFalseProofThatWasLeftOutIsAccusedAfterThePublication`
  became `TestAFalseProofOfInferenceIsRefusedAndKeepsNoGoodReportOut`, which wants the refusal at once.
- `TestAProvedReportNeedsAQuorumOfVouchersAndAnHonestChecker` and `TestARetiredMemberIsNoChecker` became `TestAProvedReportNeedsAQuorumOfOneRoster`.
- `TestAMemberOnStandbySharesOnlyOnceItHasCheckedEveryReport` lost its standby, and `TestAMemberIsBusyAndThenFullAsCheckingTakesMoreOfItsCores` its "full".
- The history checker now wants a quorum for every proof. Its case of a proof that two members of four checked must now be a finding.

## Cost
In a rush, twelve members check each proof of inference where five did, and twelve check each row proof where nine did. A member that was
idle did so already. The form of a vouch changed. Promises D106 and D107 now hold because no member stands by.

Twelve members and ten hospitals shared four cores of a busy machine, with 80 proved submissions in 20 s. Three alternating runs each:

| | a member's CPU for a score, in ms | scores an hour | median wait, in s |
| --- | --- | --- | --- |
| before | 107, 103, 105 | 4,893, 5,043, 4,970 | 31.7, 29.4, 30.7 |
| after | 121, 130, 116 | 4,560, 4,304, 4,919 | 34.4, 35.9, 29.8 |

Checking is a larger part of the work with 40 hospitals, so a full rush will lose more. That was not run.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found no path to a vouch that skips a proof. It checked the three planted builds that were deleted. Two planted faults in standby, or forced it, and that is gone.
The third had the rules count a proof that no member had checked. Nothing records checkers now, and planted builds remain for a report that counts on one member's word,
and for a false proof of inference that passes. So nothing that still exists lost its planted bug.
