# F300: on a recovered ledger, the switch to rules 3 could leave a submission unscored

**Status:** fixed

**Found by:** an independent test of upgrades, on real nodes.

## How it showed
The members switched while reports were arriving. A submission stayed at "4 of 5 hospitals" until the members were restarted.

## Cause
From the switch on, a report must name the generation. Members that had checked a hospital's earlier report took no second from it, and the others refused the first. Neither got a quorum.

## Fix
A report from before the switch no longer keeps a member from checking, fetching and vouching for one that names the generation.

## Cost
A member may keep one more report for a seat, on tallies that span the switch.

## Tests
`tallies.TestAReportFromBeforeTheSwitchKeepsNoLaterOneOut`, seen to fail without the fix.
