# S11: with t below the quorum, t members could not publish

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With t = 4 to 8 of 12, that many members had decrypted a sum and could not publish it. Lowering t after a close also stranded second scores.

## Cause
The requirements promise scores while t members are up, but the ledger needs a quorum, and t could be as low as f + 1.

## Fix
t is the quorum. A lower one is refused as `not_allowed`, at the founding and in a change. `member threshold` at the quorum deals fresh shares.
The rules that kept sampling safe under a low t are gone.

## Tests
`EveryThresholdThatIsAllowedIsEnoughToPublish`, seen to fail first. It now tries the quorum too.

Tests that changed:
- Given the quorum in place of a lower t, with the figures that they expect of t: `wide-burst.json`, `new-key.txt`, `replacement.txt`, the changes in `simulation` and `mixed`,
  `identity.AHandoverWithOtherSignersIsTheSameHandover`, `receipt.ReceiptsOutliveTheirMembers`, and in `e2e` the four of `otherhandover_bug_test.go`,
  `ADeadMemberIsReplacedFromASnapshotAndTheThresholdChanges`, `TheCommandsThatChangeARoster` and the guides' test, which waits for the roster's number where it waited for t = 2.
- Now expect the refusal: `NoSampleIsDrawnUnlessTheThresholdIsOverTwiceTheLiars`, for every size of consortium; `AProofFitsWhenTheThresholdAllowsNoSample`, which
  then goes on at the quorum; the founding cases in `identity` and `offline.txtar`; `workload`'s limits; and *replace-of-12*, which then deals fresh shares.
- `second-thoughts.txt` overrules its change by a replacement, since there is only one t.

## Cost
Promise 48 (D25) loses "or change t", and the quorum rule loses "a consortium can choose any t from f+1 up to the quorum". Both conflict with the requirements, which win.

## What was tried and failed
Nothing. No lower t can keep the promise, since fewer than a quorum commit no block.

## Attempts to break the fix
A hostile reading found no way to a lower t: the founding, each change and each handover in a receipt go through one check. Two changed tests had been eased a little, and are restored.
`mixed` had lost a draw, which moved each seed's schedule. In `NoCeremonyHaltsTheLedger` a quarter of the fresh sharings had become refusals, which now come beside them. The others are as strict.
