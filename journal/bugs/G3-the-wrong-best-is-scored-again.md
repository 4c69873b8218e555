# G3: one hospital's restart made the wrong team lead

**Status:** fixed

**Found by:** an independent test of the ledger's rules, on real nodes.

## How it showed
A weak model got an AUROC of 0.914 over six easy hospitals, while one of eleven restarted. The team's strong one had 0.828 over all. After a revocation only the weak one was scored again, and another team led.

## Cause
The rules compared the merits of first scores whatever their cohorts.

## Fix
Rules 3 keep a team's best over each cohort, as a board does, and score again each that no wider score has beaten: see [a team's best](../2027-01-09-a-teams-best.md).

## Cost
A team can have one second score for each such cohort, and not only one. Members work out the merit of second scores too.

## Tests
`ledger.TestFaultsDoNotChangeTheModelThatRanksATeam`.
