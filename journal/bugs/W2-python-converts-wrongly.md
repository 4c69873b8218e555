# W2: Python converted ordinary pipelines wrongly, or mixed up their inputs or classes

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
On flchain, with 3.4% deaths, a forest in a search was published with an AUROC of 0.734 for a true 0.802, and one CatBoost model with 0.202 for 0.799,
each as "proved exactly". A model that was fitted on an array got 0 to 3 for the stages "1" to "4", CatBoost in a pipeline got its columns in the wrong
order, and the classes `["True", "False"]` were swapped.

## Cause
The check of a conversion compared only classes, and on a rare outcome nearly every class is 0. It fed the library and the file through the same guess
about columns, categories and classes, so it could not see a wrong guess. It used only the sample, after rounding that to the scales.

## Fix
- The check compares risks, each to its own digits, for every kind of target. It runs on the sample, and on other combinations of its values with every category
  and gap that hospitals may hold. Where it cannot run, the model is refused. `force=True` turns each of its refusals into a warning.
- It then sets the library on the team's unrounded table against the file on the rounded one, within 0.002 of AUROC, 0.01 of average precision, 0.001 of the
  Brier score and 1% of MAE. The program's trial holds the file against what is published.
- An array is refused where the challenge has categories. Names of columns are looked for inside wrappers. Truth values are matched by name.
- Classes that a model knows only by number are held against the sample's labels. If the challenge's order is not the sorted one, those must confirm it.
- Mended, so that they are scored and not only refused: gaps in forests at any depth, a search as a pipeline's last step, linear discriminants, linear
  classifiers that give only a margin, and trees behind a scaler, whose thresholds move to where 32 bits cannot change a record's side.

## Tests
`python/tests/test_published_figures.py`. With the earlier Python package, 19 of its cases were seen to fail, among them all ten converted models,
the array, CatBoost's columns and the truth values. Those with CatBoost run only in `make test-pytorch`.

**Tests that changed**
- That file's limit on AUROC went from 0.005 to 0.002, and it gained one on average precision. Eight of its cases must now be scored, where a refusal passed.
- `test_adaboost_calibrated_and_one_against_the_rest_classifiers_are_proved` no longer ignores a warning about 32-bit rounding, which is gone.
- `test_what_cannot_be_converted_takes_no_quota` gives a labelled sample in two calls, and the raw logit's test keeps its sample's labels, since their
  classes are numbered and not sorted. `tree` in `test_client.py` is fitted on the classes' names.
- `test_outcomes.py` gains `columns.age.missing = false`, since proofs are now required and lifelines has no imputer.

## Cost
A fitted model is run in the sandbox three times before it is sent, and was run once. That was not timed. Some models that were sent are now refused: see below.
The files of trees behind a scaler, of linear discriminants and of margins have other bytes than before.

## What was tried and failed
A survey ran 43 classifiers of the four libraries on seven real tables, and 48 models of a number, a time or several labels on three more. Each was fitted on half
of a table, and its figures on the other half came from `check` in its own bins. It found W42 and W43. The first form of the check refused plain XGBoost and
boosting behind a scaler, whose thresholds were then mended. Of 299 fitted classifiers, 48 are refused, of which 44 are of seven kinds that were chosen to be awkward.

These are refused and not mended, since their converters are wrong: XGBoost on a sparse matrix; LightGBM with `linear_tree`, `sigmoid`, `zero_as_missing`,
`reg_sqrt` or as a forest, and within a calibration or a stack; CatBoost with `boost_from_average`; and some SGD models of several classes.

A model that was fitted on an array takes the features in the challenge's order, if the sample has them so too. Those are the documented terms, as for an ONNX file.

## Attempts to break the fix
A hostile reading ran 18 other pipelines of the four libraries on four other real tables, and five on three tables, two of them made up, with samples of 1 to 5,400 records. It found W65 and W66, and these, which are fixed:
- **The guess at sorted classes gave W3's own wrong answer.** With the classes benign and malignant, and a sample without labels, a model that was fitted on scikit-learn's
  column was accepted upside down. True labels, of the team's sample or else the challenge's, must now confirm the numbers, unless the names are numbers or such as "no" and "yes".
  So a weak model that knows its classes only by number may need `force=True`. See `test_numbers_for_sorted_classes_need_true_labels`.
- **An array that was cut from the sample was fed in another order,** if the sample's columns are not in the challenge's. That is now refused. See
  `test_an_array_from_a_sample_in_another_order_is_refused`. Both tests were seen to fail without their fix.
- A `PowerTransformer` that overflows in 32 bits ended the check with a bare `ValueError`. It is now a `ConversionError`. That was seen by hand, and has no test.

Default histogram boosting was refused on one table with five decimals, with the advice to round it. The changed tests were not compared line by line.
