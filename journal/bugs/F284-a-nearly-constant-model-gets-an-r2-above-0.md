# F284: a useless model that is not quite constant gets an R² above 0

**Status:** a [limit of the design](../../docs/limits.md), with no marked test. On truths that lie in heaps, a useless model can get an R² of about 0.1, within its interval.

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

Both of those models now get 0, as constants do, with an interval from −0.10 to 0.20.

### A second attempt
Five formulas were built outside the product, and each was run on 100 made-up test sets of each kind, in 64 rows and 16 bins. The first five rows have the highest R² of a model whose true one is under 0.003, on 8,000 records.
The last three have the most that a useful model's R² fell short of the truth.

| model | as now | exact variance | held to 0 | capped | bounded | left out |
| --- | --- | --- | --- | --- | --- | --- |
| scatters by 0.4 about the middle of three heaps | 0.113 | 0.004 | 0 | 0.001 | 0.025 | 0 |
| by 0.02 | 0.115 | 0.035 | 0 | 0.000 | 0.022 | 0 |
| by 0.4, in bins that were fitted to other records | 0.113 | 0.005 | 0 | 0.000 | 0.113 | 0 |
| by 0.4, with a faint signal | 0.113 | 0.005 | 0.113 | 0.113 | 0.032 | 0.113 |
| nearly constant, on smooth truths and a coarse grid | 0.022 | 0.001 | 0 | 0.001 | 0.022 | 0 |
| weak, on 150 stays | 0.033 | 0.013 | 0.137 | 0.033 | 0.033 | 1 is left out |
| on 200 patients at the top of its range | 0.021 | 0.006 | 0.170 | 0.095 | 0.021 | 38 are |
| uses a flag that the sample lacks, on 300 | 0.014 | 0.010 | 0.162 | 0.115 | 0.014 | 65 are |

- **The exact variance,** here taken from the patients themselves, was thought to be the cure, and is not. Errors that lie in heaps are all rounded the same way in their columns, so the counted squares can be 4% too small. Those would have to be exact too, and so proved for each record.
  It also fails two other conditions. Exact sums are more than hospitals agreed to publish, in each subgroup too. And unless a proof ties them to the enrolled truths, one hospital can move R² in a score which says that nothing could.
- **Held to 0, capped and left out** apply only if the enclosure holds 0 and the bins show no link with the truths beyond five standard deviations. The cap is twice the squared correlation of the bins' values with the truths, and the last leaves out what passes that.
  Each stops a model that ignores the patient, but not one with a faint signal, which is just as useless. And each cuts or takes right figures of up to 0.17, as in a subgroup.
- **Bounded** holds R² to the most that any predictions within their bins could explain, so it never moves a figure away from the truth. But it still passes 0, and poor bins escape it. A useless model with such bins would then outrank a better one with good bins.

None was kept. The order of models is that of their RMSE meanwhile.

## Tests
`score.TestAUselessModelThatIsNotQuiteConstantHasNoR2Above0` is marked. `score.TestAUselessModelCanHaveTheCountsOfAUsefulOne` shows the equal counts, and `score.TestAUselessModelsCountedSquaresCanBeUnderTheExactVariance` the squares that are too small.
