# F580: a small or shuffled sample cannot show every mistake of a team's

**Status:** fixed

**Found by:** measuring what the fixes of F422, F514 and F517 leave.

## How it showed
- A model that spells many rare codes in its own way passes beside a sample with only a few records of each, with a warning.
- Two neighbouring classes that are swapped pass on 200 records, and are stopped from 500.
- Risks that are not the model's can pass beside a shuffled sample. Those that did cost up to 0.09 of AUROC, and once 0.23.

## Cause
Each check rests on evidence from the sample, and must not refuse a sound model by chance.

## Attempts
Stricter forms refused sound models: see F281, F423 and F514.

## Fix
No sample judges what a model means. Its team [states its words and classes](../2027-01-10-a-team-states-what-its-model-means.md).
Given risks need force. A file's classes go by their places, and [one check](../2027-01-10-ask-or-refuse-in-the-trial-and-the-converter.md) stops it if any is clearly worse than chance. A swap of neighbours that is not is a [limit](../../docs/limits.md#for-a-team).

## Tests
`test_a_word_of_the_models_own` and `test_three_classes_in_an_encoders_order`, and `trial.TestGivenRisksNeedForceWhichThenOverrulesNoMistake`.
