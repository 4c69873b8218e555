# W82: with noise, an ordinary model was often stopped for its bins

**Status:** fixed in pass 1

**Found by:** a run of an existing test.

## How it showed
Once the bins for noise were spaced anew ([W31](W31-bins-with-noise.md)), `test_a_score_with_noise_says_so` was told that 32 bins could not show its logistic model: 0.8094 for 0.8119, on 1,000 records.
Of 500 such samples, 34 stopped an ordinary model, and 67 with the earlier spacing. With 64 bins none did.

## Cause
A gap stopped a model if it passed the limit, and was further from 0 than chance allows. But 32 bins lose most of the limit of any model, so the second always held, and chance decided the first.

## Fix
Where fewer than 64 bins are the cause, the gap must pass the limit itself by more than chance.

## Tests
`trial.TestASmallSampleStopsNoOrdinaryModelInTheBinsForNoise` was seen to fail. `TestBinsForNoiseThatDoNotFitStillStopAModel` guards against the opposite fault.

## Cost
With 32 to 62 bins, a small sample no longer stops a model whose bins lose only a little more than the limit.

## What was tried and failed
Nothing.

## Attempts to break the fix
The rule was run beside the earlier one. It let nearly every real gap of 0.003 through, and was replaced: [W100](W100-an-outcome-that-most-have.md).
As it stands, it was run on 360 samples of 400 and 2,000 records, at three prevalences and three skills. None stopped its model, and none let a wrong AUROC through.
