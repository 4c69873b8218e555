# F742: Python refuses sound models that are sure of most records

**Status:** fixed

**Found by:** an independent test of the fixes of F610 and F690.

## How it showed
With `inference = "off"`, three of twelve default models of one digit against the rest were refused, on whole, labelled records that they never saw. Forced, and in version 2, they were scored within 0.0001.
A LightGBM model of five trees was refused too, on 800 labelled records, though none of its risks is near 0 or 1 (F774). With 20 or 100 trees it passed.

## Cause
The runtime ties risks near 0 and 1, and labels excuse that only if the model is sure of at most half of a sample. A logistic regression was sure of 69%, and a discriminant analysis of 85%.
The third, gradient boosting, was sure of none, so no such excuse would help it. Probably the runtime's rounding ties its risks just above a millionth.
A model of few trees gives many records the same risk. Probably rounding joins or parts such groups; that has not been shown.

## What was tried
7,047 models, nearly all linear, were fitted on 60 to 700 records of ten tables, with the runtime's rounding simulated. The table counts those that are refused today and that a rule would excuse, by what the ties cost on other records.
Each rule adds to the one above it.

| Excused if | sample of 200 other records: lose at most 0.002 | lose over 0.02 | sample of the training records: lose over 0.02 |
| --- | --- | --- | --- |
| the ties are harmless on the sample | 727 | 58 | 1,067 |
| the model makes a mistake there | 607 | 50 | 35 |
| and is sure of no mistake | 535 | 10 | 17 |
| each class has 15 records, and log odds 3 deviations from the wrong sure end | 334 | 3 | 0 |
| each class has 30 | 14 | 0 | 0 |

The last rule still passed a loss of 0.058 on a sample that was mostly training records, and excuses none of the three on its public sample. So every rule traded a refusal for a wrong score.

## Fix
The file keeps the order of sure risks: see [the decision](../2027-01-10-a-team-states-what-its-model-means.md). The model of five trees is still refused, and rightly: its library parts equal sums by their last bit, as in W461. `force=True` sends it, and skips no check of the file.

## Tests
`test_a_sound_model_that_is_sure_of_most_records_is_scored` and `test_few_trees_that_rank_by_their_last_bit_are_refused`.
