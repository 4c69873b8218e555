# Q46: with rare classes, the default sample lets over 0.3% of the records through

**Status:** fixed

**Found by:** an independent reading of the promises against the specification.

## How it showed
Promise 329 says that under 0.3% of the records could be misreported. With `rare_classes`, the bound was higher. Each score stated its own bound truly.

## Cause
Rare classes took half of the 14,000, and the bound on all records rests on the other half.

## Fix
With rare classes the default is 28,000.

## Cost
Such a challenge proves twice as many records. One that is admitted already keeps its terms.

**Upgrade:** if such a file is approved by programs of both versions, or must still give the terms that were admitted, write `proof_sample = 14000` in it.

## Tests
`score.TestTheDefaultSampleLetsUnderThreeInAThousandThrough`.
