# M4: a cut between two members had healthy hospitals left out

**Status:** fixed

**Found by:** an independent test of faulty members.

## How it showed
One member of four was down, and the link between two others was cut. A score covered 7 to 9 of 16 hospitals, and the rest never heard of it.

## Cause
A member compared its certified state with its head only when a stream of duties opened. After that it repeated an old state every 5 s, which a hospital takes for a ledger at rest.
Following f+1 members gives an honest one, but not a current one.

## Fix
A member ends the stream when it has not certified, within 2 s, a height that it or an honest peer has reached, or has not heard a quorum for 3 s. The hospital turns to the next.
This cut no longer makes a member stale at all: see [M5](M5-a-cut-link-stops-decryption.md).

## Cost
While the ledger has no quorum, each of a hospital's streams moves to another member every few seconds.

## Tests
`api.TestAMemberThatIsCutOffSendsItsHospitalsOn`.
