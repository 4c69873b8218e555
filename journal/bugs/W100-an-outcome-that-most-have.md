# W100: with noise, the AUROC of an outcome that most patients have was too low

**Status:** fixed in pass 1

**Found by:** a hostile reading of the fix of W82.

## How it showed
A hostile reading of [W82](W82-stopped-in-the-bins-for-noise.md) measured 38 made-up models on 200,000 records, in the 32 bins for noise. At prevalences from 72% to 98%, six missed the limit of 0.002, by up to twice over.
Of the 62 samples of 4,000 whose bins missed, the rule before W82 stopped 41, and the rule after it 2.

## Cause
The bins for noise crowd towards the high risks, where the positives of a rare outcome are. If the negatives are the few, AUROC is decided in the wide bins at the low end.
And W82 asked that a gap pass the limit by more than chance, which a real gap of 0.003 seldom does.

## Fix
- As the mean of a model's risks rises from 0.5 to 0.8, those bins move to the low end. Five of the six models are then within 0.0013.
- A gap that is past the limit, and more than chance, stops a model again. It is excused only if the gap that is expected from a smooth curve through the sample's labels is within the limit.
  Average precision is not excused at all. For the sixth model that stops the same samples as before W82. What is left is [W102](W102-a-common-outcome-and-middling-risks.md).

## Tests
`trial.TestBinsForNoiseShowAModelOfAnOutcomeThatMostHave` and `TestASampleThatShowsARealGapInTheBinsForNoiseStopsAModel` were seen to fail. The tests of W82 pass as they were.

## Cost
A model that gives a rare outcome risks of about 0.8 has fewer bins where its positives are. Its AUROC was then off by up to 0.0019 where it had been 0.0006, and its average precision by 0.0104 where it had been 0.0054, on a sample of 4,000.
Its Brier score is closer, and of nine such models, 7 of 216 samples missed some limit where 13 had.

## What was tried and failed
Excusing AUROC alone stopped an ordinary model for its Brier score in 9 samples of 500.

## Attempts to break the fix
Eleven kinds of made-up model, with rare to common outcomes and some with class weights, were each tried on 40 samples of 300 or 2,000 records. Two of the 440 were stopped, both with class weights, and none let a wrong AUROC through.
A later attack ran 105 made-up models on 12 samples each. With the spacing of [W102](W102-a-common-outcome-and-middling-risks.md), the rules let no wrong AUROC through on a labelled sample, and stopped 10 of the 1,260. Without labels it found [W140](W140-low-risks-without-labels.md).
