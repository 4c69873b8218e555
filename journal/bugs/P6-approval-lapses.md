# P6: a hospital that was restored, or paused a challenge, silently stopped requiring its approval of teams

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
A hospital was set up again from its key and records, or had a challenge out of its settings for 5 s. A team that it had refused then joined for good.

## Cause
The node posted an empty policy wherever its settings were silent.

## Fix
Silence leaves the ledger's approval as it is, and the node warns that it differs. Only `require_approval = false` lifts it. The settings
that a node finds at its start may be an old copy, so they can only take teams off the list. A change while it runs, or `hospital enrol`,
posts the rest. The guide now asks for `hospital.toml` in the backup.

## Tests
`TestAHospitalThatIsRestoredStillRequiresItsApproval`, `TestAHospitalThatPausesAChallengeStillRequiresItsApproval` and
`TestAHospitalThatIsAwayStillRequiresItsApproval`, each seen to fail without the fix, and the new `TestOnlyAnOperatorsOwnWordLiftsAnApproval`.

Tests that changed: the script now needs a refusal that names the hospital's approval, where any failure to submit passed. All the operators'
scripts submit with `--force`, since `submit` now holds back a model whose bins blur its AUROC.

## Cost
A hospital that has left for good bars new teams until it is revoked. An operator who approves a team while the node is stopped must run one command.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading found no old or shortened settings at a start that lift an approval. The ledger then ignored that of a hospital which is in no cell: [P23](P23-approval-while-waiting.md).
