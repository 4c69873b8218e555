# J1: with noise, a partial AUROC of 0.63 is shown as 0.50 ± 0.003

**Status:** fixed

**Found by:** an independent test of noise.

**Upgrade:** Scores of version 3 have wider intervals where noise or a small class bends a figure, and leave out more figures at an operating point. Older scores keep theirs, and list `errata`, which are also the CSV's new last column, `erratum`.

## How it showed
On 10,000 records with a σ of 35 and a specificity of 0.99, nine scores of 40 gave the figure, and all nine intervals missed. With exact counts on 300 records, a quarter to two fifths missed.

## Cause
Noise was sized by the slopes at the noisy counts. Where it put the 60 allowed negative records in the empty top bins, the area and its slopes were near 0. Only those draws passed for sure enough to show.

## Fix
In version 3, the interval holds the figure's [range](../2027-01-09-ranges.md) over the counts that the noise and the sample could have come from, and that range decides whether it is shown. The case now gives no figure.

## Cost
That entry has how often each figure is shown, and the time.

## Tests
`score.TestEveryIntervalThatIsShownCovers` fails with `-figures 2`.
