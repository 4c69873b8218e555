# F48: after an upgrade, any new score became a team's best

**Status:** fixed

**Found by:** an independent test of upgrades, on real nodes.

**Upgrade:** From version 1, switch straight to rules 3. Rules 2 still forget which of a team's old scores was its best.

## How it showed
A team's model of version 1 had an AUROC of 0.87. After the upgrade it tried one of 0.57, and after a revocation it was ranked by that.

## Cause
Version 1 recorded no merits, so the first new score had none to beat.

## Fix
After the switch to rules 3 the members state the merit of every earlier score: see [a team's best](../2027-01-09-a-teams-best.md). That also mends a best that version 2 had chosen wrongly.

## Cost
One entry from each member for every 128 tallies, once. No second score begins meanwhile.

## Tests
`ledger.TestATeamsBestFromBeforeTheSwitchStaysItsBest`.
