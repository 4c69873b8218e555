# Tables as they come

**The problem.** Enrolment refused an empty cell or a word, one cell at a time. Our own example had to fill in SUPPORT's gaps by hand, though 37% of its patients
have no albumin, and had to code its text as numbers, which two hospitals could do differently. The proof engine was frozen, and challenges without gaps had to keep their bytes.

## A missing value

| option | for | against |
| --- | --- | --- |
| one more feature of 0 or 1, as [we had planned](2027-01-04-one-integer-model.md) | sums need no step | A record has two widths, the file's and the proof's. A hospital can commit to a value that is both missing and there, which is no record of the file's |
| **the integer just below the scale** | Every committed integer is a record. Trees that send a gap left pay nothing | A sum must first cancel that integer, and a tree that sends a gap right needs a copy of the feature |

We built only the second. The cancelling is done in a whole unit, in exact integers: on the default scale a gap is −8,000, and taking that out in a real sum would
count as drift. A tree that sends a gap right tests a copy in which it lies above the scale, so no split becomes two.

Only listed operators may be given a NaN. What the others make of one depends on the runtime and the processor, so such a model is scored without a proof.
The tests compare the integer model with ONNX Runtime on every record of two small scales, for each kind of split and each way of a gap.

## Categories

A model gets a category's place in the challenge's list, and each library has its own numbering and its own encoders. Rather than convert each encoder, the Python package
runs the fitted steps once for each category, and writes the results as a LabelEncoder, which is now admitted. Any test of its result is a set of categories, so it stays exact.
A hospital's cell must hold the name. We take an index for a label, but here an index is the very mistake that names are there to prevent.

On made-up patients with 7 features, of which 3 are text and 4 are each a fifth missing, these gave their library's class for all 1,500 test records. One category was in no training record.

| model | cost of its proof |
| --- | --- |
| one-hot, imputer, logistic regression | 29,000 |
| imputers, one-hot, network of 16 | 60,000 |
| ordinal encoder, forest of 31 trees | 262,000 |
| XGBoost, after one-hot; with its own categories | 408,000; 419,000 |
| LightGBM, after an ordinal encoder; with its own | 560,000; 560,000 |
| histogram boosting, with its own | 564,000 |
| CatBoost of 100 trees, after a target encoder | 410,000 |

On SUPPORT, with its gaps and four columns of text, all seven scores are proved and have scikit-learn's confusion matrix.

## What went wrong

- skl2onnx sends every gap right in scikit-learn's own trees, and knows nothing of histogram boosting's categories. Before we mended that for bagging too, it changed the class of 354 of 1,500 records.
- XGBoost 3.2 stores category names as bytes, at offsets counted in characters, so one accent garbles every later name. Our check against the library saw no difference, because it was fed the same
  garbled names. We noticed only from a training AUROC of 0.96 where 0.999 was usual. Such a model is now refused.
- An imputer's indicator, written as a Where, made trees unprovable: no probe of the drift had a gap, so the tested sum seemed to have no spread. It is now a lookup of the test, on which splits are exact.
- One unseeded fit differed from its library on 1 record of 1,500. That record's risk was 1.2·10⁻⁷ from one half, and in 60 further fits the integer model's risks were at most about 10⁻⁶ from the library's.
- CatBoost cannot export its `cat_features`. It takes gaps as they are, and text only after an encoder.

## A platelet count

A scale has 23 bits, so no one default holds both 250,000 and a pH of 7.355. Widening it for all would have cost every other column its decimals.
So a feature gets a wider default only where the sample passes 8,000, which used to be an error. An organiser with no sample must still give that column a scale.

## Not done

Joint training is refused on a challenge that allows gaps. The drift's probes seldom have one.

## Later the same day

- **CatBoost's own categories.** Each of its statistics depends on a few categories and on a few borders, so it has a finite grid of cases. The Python package asks the model which way its splits go in
  each, and writes that as a small tree. The rest is a CatBoost model of numbers. We did not copy its hashing or its priors, which could change. On the made-up patients,
  1,000 trees at the defaults are proved, with CatBoost's class for all 1,500 records. So they are on SUPPORT's 9,105, with 11 columns of text and two classes or three.
- **XGBoost on values finer than the scales.** We first rounded its thresholds to the scale. The integer model was then right and the file was wrong on unrounded records, at an AUROC of 0.975 for 0.998, and the trial
  stopped it. A threshold now goes half a step lower, where both agree. That is done in the Python package, to the file. In the rule itself it would let a threshold of 1.0003 on a yes-or-no feature give a file two faces.
  On SUPPORT's unrounded values every record now has XGBoost's own class.
- **A platelet count with no sample** is known by its name or unit. Wider integers for every feature would cost each proof seven more bits a feature, and each network seven bits of precision.
- **Where noise swamps a class,** the interval of balanced accuracy missed the truth in 999 of 1,000 draws, at 50,000 records and a prevalence of 0.5%, since it was the specificity's. It is now left out, with a warning.
- The vectors now have gaps and categories.
