# P114: a board moved to a base that had no team's best

**Status:** fixed

**Found by:** an independent test of epochs.

## How it showed
With two teams of three scores each, the fourth new base took the board at once, and neither team's best was ranked again.

## Cause
With noise, a panel has as many second scores as first ones. Past that, every model counted as one that can never be scored again, so no team was behind.

## Fix
That limit now spends the fund. The teams stay behind, and the board stays where it has them.

## Tests
`ledger.TestABoardDoesNotMoveToABaseOnWhichNobodyCanBeScored`.
