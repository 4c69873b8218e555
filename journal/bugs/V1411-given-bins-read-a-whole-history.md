# V1411: `submit --bins` read a team's whole history

**Status:** fixed

**Found by:** an independent test under load and faults.

## How it showed
After 400 submissions at 0.2 s a round trip, every try ended as `unreachable`.

## Fix
[An index in the state](../2027-01-10-a-member-holds-what-waits.md#a-teams-history) answers in one read. The migration fills it for challenges that have not closed.

## Tests
`client.TestSendingWithAScoresBinsReadsNoEarlierSubmission` and `client.TestAModelIsFoundByItsScoresBinsAfterASetAsideANewKeyOrAnUpgrade`.
