# W680: a score's page put a withheld sensitivity into words

**Status:** fixed

**Found by:** an independent trial of the pages in a browser, on real nodes with noise.

## How it showed
A score on 1,320 records left out its sensitivity for noise. Under that, its page said "441 have the outcome. The model finds 317 of them".
It also gave specificity three ways: 0.650 as a figure, 64.4% in the matrix, and 63.3% in the sentence.

## Cause
The sentence had a looser test of the noise than the figures have. It and the matrix also divided the noisy counts, where the figures allow for the known number of records.

## Fix
Both take their shares from the figures, and the sentence goes with either figure.

## Tests
`web.TestAPageWithNoiseHasOneSensitivityOrNone`.
