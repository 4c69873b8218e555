# W172: a team was not told that the figure which ranks would be left out

**Status:** fixed in pass 2

**Found by:** an attempt to break the fix of W132.

## How it showed
A challenge ranked by RMSE. A model kept its MAE on the sample and lost its RMSE, and `model check` gave no warning, so its team would spend quota on a score with no rank.

## Cause
The trial judged a number by its MAE alone.

## Fix
It also warns if the challenge's ranking figure would be left out.

## Tests
`trial.TestATeamIsToldIfTheFigureThatRanksWouldBeLeftOut` was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempts to break the fix
By reading the new warning, which found nothing. By running: Python warned before it sent a model that was too fine, one in bins without spares, and one in wide bins.
