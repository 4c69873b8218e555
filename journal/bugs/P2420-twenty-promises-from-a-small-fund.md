# P2420: statuses promised more second scores than the fund had

**Status:** fixed

**Found by:** an independent test of epochs.

## How it showed
Each of a team's 20 partial scores said that it would be scored again. Six never were.

## Cause
Each status asked whether the fund could pay for that one alone.

## Fix
A status promises one only if the fund also covers the team's earlier ones, and as many turns of every other team. Otherwise it says that this depends on the fund.

## Tests
`ledger.TestNoMoreSecondScoresArePromisedThanTheFundHas`.
