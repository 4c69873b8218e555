# F462: another model's bins were accepted

**Status:** fixed

**Found by:** an independent test of models and records.

## How it showed
A model that was sent with the `--bins` of another had most records in a few bins, and was published with figures far from its own. This was left of [F311](F311-risks-of-any-length.md).

## Cause
A team's own bins were checked only for their form.

## Fix
The trial counts the sample in the given bins and in fitted ones. It stops the model if the given ones tie far more of the records, or of their summed risk, or if their values are far from the predictions. That needs no labels. Labels that the model clearly predicts can excuse ties that cost nothing.
A number whose errors are counted without bins is left alone.
At first `model check` also refused to count a narrow subgroup in a score's bins. With a team's own sample and bins it now shows the figures, and warns that `submit` would stop.

## Cost
Coarse bins that a team chose on purpose need `--force`. With no records at all, given bins are still sent, with a warning. The limits let through a loss of about a hundredth of a model's lead over chance, beyond twice what fitted bins lose, and more on a small sample.

## Tests
`trial.TestGivenBinsAreStoppedOnlyIfTheyDoNotFitTheModel` was seen to fail without the fix, in all 24 cases of wrong bins. `test_a_narrow_group_can_be_counted_in_bins_that_could_not_be_sent_with_it` was seen to fail before that exception.
