# S7: a tally asked for a proof that fitted in no report

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A latecomer with 200,000 records owed a proof of 22 MB, where a report has 8 MiB. It owed it for good, and so stayed stalled.

## Cause
A tally's strides were fixed for the largest seat of that moment.

## Fix
Each seat lengthens its own strides until its proof fits, as a function of the tally and its records (`SamplingOfSeat`). Members, hospitals and receipts get them from the form.
The seal states the longest in its cohort, the score's bound goes by those, and a receipt checks them.

## Tests
Seen to fail first: `AProofFitsAtHospitalsThatEnrolAfterItsTallyBegan`, `AProofFitsWhenTheThresholdAllowsNoSample` and `proving.EveryTallyLeavesRoomForEveryHospitalThatOwesIt`.
`e2e.ALatecomerCanSendTheProofOfAPendingSubmission` was run only with the fix. New: `receipt.ASealMustStateTheLongestStridesInItsCohort`.

Tests that changed:
- The first two, and two cases of `StridesFollowTheSampleAndWhatFits`, read the strides from the seat's form, where they read the tally's.
- The other two give the small hospitals a quarter of the records, since there would be no cell otherwise. The third's case with t = 6 runs at the quorum.
- The history checker works the seal's stride out for itself.

## Cost
Small hospitals prove more of their records on a large model than they did. A submission that is saved before its panel has a cell is proved on as many as fit. Neither was timed.

## What was tried and failed
Nothing. Beginning the tally again for a latecomer was not built, since it would give every hospital another try.

## Attempts to break the fix
A hostile reading found that members, hospitals and receipts all take a seat's strides from its form.
The history checker had come to pass any report without a coin where only the larger seats are sampled. It now works out for each seat whether a coin is due. The other changed tests are as strict.
