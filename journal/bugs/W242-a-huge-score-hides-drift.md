# W242: a huge score for a few records hides a file's drift on the others

**Status:** fixed. The ledger knows only the integer model, and its export breaks every tie as the score does.

**Found by:** an attempt to break the fixes of W191 and W220.

## How it showed
An attack on the fixes of [W191](W191-a-steep-curve-magnifies-rounding.md) and [W220](W220-many-comparisons-in-doubt.md) added 1,000 to the logit of W220's file, at one of a feature's 401 values. It was admitted again, and ONNX Runtime gave
another class than the integer model to 459 of 2,000 records that filled the scales evenly. So it did to 301 with a file that has no hidden layer and compares no sum. Both are the same without those fixes.

The score is right for the integer model, and no receipt calls the file proved ([W8](W8-the-file-is-not-proved.md)). But promise 130 is broken. When the promises were frozen, its source made an exception for a difference
in a narrow part of wide scales. These scales are tight, and only the huge score is in a narrow part.

### What was promised, and what is said
As frozen, promise 130 was: "A file whose rounding could take it far from its integer model is not proved." Its source measured that in scores, as a share of their spread, and did not speak of ties.
The files that are left keep those limits: the forest below is within 0.000004 of its spread. But a class can turn on the last bit, and D68 of the frozen list promises the same class for 99.5% of records.

The score, the receipt and the board speak only of the integer model, and a receipt says that the file "is not proved, and may behave otherwise". With a sample, `model check` gives the share of records on which the two agree, and warns if it is low.
So the one who can be misled is whoever deploys the submitted file in place of the export. On tied records they can get the other class, or another order, from risks that are all but the same.

## Cause
Every limit but that at the origin is a share of the scores' spread, which is their range at 32 fixed records. One of those can have any score.

## Fix
In part, and both files are now refused. Up to one hidden layer, drift is also judged on records that the integer model's hash draws, where a huge score counts only as one record.
One in 64 may lie within its drift of another class, or one in 16 with a hidden layer. Twice as many may lie within it of the record before, which covers risks and numbers.
What a record's comparisons could do is added to its drift. Each class has a bound of its own, since the sum over all ten refused honest networks on the digits.

What is left: honest votes and points tie exactly, so a tie does not count unless the drift is over 1/16 of a logit. A file whose integer model is exactly 0 for most records
gave another class to 691 of 2,000. An honest file can too: a forest of 20 trees straight from skl2onnx differed on up to 202 of 1,024 drawn records, and on none
once its votes were rounded as the Python package does. And the shares above can all be used. Deeper networks are not judged in this way, as the promise allows.

## Tests
`quantize.TestAHugeScoreAtOneProbeCannotHideADifferenceElsewhere` and `quantize.TestHugeScoresForManyRecordsCannotHideADifferenceOnTheRest` were seen to fail without the fix.
`quantize.TestAPointsScoreInTenthsIsProved` and `quantize.TestAForestWhoseTiesAreJustUnderAHalfIsProved` hold the other side.
`quantize.TestAHugeScoreCannotHideHowTheFileBreaksTies` and `quantize.TestAForestsFileBreaksTiesAsItsIntegerModelDoes` are marked as expected to fail.

**Tests that changed.** The first has lost its mark.

## Cost
Pipelines were trained on nine real tables, and converted on default, fitted and tight scales. Of 864 conversions that were proved, 4 are now refused, all of one hidden layer on 2,000 genes:
see [W243](W243-curves-on-thousands-of-features.md). None of 296 with a risk for each class is, and 688 models of the kinds that hospitals train, with random weights, kept their verdicts and divisors.
A model with at most one hidden layer is now run on 1,024 records at admission, which counts as work. One whose scores lie on their threshold but for rounding is refused, and told so.
Of 432 further conversions of forests, 9 are refused in that way. All are a soft vote of two forests of 20 and 10 trees, among three classes or more, with votes rounded as in Python.

## What was tried and failed
Ties cannot be counted, or limited to a share that would help. Default bagging tied on up to 372 of 1,024 drawn records, and a default forest on 97.
Excusing only exact ties refused a default forest from the Python package, whose ties are just under a half. So of the margins of forests that are within drift of 0, only the rarer class counts.
A limit of 1 in 128 with no hidden layer refused three more honest conversions.

Each of three earlier attempts drew 1,024 records by the integer model's hash, and was tried on 1,227 conversions of honest models that are proved now. Each refused the second file and not the first, whose comparisons are judged apart.

- The spread of the middle seven eighths of those records refused 19 of the honest ones, such as XGBoost on the digits. A file could still give a huge score to an eighth of all records.
- Refusing a model if over 1 in 64 records lie within its drift of another class refused 75, such as one layer of tanhs on the digits. An honest network's bound is far above its real difference.
- The same for models with no hidden layer alone refused one. But a file need only add one ReLU.

Admission would have to run the file, and runtimes do not round alike.

### Pass 3: no integer model can agree with an ordinary forest's file on its ties
scikit-learn's forests were fitted on half of the Rotterdam table, exported by skl2onnx, and run in ONNX Runtime on those of its 2,982 records whose votes tie. The library gives each of them class 0.

| trees | ties | class 1, with one thread | class 1, with two threads |
| --- | --- | --- | --- |
| 20 | 91 | 91 | 1 in a batch, and 91 one at a time |
| 100, the default | 23 | 0 | 0 in a batch, and 16 one at a time |

So one file in one runtime gives a record either class. Neither running the file at admission nor copying its arithmetic can settle that, and the default forest is one of the 26 models that must stay proved.

- Admitting ties only if a margin breaks them, which the Python package would add, comes to counting them in every other file. That refused 14 conversions of the usual entries, on default, fitted and tight scales: forests, extra trees and bagging.
- Excusing only the ties of votes would pass the first marked test, and gain nothing. The second is a plain forest of 20 trees with no huge score, and differs on 982 of 2,000 records.
- A limit on ties that the file does not add up exactly was not built. It would have to allow the 97 in 1,024 that a default forest has reached, so a file could still differ on a tenth of all records.

Ties thus have no full fix while plain forests are proved. The share of 1 in 16 with a hidden layer is different. At 1 in 64, none of the usual entries of `make test` is refused, but 75 other honest conversions were,
as above. A closer bound, worked out for each drawn record, might allow a lower share, though never none.

### Pass 3: a bound for each record does not allow 1 in 64
It was built as a trial. A ReLU that is shut for a record by more than its sum's error is charged nothing, and a curve only what it does rise within that error.
scikit-learn's networks of 8 and 100 ReLUs, tanhs or sigmoids were trained on nine real tables of up to 2,000 features, and converted on default and fitted scales. Of 216 conversions, 207 are proved today.

| the share of classes, and twice that of orders | refused of those, with today's bound | with a bound for each record |
| --- | --- | --- |
| 1 in 64 | 21 | 10 |
| 1 in 32 | 9 | 1 |

Seven of the ten are on 500 features or more. For the other three the closer bound changes next to nothing. A sum's error cannot be scaled down to a record's own values,
since terms that cancel have left its form by then. The trial was not kept. It would halve the share at the price of more honest refusals and more work at admission, while ties would still have no limit.

## Attempts to break the fix
Its author built 2,640 files, of both kinds, with a huge score for an eighth to nearly all of the records. The worst that was admitted gave another class to 1,391 of 4,000 records before the fix.
After it, that was 70 with no hidden layer, and 211 with one ReLU.

A later hostile reading found a way past each class's bound ([W290](W290-unused-sums-of-a-forest.md)), and two kinds of honest model that the fix refused ([W291](W291-a-soft-vote-of-two.md), [W292](W292-bagging-on-thousands-of-features.md)).
Compiled for arm64, the new code has no fused multiplication, and it calls no function that processors round differently, sorts nothing and walks no map.
On files with 4,096 features, 20,000 trees, trees 250 deep or 50,000 ReLUs, the check of drift took at most 0.4 s of processor time and allocated at most 91 MB in all, and nothing panicked.
For wide files that is more than it is charged, but the limit on features bounds it.

## How it was closed
What was left after the above: A file can be proved, and differ from its integer model on any number of records for which that model's scores tie, or with a hidden layer on one in 16 of the others.
It was closed by [scoring the step model that the team submits](../2027-01-08-the-team-submits-the-step-model.md).
