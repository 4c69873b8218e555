# W4: one member's old proof hid scores, and commands confirmed what was never done

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
One member of four repeated true, old state proofs. New clients got boards without most scores, and audits passed on a cut ledger. `member revoke`,
`member threshold`, `hospital enrol` and `final choose` said that they had done what they had not.

## Cause
A client took the first proof that was no older than what it had itself seen.

## Fix
It is in the client, so that no command can forget it. Every call about the present, and every write that is confirmed, begins with `Client.CatchUp`: f+1 members
prove their height, and the greatest is the least that any answer may have. One of them is honest, and answers only after a read index. If that shows a handover,
the new members are asked again. `Submit` signs nothing that depends on a read, so there it runs beside the submission.

What never changes needs no such round: a published score, its receipt, a recorded lie and a part of a sample. So `receipt` still needs only one member.

## Tests
`TestOneMemberCannotHideAPublishedScore`, `TestAKeyThatIsSaidToBeRevokedIsRevoked`, `TestAChangeThatIsSaidToHavePassedHasPassed`,
`TestRecordsThatAreSaidToBeEnrolledAreEnrolled` and `TestAChoiceForTheFinalThatIsConfirmedIsOnTheLedger`. All five failed before the fix.

`TestOneMemberIsEnoughForTheReceiptOfAPublishedScore` is a new guard.

Tests that changed:
- `hearingFirst`, in the client's tests, lets the question about the height pass untouched. Otherwise the liar would spend its turn on that, and its real lie would not be heard.
- `believeOnlyTruth`, for the bending liar, had clients reach only the liar, who can no longer give any answer alone. The other three now tell the height, and nothing else.
  Its clients no longer start from an honest client's checkpoint, which is stricter.

## Cost
Each read about the present takes one more round trip, and f+1 small reads. It needs f+1 members within reach, where one was enough.

## What was tried and failed
Nothing. Catching up once for each command would have left out the Go package, hospitals, and commands that run for long.

## Attempts to break the fix
A hostile reading followed each call of the client, the commands that confirm a write, the Go package, hospitals, `doctor` and Python. It considered old proofs, a handover in the middle of a call,
approvals that have lapsed, and an earlier enrolment with the same revision, and found no false confirmation. For the handover, see [L20](L20-handover-shown-early.md).
`receipt` needs one member within reach. That member must still confirm with a quorum that it is current, as before the fix, since the command first looks the submission up.
The changed tests are as strict.

A second attempt, with scripted members, found [W150](W150-a-liars-yes.md), [W151](W151-a-choice-called-refused.md), [W152](W152-admitted-again.md) and [X40](X40-a-motion-that-comes-too-late.md).
