# Files and exports as people really make them

## The problem

Our tests used files and graphs that we had written ourselves. Tried as a new user would, ordinary ones were refused with a false cause, or misread:
semicolons gave "no column named age", a label under the header `Died` was dropped, and Keras's Flatten was said to mix records.

## Tables

| option | outcome |
| --- | --- |
| guess the encoding, the separator and the decimal mark | not built. `1.234` and Windows-1252 have two readings, and a wrong guess is silent |
| settings for each | not built. Every hospital would first be refused, and then have to learn them |
| **take what the file or the challenge states, and refuse the rest with its cause** | chosen |

A byte order mark states the encoding. The challenge's names settle the separator. A decimal mark must be proved by one number in the file.
Python had a reader of its own, which could differ, so it asks the program.

An independent trial of 65 ways to save a table found one silent loss. In a file with no quoting, two ditto marks (`"`) in a column of notes made the 45 rows
between them one cell. That is valid CSV, so we refuse only a cell that holds exactly a row's separators for each of its line ends.

Matching names without their punctuation would take R's `heart.rate` for `heart rate`, but also its `x.1`, a second column `x`, for `x1`. So that is refused, by name.

## Exports

We exported 28 PyTorch models with both exporters, and 19 Keras models from up to two backends.

| option | outcome |
| --- | --- |
| rewrite files in the Python package | not built. It would not help `submit model.onnx` |
| run one record at a time, so that no analysis is needed | the general answer for unproved models, and no help to proved ones |
| **rules for Pad, Expand, Tile, IsInf and slices that run backwards** | chosen |

Admission also follows sizes through INT32, and through the small matrix in which PyTorch's older exporter reorders its pads. The converter knows
that no feature is infinite, so each way to fill a gap folds to the one test that it already had. The new operators are in the search for records that
affect one another: 6,000 random graphs ran with the shapes that admission gave, and took at most 2.2 times their cost.

Still refused: Split, which needs nodes of several outputs, and a proof of Elu. Three kinds of file from Keras on TensorFlow are broken before we see them: the numbers of a
Normalization layer or of `preprocess_input` become inputs and are lost, an exact GELU uses an operator that ONNX lacks, and augmentation stays random.

## The package

The tests' environment had `packaging`, which the converters import without saying so, and a clean install did not. `make test-install` scores a model from empty environments.
