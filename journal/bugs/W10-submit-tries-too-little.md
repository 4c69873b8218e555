# W10: `submit` sent a raw logit, and with several classes tried nothing

**Status:** fixed in pass 1

**Found by:** the review of commit ba3a578 that began the correctness passes.

## How it showed
With a shuffled sample, a raw logit passed on 12 of 20 samples, and was published with an AUROC of 0.614 for 0.811. With several classes, a model that the
runtime cannot load was scored as a constant, and one that gave NaN for 37% of the records got no warning.

## Cause
The trial counted lost order only if the sample had no labels, and `submit` ran no trial where there were no bins to fit.

## Fix
Lost order is always counted. `submit` always runs the trial, and stops a model that answers no record. Without a sample it tries three made-up records, only to
see that the model runs. Where there are no bins, it stops a model of which over 0.5% of the classes would change when scored, beyond chance.

## Tests
`trial.ARawLogitIsStoppedEvenIfTheSamplesLabelsSayNothing`, `trial.AModelThatAnswersNoRecordIsStoppedWithOrWithoutASample` and
`test_a_model_of_several_classes_that_fails_on_the_sample_is_not_sent_in_silence`. Each was seen to fail without the fix.

## Cost
`submit` to a challenge without bins now takes as long as `model check`. That was not timed.

## What was tried and failed
Nothing.

## Attempts to break the fix
A hostile reading sent a linear model as a probability, stretched past 0 and 1, and in per cent. The last was stopped, and the others were within 0.001 of their AUROC.
