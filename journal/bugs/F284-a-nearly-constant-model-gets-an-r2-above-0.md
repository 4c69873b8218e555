# F284: a useless model that is not quite constant gets an R² above 0

**Status:** open. On truths that lie in heaps, a useless model can get an R² a little above 0, within its interval.

**Found by:** an independent attempt to break the fix of F261.

## How it showed
With truths heaped at 60, 90 and 120, and no sample, it got 0.072 for −0.001. Its interval covered that.

## Cause
The grid rounds the heaps outwards, which inflates the variance. Only a constant's R² is held to 0.

## Fix
A cap by what the bins explain was built, and undone because it cut true figures (F261).

## Tests
`score.TestAUselessModelThatIsNotQuiteConstantHasNoR2Above0` is marked.
