# W272: with exact counts, a blind model was ranked above a good one whose errors were left out

**Status:** fixed in pass 2

**Found by:** the work on the fix of W250.

## How it showed
It was noted in [W250](W250-a-long-tail-lost-a-good-model-its-place.md). A good model with a few predictions past its bins has no RMSE, and sometimes no MAE. A model that gave every patient the same number was then ranked, even first.

## Cause
Only with noise was a score held against the best that ignoring the patient could do. Every exact figure counted as clearly better.

## Fix
An exact error of a number must beat that baseline by 5/√n of it on n records, or an R² be over 10/√n. If it does not, it has a rank only while no score of its group lacks a figure to be listed by, as with noise.

## Tests
`board.TestABlindModelHasNoRankAboveOneWhoseErrorsAreUnknown` was seen to fail without the fix.

## Cost
No figure is lost. While a group has such a score, a weak model has no rank either: on 10,000 records, one with an R² under 0.1, and on 400, under 0.5. Any team can bring that about with one wild model.
The good model is still listed after the blind one, and neither has a rank. Its table cannot tell it from a model that is far worse.

## What was tried and failed
Listing such scores above the blind ones was not built: a blind model with wide bins would then be listed above a weak but honest one.

## Attempts to break the fix
A hostile reading found that the allowance was far too wide, so that one team could take first place from useful models. [W280](W280-a-wild-model-took-useful-ranks.md) narrows it, and its figures replace those above.
By reading, the rule takes ranks away but gives none, and changes no order, since a group's scores share their truths. A final's ranks can change until its last score is in, as they could before.
The CLI, the pages and Python all get their ranks from package `board`, and a receipt has none.
