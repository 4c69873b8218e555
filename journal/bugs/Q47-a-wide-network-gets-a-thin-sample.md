# Q47: a wide network is proved on fewer records than promises 92 and 329 say

**Status:** open. A wide network is proved on fewer records than the challenge asks, even in a final. Each score states its own bound.

**Found by:** an independent reading of the promises against this journal.

## How it showed
[A colour network](../2027-01-08-wide-networks.md) on 100,000 images at one hospital was proved on one record in 53, so 1.06% of the records could have been misreported.

## Cause
A proof grows with its records, and must fit in one report. So `SamplingOfSeat` lengthens that hospital's stride.

## Why it is open
No figure or bound that such a score states is false. A report's 8 MiB hold 1,900 of that network's records, and these options were worked out from that, and not built:

| option | what it takes |
| --- | --- |
| a larger report | about 43 MiB for that hospital's share of the default sample, and 420 MiB in a final. Members' memory, fragments and receipts are all sized by the limit |
| a proof that spans reports | as many bytes, in 6 and 53 parts, and a new exchange between hospitals and members |
| denser samples at the other hospitals | nothing is gained, since a liar's chance goes by its own stride |
| refusing such a model | keeps both promises, but turns away networks that version 2 scores, with true bounds |

## Tests
`score.TestAWideNetworkGetsTheWholeSample` is marked.
