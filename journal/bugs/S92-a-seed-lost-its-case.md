# S92: a seed of the mixed worlds no longer played the case that it was kept for

**Status:** fixed in pass 2

**Found by:** a reading of the changed tests.

## How it showed
In a check of the tests that [S65](S65-one-member-starts-a-job.md) changed. The seed of [S44](S44-the-driver-expected-a-hospital-that-refused.md) had sealed three finalists without a hospital that refused a team.
It now had no such hospital, nor did any of the usual worlds, and the test still passed.

## Cause
The driver draws for each field of an entry that it bends, and for each entry of a block. So a new field or vouch changes every world from there on.

## Fix
Only tests changed. Four more worlds have such a hospital by design, and their test fails if no final leaves it out.

Twelve more have a second challenge on the first one's records, and uneven subgroups in either, which the driver had never drawn. Every combination of their sums is held against the true sizes.
They excuse a wait on a panel that never had a cohort, or that has a revoked hospital, and a final there need not have every healthy hospital. In both kinds, half of the hospitals claim failures ([S90](S90-a-hospital-blamed-the-model.md)).

## Tests
`mixed.TestALatecomerThatRefusesEveryTeam` and `TestEveryFeatureOnSharedRecordsWithSubgroups`. The second was seen to fail when the rule left out the subgroups of shared records.

Tests that changed: `mixed.TestEveryFeatureTogether` shares its driver with those. It keeps its seeds and its checks, and draws nothing for them.

## Cost
About six seconds.

## What was tried and failed
With fewer hospitals that had almost no children, the twelve worlds missed that planted bug.

## The runs
With the fixes of S90 and S91, 500 fresh worlds on shared records passed (from seed 883832993732), and so did 400 plain ones (from 359360697342).
One of 100 with a latecomer that refuses (736890272685) had a final wait with four other hospitals. That is right, and its status said so, but the driver had counted that latecomer among the K. It no longer does.
The simulation broke no rule in 60 fresh schedules of each kind (from 35747903655609449). Its test with noise failed on those only because none had a submission refused for the budget.

## Attempts to break the fix
`TestEveryFeatureTogether` was read against its text of pass 1. Each new exception needs subgroups, shared records or the refusing latecomer, which its worlds never have, so it is as strict.
In the twelve worlds on shared records, 49 waits were excused: one after three revocations, and 48 in later challenges that said they waited for more of the first one's hospitals. The driver takes the ledger's word that those have no cohort.
Some seeds of the simulation had lost their cases too: see [S101](S101-pinned-schedules.md).
