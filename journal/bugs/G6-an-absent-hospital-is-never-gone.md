# G6: a hospital that had left one challenge was never gone while it worked in another

**Status:** fixed

**Found by:** an independent test of the ledger's rules, on real nodes.

## How it showed
Twenty stall times after a hospital left a challenge, the board's first group had two of four teams, and eight second scores were still collecting.

## Cause
It gave signs of life at the slower pace of the other challenge, so here it fell silent before it could stall. Each report there then ended the silence, and renewed the lease here.

## Fix
Under rules 3, once a hospital has twice fallen silent while it owed a report on a panel, work elsewhere no longer renews its lease on second scores there. It stalls, and is gone five stall times later. Any report on that panel clears the count.

To go by the age of the second scores alone would also stall an honest hospital that is busy with newer work. Such a one never falls silent.

## Cost
None.

## Tests
`ledger.TestAHospitalThatWorksOnlyElsewhereIsGoneInTheEnd`.
