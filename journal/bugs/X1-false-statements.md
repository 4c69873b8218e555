# X1: some statements in the documents were false, and nothing guarded old receipts

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
Promise 80, the threat model's word on deadlines and the page on metrics each said what the code did not do. `verify` did not say that hospitals' keys and the cohort rest on a quorum,
or that a file may differ from what was proved. The specification said that a verifier need not work out a proof's cost, and ours compared it, so a new estimate would have voided old receipts.
No stored ledger or receipt guarded later code, and twenty caveats stood in place of fixes.

## Cause
The documents were not held against the code.

## Fix
Those statements are mended, and `verify` says both things. It compares only the integer model's digest. Package `golden` keeps a ledger and a receipt of each kind.
Each fix took out its own caveat. The documents were read again as a whole in [X20](X20-stale-documents.md). `make vulncheck` has still never given a result, since its data cannot be reached.

## Tests
`proving.TestAdmission` has a new case, which failed before the fix. `TestEveryOldLedgerReplaysToTheSameRoots` and `TestEveryOldReceiptStillProvesTheSame` are the guards.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
Four changes were made to the code, one at a time. The guards caught another label for the noise's signs, and other first weights for a job. They missed a timer's limit that was 1 ms lower,
which the stored ledger does not show, and another constant in a sample's bound, which they leave to the vectors. The specification was held against the code in the attempt on [X20](X20-stale-documents.md).
