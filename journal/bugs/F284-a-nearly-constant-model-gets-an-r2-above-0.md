# F284: a useless model that is not quite constant gets an R² above 0

**Status:** open. On truths that lie in heaps, a useless model can get an R² a little above 0, within its interval.

**Found by:** an independent attempt to break the fix of F261.

## How it showed
With truths heaped at 60, 90 and 120, and no sample, it got 0.072 for −0.001. Its interval covered that.

## Cause
The grid rounds the heaps outwards, which inflates the variance. Only a constant's R² is held to 0.

## Fix
A cap by what the bins explain was built, and undone because it cut true figures (F261).

## Why it is open
No formula of these counts can mend it. Take truths at 64, 90 and 116, with predictions that scatter about 90, and then truths at 62, 90 and 118, with predictions about 88, 90 and 92.
In rows 3 wide, and bins that were fitted to a wider sample, every count is the same. The first model's true R² is −0.0003, and the second's 0.14. Whatever holds the first to 0, or leaves it out, does so to the second, which is F261 again.

These were tried on the test's model, with heaps 26 to 33.5 apart, whose true R² is under 0.001:

| option | result |
| --- | --- |
| as now | from −0.076 to 0.067 |
| showing the low end of its enclosure | never above 0, but on ordinary stays a true 0.284 becomes 0.172, and 0.087 becomes −0.052 |
| leaving it out while its enclosure holds 0 | takes that right 0.087, and its rank |
| the counted squares over the truths' exact variance | from −0.003 to 0.005 |

So the cure is the exact sums of the truths and of their squares in each report. They do not depend on the model, so the proof of inference need not reach them.
It is a new layout of every number's report, and publishes more of the records than hospitals have agreed to. It has not been built. The order of models is that of their RMSE meanwhile.

## Tests
`score.TestAUselessModelThatIsNotQuiteConstantHasNoR2Above0` is marked. `score.TestAUselessModelCanHaveTheCountsOfAUsefulOne` shows the equal counts.
