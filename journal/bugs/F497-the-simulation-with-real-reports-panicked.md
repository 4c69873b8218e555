# F497: the mixed simulation panicked with `-real`

**Status:** fixed

**Found by:** running it, after a change to its checks.

## How it showed
Seven of nine worlds ended with "this report was not made since the ledger's last recovery". The usual run has no real reports, and passed.

## Cause
The simulation's own. Its hospitals kept one report for each tally and width of noise, and sent that again when a recovery had asked for a new one.

## Fix
They make a report for each time that they are asked.

## Cost
None.

## Tests
`go test ./internal/ledger/mixed -run Together -real` failed before with `-worlds 3`, and passed after with `-worlds 1`. Both play the six pinned seeds too.
