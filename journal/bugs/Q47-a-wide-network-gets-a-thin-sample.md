# Q47: a wide network is proved on fewer records than promises 92 and 329 say

**Status:** open. A wide network is proved on fewer records than the challenge asks, even in a final. Each score states its own bound.

**Found by:** an independent reading of the promises against this journal.

## How it showed
[A colour network](../2027-01-08-wide-networks.md) on 100,000 images at one hospital was proved on one record in 53, so 1.06% of the records could have been misreported.

## Cause
A proof grows with its records, and must fit in one report. So `SamplingOfSeat` lengthens that hospital's stride.

## Fix
None has been tried. To refuse such models would keep both promises, and turn away networks that version 2 scores. Otherwise a proof must span several reports.

## Tests
`score.TestAWideNetworkGetsTheWholeSample` is marked.
