# N6: `max_epsilon = 0` allows an epsilon of 8

**Status:** fixed

**Found by:** an independent test of a hospital's node.

## How it showed
An operator lowered the limit to 0 to stop all reports, and the next score covered the hospital at 8.

## Cause
A 0 stood for a line that was left out. Only booleans were told apart from that.

## Fix
`settings/written.go` sees which limits are written, at the top and in each table. `max_epsilon = 0`, `max_delta = 0` and `id_column = ""` are mistakes, and so stop all reports.

## Tests
`enrolment.TestEveryConsentAndLimitHoldsForEveryKindOfWork`.

**Upgrade:** Remove any `max_epsilon = 0`, `max_delta = 0` or `id_column = ""` from a hospital's settings.
