# F263: a team's page and `hospital results` give no erratum

**Status:** fixed

**Found by:** an independent test of version 3's figures.

## How it showed
A constant's false R² of version 2 stood bare on its team's page, and in `hospital results`.

## Cause
Both had the errata at hand, and neither wrote them.

## Fix
The page has the erratum beside each submission's and finalist's figure. `hospital results` writes it under its table, and its JSON has `errata` and `erratum` as a score's does.

## Cost
None.

## Tests
`web.TestATeamsPageHasTheErrataOfItsFigures` and `hospitalcmd.TestOwnResultsAreWrittenWithTheirErrata`.
