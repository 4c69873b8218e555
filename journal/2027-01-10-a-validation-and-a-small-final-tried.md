# A validation and a small final, tried as a new user would

An independent test followed the guides on data that no example uses: `nassCDS` from R's package DAAG, which has the occupants of crashed cars. Its sampling units stood for hospitals.
Neither journey needed the code.

## A closed model

A regression for death was fitted on the smaller units, and validated on the eight largest: 12,640 people with 587 deaths, at ε = 8, with two subgroups.

| | in the clear | the report | its interval |
| --- | --- | --- | --- |
| AUROC | 0.8726 | 0.8711 | 0.836 to 0.906 |
| calibration slope | 0.969 | 0.963 | 0.83 to 1.11 |
| calibration intercept | 0.192 | 0.161 | 0.02 to 0.30 |
| observed to expected | 1.165 | 1.136 | 1.01 to 1.27 |
| net benefit at 0.1 | 0.0171 | 0.0172 | 0.013 to 0.021 |

All 52 figures that were compared lay in their intervals. The five points of the calibration plot were not compared. Python wrote the same three files, byte for byte.
With risks rounded to two decimals, so that they fall on the bins' edges and on the threshold, exact counts gave the sensitivity, specificity and all 39 net benefits to four decimals.
A sample whose log odds were 2 too low gave a slope of 0.91 and a ratio of 1.13. The intervals do not allow for bins, which the page and the guide now say.

| tried | what happened |
| --- | --- |
| risks that are empty, `NA`, infinite, out of range, percentages, or with commas in a file of commas; repeated ids | refused by row. The error for an unquoted comma blamed only R's row names, and now names the comma |
| the risk of the other class | refused as another unit |
| columns in another order; semicolons with decimal commas | accepted |
| decisions in place of risks | accepted, and now refused ([C3801](bugs/C3801-decisions-enrolled-as-risks.md)) |
| risks sorted apart from their patients | accepted. No check can tell that from a useless model, so the guide says to join by id |
| markup and formulas in the title, description, model, label, classes and subgroups | text in the page and in the CSV |
| six altered receipts | no report |
| another model, also with `--force` | refused, and the one score was not spent |
| `verify --model` with another file | refused, but it blamed the receipt. It now says to leave the model out |
| the audit, and the receipt's steps | claimed too much ([C3800](bugs/C3800-an-audit-calls-a-closed-model-proved.md)) |
| the commands that `up` suggests | needed a model's file, and are now those of a study |

A score leaves out a slope that its report gives, since the report allows more noise. That surprised the test, and the reference explains it.

## A final on the template's terms

Five teams predicted severe injury for 4,800 people in six units. The template chose a centred round, which kept four of them, and the ranking was there within six seconds of the close.

| rank | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Brier score of the team's file, in the clear | 0.17366 | 0.17367 | 0.1761 | 0.1785 | 0.1868 |
| ranked as | 0.1745 | 0.1746 | 0.1765 | 0.1788 | 0.1879 |

The first two were shown as tied. The last step's receipt gave the same figures offline, and the audit passed.
A team always knew which entry counted and when. It was not told that the ranking was final, what `final wait` had checked, or which receipt proves the figure that ranks. The board's team column was crushed in a window 1,100 pixels wide.
Those are mended. Running the tests of the pages then showed [C3802](bugs/C3802-a-page-calls-a-good-receipt-invalid.md).
