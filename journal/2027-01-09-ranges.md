# A figure's range under noise

## The problem
The noisy counts decide both a figure and whether it is shown. Each figure sized its noise by its slopes at those counts, so where a figure bends, the draws that looked sure were the wrong ones
([J1](bugs/J1-a-partial-auroc-is-sure-and-wrong.md), [J3](bugs/J3-noise-crowns-the-worse-model.md)). Other intervals took a grid's values for the truths ([A3](bugs/A3-r2-from-a-coarse-grid.md)).

The test came first. It has 18 kinds of patient, five noises from none to a σ of 160, sets of 300 to 100,000 records, two subgroups, and one model or two. It works out each truth from the patients, and counts coverage among the figures that are shown.
A case fails if a coverage of 93% would miss so often less than once in 10,000 times. It also showed that both figures at an operating point failed with exact counts, where few negative records lie above that point.

## Options
| option | why it was or was not taken |
| --- | --- |
| another guard for each figure | that is how the bugs came about |
| a bootstrap with fixed draws | not built. It takes some 200 evaluations of every figure, and sees only 2.5 deviations far, which is too little for a figure that few draws let through |
| exact intervals given the selection | not built. They have no end near the limit |
| **the range over an ellipsoid of counts** | it equals the old interval where a figure is straight, and Fieller's for a ratio, and mostly takes a few evaluations |

Each cell's variance is its padded count and its noise. The search follows the slopes on the ellipsoid's surface. No slope points past a corner, so for an operating point it also starts from each edge between bins. It is a search, and proves no extreme.
The allowance for noise is 1.96 deviations, and grows to 4 as the figure nears any reason to be left out. A range that wide holds whichever draws are shown, [unless they are hardly any](bugs/F486-a-figure-that-is-hardly-ever-shown.md). A smooth figure is thus still shown on the old terms, and only its interval changes.

## Results
`go test ./internal/verify/score -run EveryIntervalThat -v -sets 200`, with `-figures 2` for the first of each pair:

| figure | times shown | coverage, % | cases that fail | median width, new over old |
| --- | --- | --- | --- | --- |
| accuracy | 56,470, 56,470 | 95.5, 95.8 | 0, 0 | 1.00 |
| AUROC | 39,681, 39,681 | 96.5, 96.8 | 0, 0 | 1.01 |
| Brier score | 45,114, 45,114 | 96.4, 96.7 | 0, 0 | 1.00 |
| average precision | 37,042, 37,042 | 96.4, 97.0 | 0, 0 | 1.01 |
| partial AUROC | 23,257, 21,769 | 88.9, 97.6 | 48, 0 | 1.01 |
| sensitivity at a specificity | 22,980, 20,900 | 91.1, 96.4 | 18, 0 | 1.04 |
| calibration slope | 23,350, 20,817 | 95.5, 96.6 | 3, 0 | 1.03 |
| C-index, against exact times in 8 intervals | 8,697, 8,697 | 69.6, 100 | 26, 0 | 2.7 |
| R² | 7,992, 5,992 | 61.5, 100 | 23, 0 | 5.1 |
| clipped R² | 6,196, under 3,801 | 81.1, 100 | 10, 0 | 3.9 |
| MAE | 8,721, 8,721 | 76.7, 97.7 | 13, 0 | 1.00 |
| RMSE | 7,992, 7,992 | 79.4, 97.8 | 11, 0 | 1.00 |
| mean error | 8,909, 8,909 | 95.5, 97.3 | 2, 0 | 1.00 |
| a pair's first accuracy | 66,043, 58,893 | no interval, 96.5 | , 0 | |
| a pair's first Brier score | 50,347, 40,576 | no interval, 99.5 | , 0 | |

Every other figure of one model, and every difference, is shown exactly as often as before. The errors failed only on a grid of version 1. Balanced accuracy and macro F1 are not judged on an exact set that lacks a class, since they are then means over the others.

A longer run on 300 exact records (`-sets 1500`) then found 89% for RMSE in a subgroup of 60 stays, and the first had 88% for a log loss over three classes. Both intervals now allow for more of an unseen tail on so few records.

## Costs
The allowance for the grid is the worst case, and far more than the usual error. On 10,000 stays, R²'s interval is 0.23 wide, where it was 0.13 and covered. On whole numbers with a deviation of 4, in steps of 1.6, it is 0.54 for 0.06.
Narrowing it again takes a count of the truths' squares.

Reading a score to rank it took these milliseconds (`-bench Read`, once each, on a heavily loaded machine, so only the ratios mean much):

| score | version 2 | version 3 |
| --- | --- | --- |
| one label, exact | 0.04 | 0.04 |
| one label in 8 bins, with noise | 0.25 | 0.53 |
| a time, with noise | 0.36 | 0.48 |
| with `at_specificity` in 32 bins, exact | 0.12 | 0.59 |
| the same, with noise | 0.39 | 3.5 |

An older score is read by both versions when it is shown, for its errata, and by its own alone when it is only ranked.

## Wrong guesses
- Noise was thought to make padding needless. A study's is narrower than that.
- The padding for a tail at first reached version 2 too, whose table of errors did not carry its version. The upgrade from version 2's own programs showed it, and a digest now pins every kind.
- Errata first went into `warning` and into each result's JSON. Both are pinned for version 1, so they have fields of their own.
