# W242: a huge score for a few records hides a file's drift on the others

**Status:** open. A file that gives a few records a huge score can be proved, and differ from its integer model on many of the others, even on tight scales.

## How it showed
An attack on the fixes of [W191](W191-a-steep-curve-magnifies-rounding.md) and [W220](W220-many-comparisons-in-doubt.md) added 1,000 to the logit of W220's file, at one of a feature's 401 values. It was admitted again, and ONNX Runtime gave
another class than the integer model to 459 of 2,000 records that filled the scales evenly. So it did to 301 with a file that has no hidden layer and compares no sum. Both are the same without those fixes.

The score is right for the integer model, and no receipt calls the file proved ([W8](W8-the-file-is-not-proved.md)). But promise 130 is broken. When the promises were frozen, its source made an exception for a difference
in a narrow part of wide scales. These scales are tight, and only the huge score is in a narrow part.

## Cause
Every limit but that at the origin is a share of the scores' spread, which is their range at 32 fixed records. One of those can have any score.

## Fix
None.

## Tests
`quantize.TestAHugeScoreAtOneProbeCannotHideADifferenceElsewhere`, which is marked as expected to fail.

## Cost
None.

## What was tried and failed
Each attempt drew 1,024 records by the integer model's hash, and was tried on 1,227 conversions of honest models that are proved now. Each refused the second file and not the first, whose comparisons are judged apart.

- The spread of the middle seven eighths of those records refused 19 of the honest ones, such as XGBoost on the digits. A file could still give a huge score to an eighth of all records.
- Refusing a model if over 1 in 64 records lie within its drift of another class refused 75, such as one layer of tanhs on the digits. An honest network's bound is far above its real difference.
- The same for models with no hidden layer alone refused one. But a file need only add one ReLU.

Admission would have to run the file, and runtimes do not round alike.

## Attempts to break the fix
There is no fix.
