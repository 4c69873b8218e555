# The inputs, checked by an independent test

The guesses at channels, classes, outputs, codes, palettes, masks and given risks [were](2027-01-10-a-team-states-what-its-model-means.md)
[deleted](2027-01-10-ask-or-refuse-in-the-trial-and-the-converter.md). This test tried to get a wrong figure all the same, as teams and hospitals would.
Its tester wrote none of that code, but read it to choose cases.

**Method.** Made-up records at five real hospital nodes, with exact counts. Each model was fitted by its library, and then submitted, or exported with `to_onnx` and
run by `check` on all the hospitals' records. A figure counted as right within 0.004 of the library's own on those records, read as the team had read its own.
A refused model was tried again with the statement that was asked for. The packages were those that pip gave that day: scikit-learn 1.9.1, XGBoost 3.2.0, LightGBM 4.7.0,
CatBoost 1.2.10, scikit-survival 0.28.0, lifelines 0.30.3 and pandas 2.3.3. Most cases with encoders also ran on pandas 3.1.2.
The first runs were on 0208b233 and the commits just after it. The cases with categories ran again on 3dcc5579, after the last fix.

## What was wrong

| the case | scored, for the library's | fixed in |
| --- | --- | --- |
| The guide's new dtype for XGBoost and LightGBM was of text, so every cell of a category such as 1 to 4 or TRUE became a gap. | 0.777, where a model with those columns has 0.845 | 283f8fd5 |
| pandas read `None` as a gap, and the team listed the categories: for an `OrdinalEncoder`, in LightGBM's ordered dtype, or after an imputer. | 0.741 for 0.788; 0.778 for 0.816; 0.705 for 0.699 | 283f8fd5 |
| The same in XGBoost's dtype, after that fix. | 0.704 for 0.814 | 2259c210 |
| The same with scikit-survival's encoder, after both. | a C-index of 0.529 for 0.759 | 3dcc5579 |
| A refusal offered to pair the first lacking category with the first strange word, as `{'4': 0}` for codes that count from 0. It could be pasted, and left out the gaps. | 0.688 for 0.674 | 2259c210 |
| The form for codes did not ask for the gaps', which `cat.codes` makes −1. | 0.717 for 0.721 | 2259c210 |
| XGBoost and LightGBM on a column of truth values were said to fail by themselves. | refused | 283f8fd5 |
| With a first category that was read as a gap, ties after a scaler were not mended. | a sound forest was refused | 2259c210 |
| CatBoost's own threshold, and a plain `CatBoost`, were refused with no cause. | | 283f8fd5 |
| `model check` and `challenge records` panicked on any challenge file that could not be read. | | ff957b70 |
| The manual said that one-against-the-rest is proved. With three classes and bins it is not. | refused | the manual, de377838 |

The tester made ff957b70, de377838 and 3dcc5579, so those have had no second check.

**A wrong guess.** The first fix took a category in one of XGBoost's splits as proof that a record had held it. But XGBoost names a code that no record had, in order to part gaps
from the rest. With its usual splits the error was under 0.001, which hid it. So XGBoost is now always asked about such a category. Three rounds on one kind show the rule: a list is no evidence.

## What held

- **The earlier cases.** The twelve scripts for the known wrong answers pass on 0208b233 and on 3dcc5579; CatBoost's first ran between those. Files with a label at another cut-off, or NaN on a third of the records, are refused.
  A hospital with its channels in another order is refused until it names them. It then gets the right order or, if it names its own to a challenge that has others, cannot enrol.
- **About 180 models** gave their library's figures. They had encoders, imputers, calibration, early stops, saved forms, class weights, three classes, an outcome of 3%, times, numbers and two labels, with proofs and without.
- **Samples.** 29 odd frames and files gave a figure or a `TallyboardError` that named the cause. No other library's error escaped anywhere.
- **The converter.** About 60 cells of frames, arrays, stacks, WFDB, NIfTI, PNG, palettes and bare masks gave the right array, or a refusal.
- **The command line and the Go package** stopped a logit, reversed classes, NaN on only the challenge's sample, unnamed outputs and given risks, also beside `--bins` or a sample without labels.
  `force` printed each reason, overruled no mistake beside given risks, and stood in for no statement.
- **A new user,** in a fresh clone and venv at fd6f1cde, got a checked score from the README, the tutorial, the guide's Python and the recipe for exporting.
  Version 3's guide has the same Python, and its examples on SUPPORT and on survival ran unchanged.

## What stays

- **Steps outside the model.** A forest on codes 0 to 3 for the categories 1 to 4 scores 0.624 for 0.717. Gaps that were filled with a real category score 0.837 for 0.827. The model keeps no trace of either. [A limit](../docs/limits.md#for-a-team).
- **A very sure model.** An unscaled `SGDClassifier` had 97% of its risks rounded to 0. Proved, it gets its margins' AUROC of 0.788; unproved, 0.579; its risks have 0.576. That is a limit too.
- **Refused, with advice that is only general:** `TransformedTargetRegressor`, `ClassifierChain`, CatBoost's `MultiLogloss`, `get_dummies`, an imputer of text before the `ColumnTransformer`, and a pipeline that drops an id column.
  A soft vote of a linear model and XGBoost on the rare outcome was stopped under proofs, for 32 of 1,500 risks.
- XGBoost 3.2 itself fails on a dtype whose categories are truth values, which the guide's recipe makes of TRUE and FALSE. Left as `bool`, that column works.

## Not tried

Files that R really wrote, PyTorch, Keras, DICOM, Parquet, polars, older releases of the libraries, macOS and Windows, challenges with noise beyond the tutorial's, and version 3's examples that need PyTorch.

## A second independent test

- **The gaps' code was asked for only where a model took the codes as numbers.** With a one-hot encoder on `cat.codes`, a statement without `None` was accepted, and XGBoost scored 0.660 for 0.681. Histogram boosting, and a word of the model's own for gaps, were accepted too.
  A statement that names any word is now asked for the gaps', if the model knows no gap and has a word left over. `{}` still says that there is none.
- **The test of 2259c210's change for XGBoost passed without it.** With the unseen category last, no split names it. It is now in the middle, and the test fails without the fix. The other tests of that commit and of 3dcc5579 that were tried fail without them.
- Sixteen neighbouring models, with listed and ordered dtypes, pipelines and target encoders, gave their library's figures at once or with the words that were asked for. One of them, a calibrated XGBoost, was refused for good.

## The last four fixes

An independent test tried these on real programs. The witness held, when it was deleted, torn, full or unwritable; one run timed out awaiting a score without the stopped hospital, which was not looked into.
The log still called a set ready while the settings could not be read, and a repeated `hospital withdraw` could say that nobody was withdrawn. Both are fixed, as is [W801](bugs/W801-a-categorys-word-settled-the-gaps.md), a wrong score. [W800](bugs/W800-a-stopped-set-shows-the-moment.md) was fixed later.
These newest fixes have had no second test.
