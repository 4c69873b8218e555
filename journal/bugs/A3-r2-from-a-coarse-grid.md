# A3: a model that ignores the patient gets an R² of 0.18

**Status:** fixed

**Found by:** an independent test of the clients.

**Upgrade:** Scores of version 3 leave R² out if the grid is too coarse for the truths. Intervals of R², of the C-index, and of errors in a challenge of version 1 allow for the grid, and are wider.

## How it showed
With temperatures from 0 to 45 and no sample, a constant got 0.284 on that target, far outside its interval, and two other models swapped places.

## Cause
The squared errors are counted finely, but the variance came from truths that were rounded to a grid with steps wider than their deviation. The interval allowed nothing for that.

## Fix
In version 3, R² is left out if rounding would typically move it by over 0.02. Its interval allows for the worst rounding. A model whose counts are those of a constant is held to 0 ([F261](F261-the-cap-on-r2-swaps-ranks.md)).
`challenge check` warns of a ranking by R² without a sample. Counting the truths' squares would be exact, but takes another table in every proof of inference.

## Cost
A challenge with such a grid has no R², and no ranks by it. Other intervals of R² are [wider](../2027-01-09-ranges.md).

## Tests
`score.TestNoModelThatIgnoresThePatientHasAnR2Above0` and `score.TestEveryIntervalThatIsShownCovers` both fail with `-figures 2`.
