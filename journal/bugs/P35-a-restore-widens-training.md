# P35: a hospital that was restored allowed training that its operator had withdrawn

**Status:** fixed in pass 1

**Found by:** a hostile reading.

## How it showed
A hostile reading found it. An operator cut the list of teams, lowered ε from 8 to 1 and turned exact sums off. The node was restarted with its earlier settings,
and at once posted the earlier policy. Any team could then get exact sums, from which records can be recovered.

## Cause
The fix for [P6](P6-approval-lapses.md) distrusts the settings at a start only for the approval of teams on a test set.

## Fix
Once a hospital has posted a training policy, the settings that its node finds at a start can only narrow it: in teams, jobs, budget and exact sums.
The node warns if they allow more. A change while it runs, or `hospital enrol`, posts them in full.

## Tests
`e2e.TestARestoreAllowsNoTrainingThatWasWithdrawn` and `hospital.TestOldSettingsAllowNoMoreTrainingThanTheLedgerHas`, both seen to fail without the fix.

## Cost
An operator who widens the policy while the node is stopped must run one command.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading only: settings that cannot be parsed, a set that is paused or retired, and a policy that is left with no team or no budget, which the ledger takes. None posts more than the ledger had.
