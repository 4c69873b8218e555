# A team states what its model means

## The problem
Python's check of a conversion holds the file against the library's own answers. That is exact, but it gives both the same inputs, so it cannot see
that those inputs mean something else to the model. An independent test found five such models, each published without a word.

| the model | published | its library |
| --- | --- | --- |
| an encoder fitted on a table in which pandas had read the category `None` as a gap | AUROC 0.727 | 0.771 |
| XGBoost with a factor of levels 1 to 4, as R saves it | 0.558 | 0.765 |
| a forest with gaps, exported by the manual's recipe with skl2onnx 1.20 | 0.663 | 0.777 |
| an XGBoost `Booster` that had stopped early | Brier score 0.176 | 0.159 |
| XGBoost fitted on a sparse matrix | AUROC 0.673 | 0.701 |

The other meanings were judged by a sample: searches for a better order of classes and outputs, for the word that fits a lost category, and for labels that excuse tied risks.
Each had a threshold that traded a wrong score for a wrong refusal (F580, F610, F653, F742), and the advice for a wrong refusal, `force=True`, also skipped the exact check.

## The options
| option | why not, or why |
| --- | --- |
| more searches, one for each new case | A shuffled or small sample shows nothing. The search for lost words stopped 40 misspelt codes on 18 of 40 samples, and refused a sound model on 7 of 100. |
| fix the meaning by convention: numbers are places, arrays are in order | That is what was silently wrong for a LabelEncoder and for R. |
| let a clear sample confirm the order of two classes | It would spare most users of XGBoost one keyword. But the same call would then work in one challenge and not in the next, and three classes need the keyword anyway. |
| a list of features whose own words are "other categories" | It only lets a team go on. It cannot say that `None` was a gap, or that code 0 is level 1, so those teams would have to fit again, and a saved model from R could not be sent. |
| **a statement for each thing that a model does not keep** | Chosen. One dict, from the challenge's category to the model's word, covers misspellings, gaps, codes and arrays, in every library. |

One refusal lists every open question, with the words to paste. The tests paste them, and hold the score against the library's.
Two conventions stay, because the names themselves carry them: 0 and 1 for pairs such as no and yes, and `missing` or `nan` for a gap. Forty other words for a gap went, such as `unknown`.

The cost is one keyword in every program that fits on numbers or arrays. In our own tests that was about 80 cases of 550.

## Each kind, beyond its first case
- **A category read as a gap.** The model is asked about if it lacks one of pandas' 18 words and could have had a gap: an encoder that knows NaN, an imputer, or a word for gaps. Trees that take an unseen category for a gap need no question, since both meanings agree.
  A wrong guess: that a word which the model has was seen. An independent test listed it in an encoder's `categories` or a dtype, and got 0.741 for 0.788. Such a list is now asked about too.
- **Codes.** LightGBM, CatBoost, histogram boosting and encoders keep the codes that they saw, so one that the challenge lacks raises the question. XGBoost keeps none, so it always does.
  Reading the code found two more: LightGBM's lists of categories were matched to columns by their count alone, and trees inside a wrapper were given numbers for their codes. Both are refused.
- **A recipe.** `to_onnx` had no check at all, so sending the manual's readers to it would have moved the fault. It now makes the check of `submit`, at the price of needing the members.
- **A sparse matrix** leaves no trace in XGBoost, but a DataFrame does, in the columns' types. So any other model is asked. To follow a sparse one, each split would need a second test for 0 with a shared branch, which admission refuses, or up to 3^depth leaves. It is refused.

## Sure risks
The runtime rounds risks beyond log odds of about 16 to 0 or 1. Naive Bayes already had its tails pressed into 32 bits. Now every graph that ends in a logistic function or a softmax does, where inference is off, and no tie is excused.
Four steep models that were refused, and lost over 0.02 of AUROC if forced, are within 0.002.
A wrong guess: that a ramp up to 1 was enough. A model with 67% of its risks at exactly 1 was still refused, since the few just below were rounded up, and each moved past a third of all records. Only the library's own 1 now becomes 1.

## The converters' releases
The tests pinned skl2onnx 1.20, and teams got 1.21. Eight tests failed with it: isotonic calibration, which we had rewritten by matching 1.20's nodes, and two of our mends that 1.21 makes itself, so that a Poisson link was applied twice. The exact check refused them all, and none was scored wrongly.
The package now writes calibration and imputers itself, which also takes in calibrated LightGBM, calibrated pipelines and indicators at any step. It drops three mends, allows only the tested minor release of both converters, and `make test` runs the conversions on a fresh install too.

## Ordinary models
Of 112 pipelines and settings tried as a new user would, those that are still refused are refused by the step's or setting's name, or by the operator that a proof cannot follow.
Where the exact check fails for a reason that we have not met, the refusal lists the model's unusual settings.
