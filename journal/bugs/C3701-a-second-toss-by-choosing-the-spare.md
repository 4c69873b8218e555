# C3701: a hospital had a second toss of the coin, by choosing the spare

**Status:** fixed

**Found by:** an independent test of the centred round, before it became a default.

## How it showed
A hospital sends the end of its noise's range for its friend in the first round, and sees how the coin fell. If well, it leaves, and the spare is pooled with that round. If badly, it stays, since the sums give that round almost no weight, and tosses again there.
Simulated on the real fields, a friend that was truly second or sixth won 66% to 76% of finals. The same cheat wins about 50% of plain ones.

## Cause
The first round had a quarter of the weight beside the spare, and a fiftieth beside the sums, and a hospital chose between them after it was published.

## Fix
The spare ranks alone, and the first round gives only the common level. The same friends then win 43% to 56%.

## Cost
Only where the spare is used: it has 1.13 times a plain final's noise in place of 1.03, and Kendall's τ is 0.02 to 0.05 lower.

## Tests
`ledger.TestTheFirstRoundDoesNotChangeTheSparesOrder`.
