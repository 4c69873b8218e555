# R3402: a sealed final gave a baseline from a table that noise had swamped

**Status:** fixed

**Found by:** an independent test of the centred round.

## How it showed
With 1,000 finalists on 2,700 records, the board said that a model which ignores the patient gets a Brier score of 0.0000. The truth was about 0.2.

## Cause
The baseline comes from one score's table. A sealed final ranks by a sum that has far less noise, so it shows a figure where that table says nothing.

## Fix
A finalist of a sealed final has no baseline where its score warns that the table's noise is large.

## Tests
`score.TestASealedFinalRanksEveryFinalistByAnyFigure`.
