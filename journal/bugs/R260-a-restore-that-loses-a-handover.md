# R260: after a restore that lost a handover, the guide's steps left every party refusing the members

**Status:** fixed in pass 4

**Found by:** an independent test of the operator's tools, on real nodes.

## How it showed
All members went back to backups from before a `member threshold`. After step 4 of "After a disaster", clients and hospitals called each member's answer false, as signed by a roster that had handed over.
They were told to check that a quorum ran. No new challenge could be scored.

## Cause
Each party keeps the handovers that it has seen, and so does a trust file after `consortium update`. The guide had them forget only the height and the hash.

## Fix
The guide has a step 5, which names each place that holds a lost handover. A call that more than f members answer in that way now points to it.

## Tests
`operator.TestEveryPartyCanFollowARestoreThatLostAHandover` takes the steps, with updated trust files, and gets a new score. On the old programs it was seen to fail, at the advice.
The first case was run again on real nodes with step 5, once with a lost `member threshold` and once with a lost `member replace`. A new challenge was scored in both.

## Cost
One more step by hand, in which all nodes are stopped.

## What was tried and failed
Nothing. Forgetting the handovers whenever `seen` is deleted was weighed, and not built. After a fork that lost none, a party would then believe retired rosters again, and could lose the present members' addresses.

## Attempts to break the fix
The same test left a lost replacement in the members' trust files, and had the new history deal fresh shares. Members then exited, and the ledger stopped. They still do, but now name step 5:
`membership.TestAMemberWhoseLedgerLostAKnownHandoverAndMadeAnotherNamesTheCure` was seen to fail without that. After the step, on real nodes, the three restored founders were ready, with the new shares.
The replaced one had not been put back on its backup, and stopped as replaced.

An independent attempt on real nodes kept one replacement, and lost a `member threshold` and a second replacement, with only some trust files updated.
After steps 4 and 5 a new challenge was scored, the lost newcomer joined again on an empty folder, and the audit passed.
